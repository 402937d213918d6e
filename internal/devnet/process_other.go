//go:build !linux

package devnet

import "syscall"

// newProcessAttributes ignores its argument, because only Linux has a parent-death signal.
func newProcessAttributes(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// confineThread does nothing, because only Linux has CPU affinity.
func confineThread([]int) error { return nil }
