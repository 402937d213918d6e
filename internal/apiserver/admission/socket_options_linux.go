package admission

import (
	"net"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
)

// accessOption gets or sets, by systemCall, an option of socket. The call is raw for the reason that package eventloop
// gives. It does nothing if socket has no descriptor.
func accessOption[Value any](socket net.Conn, systemCall, level, name uintptr, value *Value) {
	access := func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(*value))
		if systemCall == unix.SYS_GETSOCKOPT {
			_, _, _ = unix.RawSyscall6(systemCall, descriptor, level, name, uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
		} else {
			_, _, _ = unix.RawSyscall6(systemCall, descriptor, level, name, uintptr(unsafe.Pointer(value)), uintptr(size), 0)
		}
	}
	switch typed := eventloop.Unwrap(socket).(type) {
	case eventloop.Conn:
		_ = typed.Control(access)
	case syscall.Conn:
		if raw, err := typed.SyscallConn(); err == nil {
			_ = raw.Control(access)
		}
	}
}

// readRoundTrip returns the kernel's estimate for socket. Until the first write, that is the time of the TCP handshake.
func readRoundTrip(socket net.Conn) (roundTrip time.Duration, ok bool) {
	var info unix.TCPInfo
	accessOption(socket, unix.SYS_GETSOCKOPT, unix.IPPROTO_TCP, unix.TCP_INFO, &info)
	return time.Duration(info.Rtt) * time.Microsecond, info.Rtt > 0
}

// limitUnsentBytes makes a blocked write resume as the peer reads. Linux otherwise resumes it only once a third of the
// send buffer is free, which can be many times progressBytes, so a steady download would exceed Limits.ProgressTimeout.
// It does not limit the bytes in flight.
func limitUnsentBytes(socket net.Conn) {
	accessOption(socket, unix.SYS_SETSOCKOPT, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, new(int32(progressBytes)))
}

// discardOnClose makes Close send a reset.
func discardOnClose(socket net.Conn) {
	accessOption(socket, unix.SYS_SETSOCKOPT, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}
