package watch

import "time"

const (
	// minBurstLength tasks take a few milliseconds. Fewer are not worth delaying anything else.
	minBurstLength = 4 * tasksPerYield
	// maxBurstPriority is below the time after which a wallet repeats a balance read at another gateway.
	maxBurstPriority = 300 * time.Millisecond
)

// burst lasts from when a queue has minBurstLength tasks until it is empty. The scheduler has no priorities, so work
// that should follow those tasks waits for done, which is closed at the end or after maxBurstPriority.
type burst struct {
	done  chan struct{}
	timer *time.Timer
}

// updateBurst needs the mutex, and must follow each change of the backlog.
func (q *Queue) updateBurst() {
	switch running := q.burst.Load(); {
	case running == nil && len(q.scheduled) >= minBurstLength:
		done := make(chan struct{})
		q.burst.Store(&burst{done: done, timer: time.AfterFunc(maxBurstPriority, func() { close(done) })})
	case running != nil && len(q.scheduled) == 0:
		q.burst.Store(nil)
		if running.timer.Stop() {
			close(running.done)
		}
	}
}

// WaitForBurst returns once the tasks of a large release have started, or that release has had maxBurstPriority.
// It does not wait for a paced release, which leaves the processors idle.
func (p *Pacer) WaitForBurst() {
	if running := p.burst.Load(); running != nil && !p.isPacing() {
		<-running.done
	}
}
