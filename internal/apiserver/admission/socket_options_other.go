//go:build !linux

package admission

import (
	"net"
	"time"
)

// readRoundTrip is implemented only for Linux.
func readRoundTrip(net.Conn) (roundTrip time.Duration, ok bool) { return 0, false }

// limitUnsentBytes is implemented only for Linux.
func limitUnsentBytes(net.Conn) {}

// discardOnClose makes Close send a reset.
func discardOnClose(socket net.Conn) {
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0)
	}
}
