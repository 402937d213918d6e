package shedding

import (
	"slices"
	"time"
)

const (
	// MinDelayLimit is the lowest limit that late blocks can cause, in transactions per second. A block
	// below this rate is not late because of its size.
	MinDelayLimit = 5000
	// The target is at least baselineFactor times the delay of the fastest recent small block, which no
	// refusal can reduce.
	baselineFactor      = 1.5
	baselineSampleCount = 16
)

// BlockSample describes one finalized block.
type BlockSample struct {
	// Rate is the block's transactions per second since the previous block.
	Rate float64
	// Delay is the time from the block's slot to its commit, and TargetDelay the acceptable one.
	Delay, TargetDelay time.Duration
	// WindowLength is a number of consecutive blocks that includes one of an honest proposer.
	WindowLength int
}

// DelayLimiter limits the rate to that at which blocks commit on time, whichever resource makes them late.
// Each block estimates that rate, and the limit is the highest estimate of the window: a faulty proposer
// or a partition can make a block late, but not early. The zero value is inactive.
type DelayLimiter struct {
	estimates      []float64
	baselineDelays []time.Duration
	hasRefusals    bool
	limit          float64
	// latestDelayRatio is the latest sample's target divided by its delay.
	latestDelayRatio float64
}

// GetLimit returns the limit in transactions per second, or 0 if it is inactive.
func (l *DelayLimiter) GetLimit() float64 { return l.limit }

// RecordRefusal keeps an active limit active for another block.
func (l *DelayLimiter) RecordRefusal() { l.hasRefusals = l.limit > 0 }

// AddSample updates the limit.
func (l *DelayLimiter) AddSample(sample BlockSample) {
	delay := max(sample.Delay, time.Millisecond)
	if sample.Rate < MinDelayLimit {
		l.baselineDelays = appendToWindow(l.baselineDelays, delay, baselineSampleCount)
	}
	target := sample.TargetDelay.Seconds()
	if len(l.baselineDelays) > 0 {
		target = max(target, baselineFactor*slices.Min(l.baselineDelays).Seconds())
	}
	l.latestDelayRatio = target / delay.Seconds()
	l.estimates = appendToWindow(l.estimates, sample.Rate*l.latestDelayRatio, sample.WindowLength)
	l.limit = max(MinDelayLimit, slices.Max(l.estimates))
	// A stall lowers sample.Rate too, which must not read as the end of the overload.
	isLateAndLarge := delay.Seconds() > target && sample.Rate*delay.Seconds() >= MinDelayLimit
	if l.limit >= sample.Rate && !l.hasRefusals && !isLateAndLarge {
		l.limit = 0
	}
	l.hasRefusals = false
}

// RecordProcessedRate reports that the block of the latest sample processed rate, which exceeds BlockSample.Rate if it
// also cleared a backlog. That can raise an active limit, and never activates or lowers one. It requires a sample.
func (l *DelayLimiter) RecordProcessedRate(rate float64) {
	latest := &l.estimates[len(l.estimates)-1]
	*latest = max(*latest, rate*l.latestDelayRatio)
	if l.limit > 0 {
		l.limit = max(l.limit, *latest)
	}
}

func appendToWindow[T any](window []T, value T, length int) []T {
	return append(window[max(0, len(window)+1-length):], value)
}
