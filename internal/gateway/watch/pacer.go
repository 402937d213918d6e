package watch

import (
	"sync"
	"sync/atomic"
	"time"
)

// The rate of a paced release is its largest backlog divided by a release duration.
const (
	initialReleaseDuration = 2 * time.Second
	// congestedReleaseDuration is the slower ledger's block interval. Oldest first, no wallet then waits longer in all
	// than the oldest has, which bounds the harm of a false signal.
	congestedReleaseDuration = 12 * time.Second
	paceInterval             = 10 * time.Millisecond
	// accelerationDivisor doubles the rate in about 150 ms, so that congestion shows before packets are lost.
	accelerationDivisor = 22
	// congestionMemory is how long after the last sign of congestion the link counts as the bottleneck.
	congestionMemory = 5 * time.Minute
)

// Pacer runs the tasks of a queue at once, unless the link has recently been congested.
//
// One block can release seconds of a slow link's capacity. Each push has its own connection, so TCP would send all at
// once, and lose the oldest wallet's as often as the youngest's. From the first sign of congestion, which can interrupt
// a release, the pacer therefore measures the link: each release starts slowly, and accelerates until congestion shows
// again. See journal/path-congestion.md and journal/push-at-once.md.
type Pacer struct {
	*Queue
	maxDuration time.Duration
	isCongested func() bool
	// congestionTime is nil until isCongested has been true.
	congestionTime atomic.Pointer[time.Time]
	// releaseMutex lets one worker run a paced release, while the others wait.
	releaseMutex sync.Mutex
}

// NewPacer returns a Pacer with at most maxWorkers workers. A paced release takes half a second, but at most
// maxDuration, while isCongested is false, and otherwise up to congestedReleaseDuration.
func NewPacer(maxWorkers int, maxDuration time.Duration, isCongested func() bool) *Pacer {
	p := &Pacer{Queue: NewQueue(maxWorkers), maxDuration: maxDuration, isCongested: isCongested}
	p.runChunk = p.releaseTasks
	return p
}

// SampleCongestion reports and remembers whether the link is congested. Call it regularly, so that the congestion
// between two releases counts too.
func (p *Pacer) SampleCongestion() bool {
	isCongested := p.isCongested()
	if isCongested {
		p.congestionTime.Store(new(time.Now()))
	}
	return isCongested
}

func (p *Pacer) isPacing() bool {
	latest := p.congestionTime.Load()
	return latest != nil && time.Since(*latest) <= congestionMemory
}

func (p *Pacer) releaseTasks() {
	p.SampleCongestion()
	if !p.isPacing() {
		p.runTasks(tasksPerYield)
		return
	}
	p.releaseMutex.Lock()
	defer p.releaseMutex.Unlock()
	p.runPacedRelease()
}

// runPacedRelease returns once no task is scheduled.
func (p *Pacer) runPacedRelease() {
	deadline := time.Now().Add(p.maxDuration)
	releaseDuration := initialReleaseDuration
	peakBacklog := tasksPerYield
	// allowance is a token bucket, in tasks.
	allowance := float64(tasksPerYield)
	for backlog := p.countScheduled(); backlog > 0; {
		start := time.Now()
		allowance = min(allowance-float64(p.runTasks(int(allowance))), tasksPerYield)
		time.Sleep(paceInterval)
		backlog = p.countScheduled()
		peakBacklog = max(peakBacklog, backlog)
		releaseDuration -= releaseDuration / accelerationDivisor
		if p.SampleCongestion() {
			releaseDuration = congestedReleaseDuration
			deadline = time.Now().Add(p.maxDuration)
		} else if time.Until(deadline) < paceInterval {
			allowance = float64(backlog)
		}
		allowance += float64(peakBacklog) * float64(time.Since(start)) / float64(releaseDuration)
	}
}
