//go:build !linux

package admission

import (
	"net"
	"time"
)

// readRoundTrip is implemented only for Linux.
func readRoundTrip(net.Conn) (roundTrip time.Duration, ok bool) { return 0, false }
