//go:build !linux

package admission

import "net"

// limitUnsentBytes is implemented only for Linux.
func limitUnsentBytes(net.Conn) {}
