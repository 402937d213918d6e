package watch

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	paceInterval = 10 * time.Millisecond
	// The link counts as congested while its queue is longer than congestedDelay.
	congestedDelay = 30 * time.Millisecond
	// congestionMemory is how long after the last sign of congestion the link counts as the bottleneck.
	congestionMemory = 5 * time.Minute
	// minMeasurementDuration is several times the lag of the delay signal.
	minMeasurementDuration = time.Second
	// Only a release of at least 1/minMeasuredShare of the watches is measured. The rate of a smaller one is that at which
	// its tasks arrive, or the minimum that another cause of congestion forces, and says nothing about a block's.
	minMeasuredShare = 4
	// reservationDuration outlasts the gaps between two signs of congestion.
	reservationDuration = 500 * time.Millisecond
	// minWatchLimit keeps a forged signal from lowering the limit further with each block.
	minWatchLimit = 256
)

// Path is the network between a gateway and its wallets. admission.Controller implements it.
type Path interface {
	// GetPathDelay returns for how long packets currently queue.
	GetPathDelay() time.Duration
	// ReservePath refuses new connections for duration.
	ReservePath(duration time.Duration)
}

// Pacer runs the tasks of a queue at once, unless the link has recently been congested.
//
// One block can release seconds of a slow link's capacity. Each push has its own connection, so TCP would send all at
// once, and lose the oldest wallet's as often as the youngest's. From the first sign of congestion, which can interrupt
// a release, the pacer therefore sends at the rate that keeps the link's queue short, and measures that rate.
//
// The measured rate has two more uses. A long release reserves the link, so that admission and release alternate. And
// GetWatchLimit bounds the next release, because a wallet's results take more bytes than its admission, so a link admits
// more wallets than it can finish. The measurement is discarded by a release that finds the link free, and by one whose
// minimum rate does not end the delay. See journal/path-congestion.md and journal/push-at-once.md.
type Pacer struct {
	*Queue
	// blockInterval is that of the slower ledger.
	blockInterval time.Duration
	path          Path
	countWatches  func() int
	// congestionTime is nil until the path has been congested.
	congestionTime atomic.Pointer[time.Time]
	// linkRate is the tasks per second of the latest long and congested release, or 0.
	linkRate atomic.Int64
	// releaseMutex lets one worker run a paced release, while the others wait.
	releaseMutex sync.Mutex
}

// NewPacer returns a Pacer with at most maxWorkers workers. A paced release ends at most a quarter of blockInterval
// after the latest sign of congestion. Whatever path reports, it runs its largest backlog within two blockIntervals.
func NewPacer(maxWorkers int, blockInterval time.Duration, path Path, countWatches func() int) *Pacer {
	p := &Pacer{Queue: NewQueue(maxWorkers), blockInterval: blockInterval, path: path, countWatches: countWatches}
	p.runChunk = p.releaseTasks
	return p
}

// SampleDelay returns the delay of the path, and remembers a congestion. Call it regularly, so that the congestion
// between two releases counts too.
func (p *Pacer) SampleDelay() time.Duration {
	if !p.isPacing() {
		p.linkRate.Store(0)
	}
	delay := p.path.GetPathDelay()
	if delay > congestedDelay {
		p.congestionTime.Store(new(time.Now()))
	}
	return delay
}

// GetWatchLimit returns the number of watches whose results the link can carry in one blockInterval, or math.MaxInt.
func (p *Pacer) GetWatchLimit() int {
	linkRate := p.linkRate.Load()
	if linkRate == 0 {
		return math.MaxInt
	}
	return max(int(float64(linkRate)*p.blockInterval.Seconds()), minWatchLimit)
}

func (p *Pacer) isPacing() bool {
	latest := p.congestionTime.Load()
	return latest != nil && time.Since(*latest) <= congestionMemory
}

func (p *Pacer) releaseTasks() {
	p.SampleDelay()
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
	startTime := time.Now()
	// Wallets tolerate a release of about shortDuration. In a longer one they become overdue and probe other gateways, and
	// each probe that is admitted takes half as many bytes as a result.
	shortDuration := p.blockInterval / 4
	deadline := startTime.Add(shortDuration)
	controller := rateController{linkRate: float64(p.linkRate.Load()), maxDuration: 2 * p.blockInterval}
	minMeasuredBacklog := p.countWatches() / minMeasuredShare
	// allowance is a token bucket, in tasks.
	allowance := controller.getInitialBurst()
	totalCount := 0
	for backlog := p.countScheduled(); backlog > 0; {
		stepStart := time.Now()
		runCount := p.runTasks(int(allowance))
		totalCount += runCount
		allowance = min(allowance-float64(runCount), tasksPerYield)
		time.Sleep(paceInterval)
		backlog = p.countScheduled()
		delay := p.SampleDelay()
		allowance += controller.computeAllowance(backlog, delay, time.Since(stepStart))
		elapsed := time.Since(startTime)
		if controller.wasCongested && elapsed >= minMeasurementDuration && controller.peakBacklog >= minMeasuredBacklog {
			p.recordLinkRate(&controller, float64(totalCount)/elapsed.Seconds())
		}
		if delay > congestedDelay {
			deadline = time.Now().Add(shortDuration)
			if linkRate := float64(p.linkRate.Load()); linkRate > 0 && float64(backlog) > linkRate*shortDuration.Seconds() {
				p.path.ReservePath(reservationDuration)
			}
		} else if time.Until(deadline) < paceInterval {
			allowance = float64(backlog)
		}
	}
	// A short release can end before the signal arrives, even on a slow link.
	if !controller.wasCongested && float64(totalCount) > 2*controller.linkRate*minMeasurementDuration.Seconds() {
		p.linkRate.Store(0)
	}
}

func (p *Pacer) recordLinkRate(controller *rateController, meanRate float64) {
	if controller.isAtMinRate {
		meanRate = 0
	}
	p.linkRate.Store(int64(meanRate))
}
