package link

import (
	"context"
	"net"
	"sync"
	"time"
)

// connectTimeout is how long a new connection waits for the end of an outage, and then for its target.
const connectTimeout = 5 * time.Second

// Proxy is a set of TCP proxies in this process.
type Proxy struct {
	Clock
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// NewProxy returns a proxy without links.
func NewProxy() *Proxy {
	ctx, cancel := context.WithCancel(context.Background())
	return &Proxy{ctx: ctx, cancel: cancel}
}

// Close closes every listener and connection.
func (p *Proxy) Close() {
	p.cancel()
	p.workers.Wait()
}

// AddLink returns the address to dial in order to reach targetAddress under conditions.
func (p *Proxy) AddLink(conditions Conditions, targetAddress string) (string, error) {
	if conditions.IsDirect() {
		return targetAddress, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(p.ctx, func() { _ = listener.Close() })
	path := Path{Conditions: conditions, Clock: &p.Clock}
	p.workers.Go(func() {
		for p.ctx.Err() == nil {
			if inbound, err := listener.Accept(); err == nil {
				p.workers.Go(func() { p.serveConnection(path, inbound, targetAddress) })
			} else {
				time.Sleep(10 * time.Millisecond) // The process may be out of file descriptors.
			}
		}
	})
	return listener.Addr().String(), nil
}

func (p *Proxy) dialTarget(path Path, targetAddress string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(p.ctx, connectTimeout)
	defer cancel()
	if err := path.WaitForHandshake(ctx); err != nil {
		return nil, err
	}
	return new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
}

func (p *Proxy) serveConnection(path Path, inbound net.Conn, targetAddress string) {
	outbound, err := p.dialTarget(path, targetAddress)
	if err != nil {
		_ = inbound.Close()
		return
	}
	defer context.AfterFunc(p.ctx, func() {
		_ = inbound.Close()
		_ = outbound.Close()
	})()
	var responses sync.WaitGroup
	responses.Go(func() { path.forwardBytes(p.ctx, outbound, inbound) })
	path.forwardBytes(p.ctx, inbound, outbound)
	responses.Wait()
}
