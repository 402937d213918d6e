package virtual

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	synRetransmissionInterval = time.Second
	firstEphemeralPort        = 1 << 15
)

type listener struct {
	process *Process
	address netip.AddrPort
	changed *sync.Cond
	backlog []net.Conn
}

// Listen binds the port of address on the host of p.
func (p *Process) Listen(address string) (net.Listener, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	network := p.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	if p.host.listeners[parsed.Port()] != nil {
		return nil, newSocketError("listen", syscall.EADDRINUSE)
	}
	opened := &listener{process: p, address: netip.AddrPortFrom(p.host.Address, parsed.Port()), changed: sync.NewCond(&network.mutex)}
	p.host.listeners[parsed.Port()] = opened
	p.sockets = append(p.sockets, opened)
	return opened, nil
}

// Dial connects to address in one round trip. A zero deadline means none.
func (p *Process) Dial(ctx context.Context, deadline time.Time, address string) (net.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	destination, establishTime := p.beginHandshake(parsed.Addr())
	if poll.Sleep(ctx, time.Until(establishTime)) != nil {
		return nil, newSocketError("dial", ctx.Err())
	}
	return p.completeHandshake(destination, parsed.Port())
}

func (p *Process) beginHandshake(address netip.Addr) (destination *Host, establishTime time.Time) {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	destination = p.host.network.hosts[address]
	sendTime := time.Now()
	for !p.host.canReach(destination, sendTime) || !destination.canReach(p.host, sendTime) {
		sendTime = sendTime.Add(synRetransmissionInterval)
	}
	return destination, sendTime.Add(p.host.drawDelay(destination) + destination.drawDelay(p.host))
}

func (p *Process) completeHandshake(destination *Host, port uint16) (net.Conn, error) {
	p.host.network.mutex.Lock()
	defer p.host.network.mutex.Unlock()
	target := destination.listeners[port]
	if target == nil {
		return nil, newSocketError("dial", syscall.ECONNREFUSED)
	}
	p.host.lastPort++
	dialed := p.newConnection(firstEphemeralPort | p.host.lastPort)
	accepted := target.process.newConnection(port)
	dialed.peer = accepted
	accepted.peer = dialed
	target.backlog = append(target.backlog, accepted)
	target.changed.Broadcast()
	return dialed, nil
}

// isOpen requires Network.mutex.
func (l *listener) isOpen() bool { return l.process.host.listeners[l.address.Port()] == l }

func (l *listener) Accept() (net.Conn, error) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for ; l.isOpen(); l.changed.Wait() {
		if len(l.backlog) > 0 {
			accepted := l.backlog[0]
			l.backlog = l.backlog[1:]
			return accepted, nil
		}
	}
	return nil, newSocketError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	l.changed.L.Lock()
	if l.isOpen() {
		delete(l.process.host.listeners, l.address.Port())
	}
	backlog := l.backlog
	l.changed.Broadcast()
	l.changed.L.Unlock()
	for _, pending := range backlog {
		_ = pending.Close()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func newSocketError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}
