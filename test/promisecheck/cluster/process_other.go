//go:build !linux

package cluster

import "syscall"

var processAttributes = &syscall.SysProcAttr{Setpgid: true}
