package devnet

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func newProcessAttributes(exitWithParent bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if exitWithParent {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

// confineThread restricts the calling thread to cores, if there are any.
func confineThread(cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}
