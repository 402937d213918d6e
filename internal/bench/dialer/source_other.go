//go:build !linux

package dialer

import (
	"net"
	"net/netip"
)

// bindSource does nothing: only Linux assigns all of 127.0.0.0/8 to the loopback interface.
func bindSource(*net.Dialer, netip.Addr) {}
