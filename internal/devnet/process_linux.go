package devnet

import "syscall"

func newProcessAttributes(exitWithParent bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if exitWithParent {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}
