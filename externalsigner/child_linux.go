package externalsigner

import "syscall"

// buildProcessAttributes makes the kernel kill a signer when the thread that started it ends, as it does with this process.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
