package watch

import "time"

// The rate of a paced queue is its largest backlog divided by a release duration.
const (
	initialReleaseDuration = 2 * time.Second
	// congestedReleaseDuration is the slower ledger's block interval. Oldest first, no wallet then waits longer in all
	// than the oldest has, which bounds the harm of a false signal.
	congestedReleaseDuration = 12 * time.Second
	paceInterval             = 10 * time.Millisecond
	// accelerationDivisor doubles the rate in about 150 ms, so that congestion shows before packets are lost.
	accelerationDivisor = 22
)

// NewPacedQueue returns a Queue that runs its first tasksPerYield tasks at once, and the rest at a rate that grows
// while isCongested is false. They then take half a second, but at most maxDuration, and otherwise up to congestedReleaseDuration.
//
// One block can release seconds of the network's capacity. Each push has its own connection, so TCP would send all at
// once, and lose the oldest wallet's as often as the youngest's. See journal/path-congestion.md.
func NewPacedQueue(maxDuration time.Duration, isCongested func() bool) *Queue {
	q := NewQueue(1)
	q.runWorker = func() { q.runPacedWorker(maxDuration, isCongested) }
	return q
}

func (q *Queue) runPacedWorker(maxDuration time.Duration, isCongested func() bool) {
	deadline := time.Now().Add(maxDuration)
	releaseDuration := initialReleaseDuration
	peakBacklog := tasksPerYield
	// allowance is a token bucket, in tasks.
	allowance := float64(tasksPerYield)
	for {
		start := time.Now()
		allowance = min(allowance-float64(q.runTasks(int(allowance))), tasksPerYield)
		time.Sleep(paceInterval)
		backlog := q.checkBacklog()
		if backlog == 0 {
			return
		}
		peakBacklog = max(peakBacklog, backlog)
		releaseDuration -= releaseDuration / accelerationDivisor
		if isCongested() {
			releaseDuration = congestedReleaseDuration
			deadline = time.Now().Add(maxDuration)
		} else if time.Until(deadline) < paceInterval {
			allowance = float64(backlog)
		}
		allowance += float64(peakBacklog) * float64(time.Since(start)) / float64(releaseDuration)
	}
}
