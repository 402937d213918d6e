package admission

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
)

// Refusing a request costs about as much as answering a small one, so refusals alone cannot keep a client that
// ignores them from taking every core. Above Limits.AddressIntakeRate, its requests wait unread in its own buffers.

// maxIntakeDelaySeconds bounds an address's debt. Each new connection is read once without a pause, so a flood of
// connections would otherwise block the address long after it has ended.
const maxIntakeDelaySeconds = 10

type pacedListener struct{ net.Listener }

// NewPacedListener returns a listener whose connections obey Limits.AddressIntakeRate. A wrapper of such a connection
// must have a NetConn method.
func NewPacedListener(listener net.Listener) net.Listener { return pacedListener{listener} }

func (l pacedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(socket)
	return &pacedConnection{Conn: socket, closed: make(chan struct{})}, nil
}

type pacedConnection struct {
	net.Conn
	// resumeTime is nil unless the next read must wait.
	resumeTime atomic.Pointer[time.Time]
	// hasRequest is set once the server has read the headers of the first request.
	hasRequest atomic.Bool
	// closed ends a pause, whose goroutine and buffers no longer count toward Limits.MaxConnections.
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *pacedConnection) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func (c *pacedConnection) waitForResume() {
	if resumeTime := c.resumeTime.Swap(nil); resumeTime != nil {
		select {
		case <-time.After(time.Until(*resumeTime)):
		case <-c.closed:
		}
	}
}

func (c *pacedConnection) Read(buffer []byte) (int, error) {
	c.waitForResume()
	count, err := c.Conn.Read(buffer)
	// net/http reads the first 14 bytes alone, to detect HTTP/2. If the deadline then passes, as when a paused process
	// resumes, it would parse them as a whole line and answer a valid request with status 400.
	if !c.hasRequest.Load() && errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.Close()
	}
	return count, err
}

// NetConn serves eventloop.Unwrap.
func (c *pacedConnection) NetConn() net.Conn { return c.Conn }

// findLayer returns the first of socket and the connections below it that is a Layer, or nil.
func findLayer[Layer any](socket net.Conn) *Layer {
	switch typed := any(socket).(type) {
	case *Layer:
		return typed
	case interface{ NetConn() net.Conn }:
		return findLayer[Layer](typed.NetConn())
	default:
		return nil
	}
}

// recordRequest notes that the headers of a request on socket have been read.
func recordRequest(socket net.Conn) {
	if paced := findLayer[pacedConnection](socket); paced != nil {
		paced.hasRequest.Store(true)
	}
}

// closeWithoutAlert omits the close_notify alert of TLS, which would cost a write that can block.
func closeWithoutAlert(socket net.Conn) {
	if paced := findLayer[pacedConnection](socket); paced != nil {
		_ = paced.Close()
	} else {
		_ = eventloop.Unwrap(socket).Close()
	}
}

// reserveIntake charges one request to quota, and returns the delay that its address owes.
func (c *Controller) reserveIntake(quota *addressQuota) time.Duration {
	intakeRate := c.limits.AddressIntakeRate
	if intakeRate == 0 {
		return 0
	}
	if quota.intake.Tokens() <= float64(-maxIntakeDelaySeconds*intakeRate) {
		return maxIntakeDelaySeconds * time.Second
	}
	if delay := quota.intake.Reserve().Delay(); delay > 0 || c.load.getShedCount(quota.address) < dominantSampleCount {
		return delay
	}
	return retryDelay
}

// chargeIntake leaves a forwarded request to delayForwardedRequest.
func (r *requestState) chargeIntake() {
	if r.isForwarded {
		return
	}
	if delay := r.controller.reserveIntake(r.quota); delay > 0 {
		r.controller.pauseIntake(r.connection, delay)
	}
}

// delayForwardedRequest delays the request of ctx itself, since the next one on a proxy's connection may be another client's.
func (c *Controller) delayForwardedRequest(ctx context.Context, address netip.Addr) {
	if delay := c.reserveIntake(c.getQuota(address)); delay > 0 {
		c.refusals.WithLabelValues("intake_rate").Inc()
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		case <-getConnection(ctx).getClosedSignal():
		}
	}
}

// getClosedSignal returns nil if the socket does not come from NewPacedListener.
func (c *connection) getClosedSignal() <-chan struct{} {
	if paced := findLayer[pacedConnection](c.socket); paced != nil {
		return paced.closed
	}
	return nil
}

// pauseAfterRefusal enforces a refusal's retryDelay on a server whose Limits.AddressIntakeRate is 0.
func (r *requestState) pauseAfterRefusal() {
	if !r.isForwarded && r.controller.limits.AddressIntakeRate == 0 {
		r.connection.delayNextRead(retryDelay)
	}
}

// delayNextRead reports false if the socket does not come from NewPacedListener.
func (c *connection) delayNextRead(delay time.Duration) bool {
	paced := findLayer[pacedConnection](c.socket)
	if paced != nil {
		paced.resumeTime.Store(new(time.Now().Add(delay)))
	}
	return paced != nil
}

// pauseIntake delays the next read of paused.
func (c *Controller) pauseIntake(paused *connection, delay time.Duration) {
	if c.limits.AddressIntakeRate > 0 && paused.delayNextRead(delay) {
		c.refusals.WithLabelValues("intake_rate").Inc()
	}
}
