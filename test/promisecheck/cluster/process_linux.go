package cluster

import "syscall"

// processAttributes ends the children if the checker itself is killed.
var processAttributes = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
