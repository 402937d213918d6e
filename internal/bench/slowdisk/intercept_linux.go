package slowdisk

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Offsets in the kernel's struct seccomp_data of the system call's number, and of the low half of its third argument.
const (
	numberOffset    = 0
	openFlagsOffset = 32
)

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id uint64
	_  [72]byte
}

// notificationResponse is the kernel's struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// buildFilter selects each system call that waits for the disk. A file that is opened with O_SYNC or O_DSYNC counts as
// one write, which is how CometBFT uses it. The filter omits sync_file_range, with which Pebble only starts writeback.
func buildFilter() []unix.SockFilter {
	const (
		load        = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		jumpIfSet   = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
	)
	notify := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF}
	filter := []unix.SockFilter{{Code: load, K: numberOffset}}
	for _, number := range []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_MSYNC, unix.SYS_SYNCFS, unix.SYS_SYNC} {
		filter = append(filter, unix.SockFilter{Code: jumpIfEqual, K: number, Jf: 1}, notify)
	}
	return append(filter,
		unix.SockFilter{Code: jumpIfEqual, K: unix.SYS_OPENAT, Jf: 3},
		unix.SockFilter{Code: load, K: openFlagsOffset},
		unix.SockFilter{Code: jumpIfSet, K: unix.O_DSYNC, Jf: 1}, // O_SYNC includes this bit.
		notify,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
}

// interceptSyncedWrites makes each synced write of this process wait for a call of sleep. An error of sleep ends the
// process, which fails the run.
func interceptSyncedWrites(sleep func() error) error {
	runtime.LockOSThread() // PR_SET_NO_NEW_PRIVS applies to one thread.
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("slow_disk: set PR_SET_NO_NEW_PRIVS: %w", err)
	}
	filter := buildFilter()
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// WAIT_KILLABLE_RECV keeps a signal from restarting the delay. SPEC_ALLOW keeps the process as fast as its peers.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return fmt.Errorf("slow_disk: install a seccomp filter, which requires Linux 5.19: %w", errno)
	}
	go serveNotifications(listener, sleep)
	return nil
}

func serveNotifications(listener uintptr, sleep func() error) {
	for {
		var received notification
		if !callListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&received)) {
			continue
		}
		go func() {
			if err := sleep(); err != nil {
				panic(fmt.Errorf("slow_disk: read the delay: %w", err))
			}
			response := notificationResponse{id: received.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			callListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
		}()
	}
}

// callListener returns false if a signal has withdrawn the notification. The system call then restarts with a new one.
func callListener(listener, request uintptr, argument unsafe.Pointer) (ok bool) {
	for {
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument)); errno {
		case 0, unix.ENOENT:
			return errno == 0
		case unix.EINTR:
		default:
			panic(fmt.Errorf("slow_disk: ioctl %#x of the seccomp listener: %w", request, errno))
		}
	}
}
