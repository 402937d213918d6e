package endpoints

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// DefaultTimeout bounds one attempt, apart from its long poll.
	DefaultTimeout = 30 * time.Second
	// DefaultHedgeDelay exceeds a connection setup and a request between sites 80 ms apart.
	DefaultHedgeDelay = 250 * time.Millisecond
	// hedgeDelayPerByte corresponds to 8 MB/s.
	hedgeDelayPerByte = 125 * time.Nanosecond
)

// Timing says when a request starts and abandons its attempts. The zero value suits a small request
// that needs one answer.
type Timing struct {
	// InitialCount is the number of attempts that start at once. Zero means 1.
	InitialCount int
	// PollDuration is how long an honest endpoint may wait before it answers. It is added to the first
	// hedge delay and to Timeout.
	PollDuration time.Duration
	// HedgeDelay is how long attempts run before more start. Zero selects DefaultHedgeDelay.
	HedgeDelay time.Duration
	// Timeout bounds one attempt. Zero selects DefaultTimeout.
	Timeout time.Duration
	// Size is the expected number of bytes of an attempt. It lengthens the hedge delay.
	Size int
	// Latency, if set, lengthens the hedge delay when every endpoint is slow, and doubles it after each
	// hedge, so that large requests do not multiply the load on a saturated network.
	Latency *Latency
	// MaxHedgeDelay, if set, bounds the first hedge delay. An endpoint that slows down gradually can otherwise raise
	// Latency until no other is asked in time.
	MaxHedgeDelay time.Duration
	// Budget, if set, limits the hedges.
	Budget *RetryBudget
}

func (t Timing) computeHedgeDelay() time.Duration {
	delay := cmp.Or(t.HedgeDelay, DefaultHedgeDelay) + time.Duration(t.Size)*hedgeDelayPerByte
	if t.Latency != nil {
		delay += 2 * time.Duration(t.Latency.nanoseconds.Load())
	}
	return min(delay, cmp.Or(t.MaxHedgeDelay, delay))
}

// computeNextHedgeDelay follows hedgeCount hedges. Several slow endpoints in a row suggest an overload, which more
// attempts would worsen.
func (t Timing) computeNextHedgeDelay(previous time.Duration, hedgeCount int) time.Duration {
	if t.Latency != nil || hedgeCount > 1 {
		return 2 * previous
	}
	return previous
}

func (t Timing) computeTimeout() time.Duration {
	return t.PollDuration + cmp.Or(t.Timeout, DefaultTimeout)
}

// Latency is the moving average duration of one kind of request. The zero value is ready for use.
type Latency struct {
	nanoseconds atomic.Int64
}

func (l *Latency) addSample(duration time.Duration) {
	l.nanoseconds.Add((int64(max(duration, 0)) - l.nanoseconds.Load()) / 4)
}
