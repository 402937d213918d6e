// Package link gives loopback connections the round trips and outages of a real network, without privileges.
// The harness's own clients wrap their sockets with Path.Wrap. The product's processes, which know nothing of
// this package, connect through a Proxy.
//
// An outage behaves like a route that drops packets: established connections stall without being closed and
// resume with no byte lost, and new connections get no answer.
package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// Outage is a period in offsets from the start of the load.
type Outage struct {
	Start, End time.Duration
}

// Conditions describes the network between two processes.
type Conditions struct {
	RoundTrip time.Duration
	// Outages may overlap.
	Outages []Outage
}

// IsDirect reports whether a plain loopback connection meets c.
func (c Conditions) IsDirect() bool { return c.RoundTrip == 0 && len(c.Outages) == 0 }

// Clock holds the time of offset 0, which is chosen after the first connections are open. No outage begins while
// it is zero.
type Clock struct {
	startTime atomic.Pointer[time.Time]
}

// SetStartTime sets the time of offset 0.
func (c *Clock) SetStartTime(startTime time.Time) { c.startTime.Store(&startTime) }

func (c *Clock) getOffset() time.Duration {
	if startTime := c.startTime.Load(); startTime != nil && !startTime.IsZero() {
		return time.Since(*startTime)
	}
	return -1
}

// Path applies Conditions to connections.
type Path struct {
	Conditions
	Clock *Clock
}

// getRemainingOutage returns the time until the end of a current outage, or 0.
func (p Path) getRemainingOutage() time.Duration {
	for _, outage := range p.Outages {
		if offset := p.Clock.getOffset(); outage.Start <= offset && offset < outage.End {
			return outage.End - offset
		}
	}
	return 0
}

func (p Path) waitUntilReachable(ctx context.Context) error {
	for remaining := p.getRemainingOutage(); remaining > 0; remaining = p.getRemainingOutage() {
		if err := poll.Sleep(ctx, remaining); err != nil {
			return err
		}
	}
	return nil
}

// WaitForHandshake takes as long as a TCP handshake over p.
func (p Path) WaitForHandshake(ctx context.Context) error {
	if err := p.waitUntilReachable(ctx); err != nil || p.RoundTrip == 0 {
		return err
	}
	return poll.Sleep(ctx, p.RoundTrip)
}

// Wrap returns a connection that reaches socket over p. Closing it closes socket once its bytes are delivered.
func (p Path) Wrap(socket net.Conn) net.Conn {
	if p.IsDirect() {
		return socket
	}
	local, remote := net.Pipe()
	go p.forwardBytes(context.Background(), remote, socket)
	go p.forwardBytes(context.Background(), socket, remote)
	return pipeEnd{local}
}

// pipeEnd reports a write to a closed peer with a socket's error, by which clients recognize a refusal.
type pipeEnd struct{ net.Conn }

func (e pipeEnd) Write(buffer []byte) (int, error) {
	count, err := e.Conn.Write(buffer)
	if errors.Is(err, io.ErrClosedPipe) {
		err = &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
	}
	return count, err
}
