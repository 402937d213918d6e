package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	minRedialDelay = 25 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// maxPendingHandshakes limits the unauthenticated inbound connections.
	maxPendingHandshakes = 512
)

// maintainConnection dials endpoint whenever the lane has no connection in either direction.
func (m *Mesh) maintainConnection(ctx context.Context, endpoint Endpoint, dialedLane lane) {
	delay, isLogged := minRedialDelay, false
	for ctx.Err() == nil {
		if err := m.connectUntilClosed(ctx, endpoint, dialedLane); err == nil {
			delay, isLogged = minRedialDelay, false
		} else if delay == maxRedialDelay && dialedLane == laneControl && !isLogged {
			m.config.Logger.Warn("peer is unreachable", "address", endpoint.Address, "error", err)
			isLogged = true
		}
		_ = poll.Sleep(ctx, delay/2+rand.N(delay)) //nolint:gosec // The jitter needs no secrecy.
		delay = min(2*delay, maxRedialDelay)
	}
}

// connectUntilClosed returns nil once an existing or newly dialed connection has closed.
func (m *Mesh) connectUntilClosed(ctx context.Context, endpoint Endpoint, dialedLane lane) error {
	if existing := m.findConnection(endpoint.ID, dialedLane); existing != nil {
		<-existing.lifetime.Done()
		return nil
	}
	dialed, err := m.dialSession(ctx, endpoint, dialedLane)
	if err == nil {
		m.serveSession(ctx, dialed)
	}
	return err
}

// acceptConnections serves inbound connections on goroutines of group until ctx ends. A handshake
// is aborted once maxPendingHandshakes newer connections have arrived, so idle connections cannot
// keep a peer out.
func (m *Mesh) acceptConnections(ctx context.Context, group *sync.WaitGroup) error {
	group.Go(func() {
		<-ctx.Done()
		_ = m.config.Listener.Close()
	})
	handshakeCancels := make(chan context.CancelFunc, maxPendingHandshakes)
	for ctx.Err() == nil {
		transport, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
			return fmt.Errorf("accept peer connection: %w", err)
		}
		if err != nil {
			_ = poll.Sleep(ctx, minRedialDelay) // For example, the process is out of file descriptors.
			continue
		}
		if len(handshakeCancels) == maxPendingHandshakes {
			(<-handshakeCancels)()
		}
		handshakeContext, cancel := context.WithCancel(ctx)
		handshakeCancels <- cancel
		group.Go(func() {
			accepted, err := m.acceptSession(handshakeContext, transport)
			if err != nil {
				m.metrics.failedHandshakes.Inc()
				m.config.Logger.Debug("inbound peer connection refused", "error", err)
				return
			}
			m.serveSession(ctx, accepted)
		})
	}
	return nil
}
