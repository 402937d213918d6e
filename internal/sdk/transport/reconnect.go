package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// An attempt to reconnect waits minReconnectDelay, plus a random part of a spread that doubles after each attempt. A
// gateway's restart loses all of its wallets at once, and each needs a handshake.
const (
	minReconnectDelay      = time.Second
	initialReconnectSpread = 10 * time.Second
	maxReconnectSpread     = 2 * time.Minute
)

// Reconnector keeps an online client connected. It has a goroutine only while the client has no connection.
type Reconnector struct {
	// IsConnected reports whether any socket is open, and Connect tries to open one.
	IsConnected func() bool
	Connect     func(context.Context)

	mutex sync.Mutex
	// period is nil unless the Reconnector is enabled.
	period *onlinePeriod
}

// onlinePeriod lasts from an Enable until the next Disable.
type onlinePeriod struct {
	ctx    context.Context
	cancel context.CancelFunc
	// isReconnecting is guarded by the mutex of the Reconnector.
	isReconnecting bool
}

// Enable is idempotent.
func (r *Reconnector) Enable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.period == nil {
		r.period = new(onlinePeriod)
		r.period.ctx, r.period.cancel = context.WithCancel(context.Background())
	}
}

// Disable also cancels a running attempt.
func (r *Reconnector) Disable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.period != nil {
		r.period.cancel()
		r.period = nil
	}
}

// IsEnabled reports whether the client is online.
func (r *Reconnector) IsEnabled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.period != nil
}

// ReportClose is the OnClose of the client's sockets.
func (r *Reconnector) ReportClose() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.period != nil && !r.period.isReconnecting && !r.IsConnected() {
		r.period.isReconnecting = true
		go r.reconnect(r.period)
	}
}

func (r *Reconnector) reconnect(period *onlinePeriod) {
	for spread := initialReconnectSpread; ; spread = min(2*spread, maxReconnectSpread) {
		if poll.Sleep(period.ctx, minReconnectDelay+rand.N(spread)) != nil {
			return
		}
		if !r.IsConnected() {
			r.Connect(period.ctx)
		}
		// Under the mutex, a close is either seen here or starts the next goroutine.
		r.mutex.Lock()
		isConnected := r.IsConnected()
		period.isReconnecting = !isConnected
		r.mutex.Unlock()
		if isConnected {
			return
		}
	}
}
