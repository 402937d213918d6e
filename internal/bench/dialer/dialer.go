// Package dialer opens the connections of wallets and customers. It gives each client its own loopback
// address, counts the bytes on its sockets, and applies the scenario's partitions.
//
// A partition is applied here and not by the proxies of package partition, which would need two more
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
)

const dialTimeout = 5 * time.Second

// Dialer is safe for concurrent use.
type Dialer struct {
	// Outages maps a HOST:PORT to the periods in which it is unreachable.
	Outages map[string][]Period

	connectionCount, byteCount atomic.Uint64
}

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
	outages := schedule(d.Outages[address])
	if err := outages.waitUntilReachable(ctx); err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	var settings net.Dialer
	if target, err := netip.ParseAddrPort(address); err == nil && target.Addr().Is4() && target.Addr().IsLoopback() {
		bindSource(&settings, source)
	}
	socket, err := settings.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	d.connectionCount.Add(1)
	counted := &countingConnection{Conn: socket, byteCount: &d.byteCount}
	if len(outages) == 0 {
		return counted, nil
	}
	return newStallingConnection(counted, outages), nil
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
