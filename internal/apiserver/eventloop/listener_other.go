//go:build !linux

package eventloop

import "net"

// AdoptListener returns listener, since this platform has no event loop.
func AdoptListener(listener net.Listener) (net.Listener, error) { return listener, nil }
