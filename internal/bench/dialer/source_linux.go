package dialer

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// bindSource defers the choice of the port to connect, which needs only a unique pair of endpoints. A port
// that bind chose would be unavailable to every other outbound connection of the machine, also during
// TIME_WAIT, and 500 connections a second would exhaust the ephemeral range.
func bindSource(settings *net.Dialer, source netip.Addr) {
	settings.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
	settings.Control = func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return errors.Join(err, optionErr)
	}
}
