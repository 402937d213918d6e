//go:build !linux

package externalsigner

import "syscall"

// buildProcessAttributes sets no parent-death signal, so a signer sees this process end only by the end of its input.
func buildProcessAttributes() *syscall.SysProcAttr { return nil }
