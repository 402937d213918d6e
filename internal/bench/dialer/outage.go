package dialer

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// sendBufferSize is how much a connection accepts during an outage before Write blocks.
const sendBufferSize = 256 << 10

// Period is the time from Start until End.
type Period struct {
	Start, End time.Time
}

// schedule holds the outages of one address. They may overlap.
type schedule []Period

// getRemainingOutage returns the time until the end of a current outage, or 0.
func (s schedule) getRemainingOutage() time.Duration {
	now := time.Now()
	for _, outage := range s {
		if !now.Before(outage.Start) && now.Before(outage.End) {
			return outage.End.Sub(now)
		}
	}
	return 0
}

func (s schedule) waitUntilReachable(ctx context.Context) error {
	for remaining := s.getRemainingOutage(); remaining > 0; remaining = s.getRemainingOutage() {
		if err := poll.Sleep(ctx, remaining); err != nil {
			return err
		}
	}
	return nil
}

// stallingConnection behaves during an outage as if packets were dropped: nothing arrives, writes fill
// the send buffer, and both directions resume afterward with no byte lost.
type stallingConnection struct {
	net.Conn
	outages schedule
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc

	writeMutex sync.Mutex
	unsent     []byte
}

func newStallingConnection(socket net.Conn, outages schedule) *stallingConnection {
	ctx, cancel := context.WithCancel(context.Background())
	return &stallingConnection{Conn: socket, outages: outages, ctx: ctx, cancel: cancel}
}

func (c *stallingConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *stallingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.outages.waitUntilReachable(c.ctx) != nil {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *stallingConnection) Write(buffer []byte) (int, error) {
	c.writeMutex.Lock()
	wasEmpty := len(c.unsent) == 0
	if wasEmpty && c.outages.getRemainingOutage() == 0 {
		defer c.writeMutex.Unlock()
		return c.Conn.Write(buffer)
	}
	c.unsent = append(c.unsent, buffer...)
	isFull := len(c.unsent) > sendBufferSize
	c.writeMutex.Unlock()
	if isFull {
		c.flushAfterOutage()
	} else if wasEmpty {
		go c.flushAfterOutage()
	}
	return len(buffer), c.ctx.Err()
}

func (c *stallingConnection) flushAfterOutage() {
	if c.outages.waitUntilReachable(c.ctx) != nil {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_, _ = c.Conn.Write(c.unsent) // The next Read or Write reports a broken connection.
	c.unsent = nil
}
