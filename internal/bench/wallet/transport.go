package wallet

import (
	"encoding/binary"
	"net/http"
	"net/netip"
	"sync/atomic"
)

// multiplexer holds the connections that several wallets share, as those behind one reverse proxy do.
type multiplexer struct {
	transport *http.Transport
	// assignedCount counts the wallets that have used it, and activeCount those that still do.
	assignedCount int
	activeCount   atomic.Int64
}

func (m *multiplexer) release() {
	if m.activeCount.Add(-1) == 0 {
		m.transport.CloseIdleConnections()
	}
}

// proxyTransport is one wallet's http.RoundTripper. It does what a reverse proxy would.
type proxyTransport struct {
	transport http.RoundTripper
	// shared, if set, replaces transport.
	shared *multiplexer
	// forwardedAddress is empty unless Config.ForwardsAddresses is set.
	forwardedAddress string
}

// formatForwardedAddress returns a private IPv6 address in a /64 that no other wallet uses.
func formatForwardedAddress(shardIndex int, walletID uint64) string {
	address := [16]byte{0: 0xfd, 15: 1}
	binary.BigEndian.PutUint16(address[2:], uint16(shardIndex))
	binary.BigEndian.PutUint32(address[4:], uint32(walletID))
	return netip.AddrFrom16(address).String()
}

func (c *proxyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if c.forwardedAddress != "" {
		request = request.Clone(request.Context())
		request.Header.Set("X-Forwarded-For", c.forwardedAddress)
	}
	switch {
	case c.shared == nil:
		return c.transport.RoundTrip(request)
	case request.Header.Get("Upgrade") != "":
		// Wallets cannot share a WebSocket, so the SDK must use its HTTP methods.
		return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
	default:
		return c.shared.transport.RoundTrip(request)
	}
}
