package admission

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes a blocked write resume as the peer reads. Linux otherwise resumes it only once a third of the
// send buffer is free, which can be many times progressBytes, so a steady download would exceed Limits.ProgressTimeout.
// It does not limit the bytes in flight.
func limitUnsentBytes(socket net.Conn) {
	systemSocket, ok := socket.(syscall.Conn)
	if !ok {
		return
	}
	if rawSocket, err := systemSocket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, progressBytes)
		})
	}
}
