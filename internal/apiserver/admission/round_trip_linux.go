package admission

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readRoundTrip returns the kernel's estimate for socket. Until the first write, that is the time of the TCP handshake.
func readRoundTrip(socket net.Conn) (roundTrip time.Duration, ok bool) {
	systemSocket, ok := socket.(syscall.Conn)
	if !ok {
		return 0, false
	}
	rawSocket, err := systemSocket.SyscallConn()
	if err != nil {
		return 0, false
	}
	err = rawSocket.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return roundTrip, err == nil && roundTrip > 0
}
