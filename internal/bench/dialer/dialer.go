// Package dialer opens the connections of wallets and customers. It gives each client its own loopback
// address, counts the bytes on its sockets, and applies the scenario's delays and partitions.
//
// Those are applied here and not by a link.Proxy, which would need two more
// file descriptors per connection and would hide the client's address from the server.
package dialer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/link"
)

const dialTimeout = 5 * time.Second

// Links describes the network between the clients and the endpoints.
type Links struct {
	// Conditions is keyed by HOST:PORT.
	Conditions map[string]link.Conditions
	// StartTime is the time of offset 0. It is zero until the load is scheduled.
	StartTime time.Time
}

// Dialer is safe for concurrent use.
type Dialer struct {
	conditions map[string]link.Conditions
	clock      link.Clock

	connectionCount, byteCount atomic.Uint64
}

// New returns a dialer over links.
func New(links Links) *Dialer {
	dialer := &Dialer{conditions: links.Conditions}
	dialer.SetStartTime(links.StartTime)
	return dialer
}

// SetStartTime replaces Links.StartTime, also for open connections.
func (d *Dialer) SetStartTime(startTime time.Time) { d.clock.SetStartTime(startTime) }

// SelectLoopbackAddress returns the address of the client at index. Indexes below 2^23 give distinct addresses,
// and none is in 127.0.0.0/16, which validators, gateways and relayers use.
func SelectLoopbackAddress(index uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + byte(index>>16&0x7f), byte(index >> 8), byte(index)})
}

// GetTotals returns the number of connections so far, and the bytes read from and written to them.
func (d *Dialer) GetTotals() (connectionCount, byteCount uint64) {
	return d.connectionCount.Load(), d.byteCount.Load()
}

// BindSource returns the dial function of the client at source.
func (d *Dialer) BindSource(source netip.Addr) client.DialFunc {
	return func(ctx context.Context, _, address string) (net.Conn, error) { return d.Dial(ctx, source, address) }
}

// Dial connects to address. It binds source only if address is on the IPv4 loopback interface.
func (d *Dialer) Dial(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	path := link.Path{Conditions: d.conditions[address], Clock: &d.clock}
	if err := path.WaitForHandshake(ctx); err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	settings := net.Dialer{KeepAlive: -1} // As in the SDK's own dialer.
	if target, err := netip.ParseAddrPort(address); err == nil && target.Addr().Is4() && target.Addr().IsLoopback() {
		bindSource(&settings, source)
	}
	socket, err := settings.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d.connectionCount.Add(1)
	return path.Wrap(&countingConnection{Conn: socket, byteCount: &d.byteCount}), nil
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Uint64
}

func (c *countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(uint64(count))
	return count, err
}

func (c *countingConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer)
	c.byteCount.Add(uint64(count))
	return count, err
}

// LoadPublicNetwork reads a network.toml as wallets, customers and relayers get it: if there are gateways,
// without the validators' endpoints.
func LoadPublicNetwork(path string) (*client.Network, error) {
	network, err := client.LoadNetwork(path)
	if err == nil && len(network.Gateways) > 0 {
		for index := range network.Ledgers {
			network.Ledgers[index].Endpoints = nil
		}
	}
	return network, err
}

// NewTransport returns the SDK's HTTP/2 transport for network, for a caller that must configure it. The
// transport of a client.Client is private.
func NewTransport(network *client.Network) (*http.Transport, error) {
	httpClient, err := client.NewHTTPClient(&client.Network{CertificateAuthorityFile: network.CertificateAuthorityFile})
	if err != nil {
		return nil, err
	}
	transport, ok := httpClient.Transport.(*http.Transport)
	if !ok {
		return nil, fmt.Errorf("client.NewHTTPClient returned a %T, expected an *http.Transport", httpClient.Transport)
	}
	return transport, nil
}
