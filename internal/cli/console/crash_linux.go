package console

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// forbidUsageExit makes the kernel end the process with SIGSYS if it exits with ExitUsage. The runtime has no other
// way to change the status of a crash that cannot raise SIGABRT. Every other system call is allowed.
func forbidUsageExit() error {
	// Offsets in struct seccomp_data, on a little-endian processor.
	const numberOffset, firstArgumentOffset = 0, 16
	const loadWord, jumpIfEqual = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: loadWord, K: numberOffset},
		{Code: jumpIfEqual, K: unix.SYS_EXIT_GROUP, Jf: 3},
		{Code: loadWord, K: firstArgumentOffset},
		{Code: jumpIfEqual, K: ExitUsage, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_KILL_PROCESS},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// The thread that installs the filter needs no_new_privs. SECCOMP_FILTER_FLAG_TSYNC copies both to all others.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	return nil
}
