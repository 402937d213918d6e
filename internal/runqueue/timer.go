// Package runqueue has timers for the deadlines of answers, which allow for the delay of the process's own run queue.
//
// A process that is short of CPU time reads its answers late. With ordinary timers it takes that for the silence of its
// endpoints and asks others. Each of their handshakes costs several times as much as the awaited answer, so the shortage
// sustains itself. When a timer of this package is due, it therefore measures how long a runnable goroutine waits, and
// expires only once it is overdue by a multiple of that. In an idle process it is an ordinary timer. No endpoint can
// postpone it, except by a load that the process cannot carry, and then by at most maxPostponement.
//
// See journal/slow-wallets-blame-gateways.md.
package runqueue

import (
	"runtime"
	"sync"
	"time"
)

const (
	// queuePassCount is how often a request on a new connection waits in the run queue, with a margin.
	queuePassCount = 16
	// maxPostponement lets a process that is always busy leave a silent endpoint too.
	maxPostponement = 30 * time.Second
)

// Timer is for one goroutine, which must call HasExpired after each value from C.
type Timer struct {
	C <-chan time.Time

	timer        *time.Timer
	dueTime      time.Time
	measureDelay func() time.Duration
}

// NewTimer returns a Timer that is due after delay.
func NewTimer(delay time.Duration) *Timer {
	timer := time.NewTimer(delay)
	return &Timer{C: timer.C, timer: timer, dueTime: time.Now().Add(delay), measureDelay: measureQueueDelay}
}

// Reset makes t due after delay, which may be negative.
func (t *Timer) Reset(delay time.Duration) {
	t.dueTime = time.Now().Add(delay)
	t.timer.Reset(delay)
}

// Stop releases t.
func (t *Timer) Stop() { t.timer.Stop() }

// HasExpired reports whether the answer is late. Otherwise C gets another value.
func (t *Timer) HasExpired() bool {
	remaining := computeRemaining(t.dueTime, t.measureDelay())
	if remaining > 0 {
		t.timer.Reset(remaining)
	}
	return remaining <= 0
}

// AfterFunc calls expire on its own goroutine once a Timer of delay would have expired, unless stop is called before.
func AfterFunc(delay time.Duration, expire func()) (stop func()) {
	return scheduleFunc(delay, expire, measureQueueDelay)
}

func scheduleFunc(delay time.Duration, expire func(), measureDelay func() time.Duration) (stop func()) {
	dueTime := time.Now().Add(delay)
	var mutex sync.Mutex
	var timer *time.Timer // It is nil once stopped.
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(delay, func() {
		remaining := computeRemaining(dueTime, measureDelay())
		mutex.Lock()
		isRunning := timer != nil
		if isRunning && remaining > 0 {
			timer.Reset(remaining)
		}
		mutex.Unlock()
		if isRunning && remaining <= 0 {
			expire()
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}

// computeRemaining returns the time until the next measurement, which is not positive once the timer has expired.
func computeRemaining(dueTime time.Time, queueDelay time.Duration) time.Duration {
	return time.Until(dueTime.Add(min(queuePassCount*queueDelay, maxPostponement)))
}

// measureQueueDelay uses that Gosched appends to the global run queue, where the goroutines of readable sockets wait too.
// A timer's own lateness would not show that delay, since its goroutine runs next.
func measureQueueDelay() time.Duration {
	start := time.Now()
	runtime.Gosched()
	return time.Since(start)
}
