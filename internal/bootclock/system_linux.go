package bootclock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const clockID = unix.CLOCK_BOOTTIME

// getClockTime makes a raw system call. An ordinary one would wake the runtime's monitor thread, at many times its own cost.
func getClockTime(reading *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(reading)), 0); errno != 0 {
		return errno
	}
	return nil
}
