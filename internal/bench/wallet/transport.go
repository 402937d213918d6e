package wallet

import (
	"encoding/binary"
	"net/http"
	"net/netip"
	"sync/atomic"
)

// transport holds the connections of one wallet, or those of several multiplexed ones.
type transport struct {
	httpClient *http.Client
	// assignedCount counts the wallets that have used the transport, and activeCount those that still do.
	assignedCount int
	activeCount   atomic.Int64
}

func (t *transport) release() {
	if t.activeCount.Add(-1) == 0 {
		t.httpClient.CloseIdleConnections()
	}
}

// requestCounter is one wallet's http.RoundTripper. It counts failed and canceled requests too.
type requestCounter struct {
	transport    *transport
	requestCount *atomic.Uint64
	// forwardedAddress is set if the transport is multiplexed.
	forwardedAddress string
}

// formatForwardedAddress returns a private IPv6 address in a /64 that no other wallet uses.
func formatForwardedAddress(shardIndex int, walletID uint64) string {
	address := [16]byte{0: 0xfd, 15: 1}
	binary.BigEndian.PutUint16(address[2:], uint16(shardIndex))
	binary.BigEndian.PutUint32(address[4:], uint32(walletID))
	return netip.AddrFrom16(address).String()
}

func (c *requestCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	c.requestCount.Add(1)
	if c.forwardedAddress != "" {
		request = request.Clone(request.Context())
		request.Header.Set("X-Forwarded-For", c.forwardedAddress)
	}
	return c.transport.httpClient.Transport.RoundTrip(request)
}

// CloseIdleConnections has no effect on multiplexed connections, which belong to the reverse proxy.
func (c *requestCounter) CloseIdleConnections() {
	if c.forwardedAddress == "" {
		c.transport.httpClient.CloseIdleConnections()
	}
}
