package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/openfiles"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	minRedialDelay = 25 * time.Millisecond
	maxRedialDelay = 500 * time.Millisecond
	// maxPendingHandshakes limits the unauthenticated inbound connections.
	maxPendingHandshakes = 512
)

// maintainConnection dials endpoint whenever the traffic class has no connection in either direction.
func (m *Mesh) maintainConnection(ctx context.Context, endpoint Endpoint, class trafficClass) {
	delay := minRedialDelay
	var loggedMessage string
	for ctx.Err() == nil {
		err := m.connectUntilClosed(ctx, endpoint, class)
		message := "peer is unreachable"
		if errors.Is(err, errOtherNetwork) || errors.Is(err, errLocalKeyInUse) {
			message = "peer refused the connection"
		}
		if err == nil {
			delay = minRedialDelay
			loggedMessage = ""
		} else if delay == maxRedialDelay && class == classControl && message != loggedMessage && ctx.Err() == nil {
			m.config.Logger.Warn(message, "address", endpoint.Address, "error", err)
			loggedMessage = message
		}
		_ = poll.Sleep(ctx, delay/2+rand.N(delay)) //nolint:gosec // The jitter needs no secrecy.
		delay = min(2*delay, maxRedialDelay)
	}
}

// connectUntilClosed returns nil once an existing or newly dialed connection has closed.
func (m *Mesh) connectUntilClosed(ctx context.Context, endpoint Endpoint, class trafficClass) error {
	if existing := m.findConnection(endpoint.ID, class); existing != nil {
		<-existing.lifetime.Done()
		return nil
	}
	dialed, err := m.dialSession(ctx, endpoint, class)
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
	handshakeCancels := make(chan context.CancelFunc, openfiles.FitConnectionCount(maxPendingHandshakes))
	for ctx.Err() == nil {
		transport, err := m.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
			return fmt.Errorf("accept peer connection: %w", err)
		}
		if err != nil {
			_ = poll.Sleep(ctx, minRedialDelay) // For example, the process is out of file descriptors.
			continue
		}
		if len(handshakeCancels) == cap(handshakeCancels) {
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
