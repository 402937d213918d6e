// Package saturation limits the transaction rate of a validator whose CPU is saturated.
//
// Verification is spread over the block interval, but execution and relay must fit in about 2 s of it.
// A machine therefore verifies, without any queue, twice the rate at which its blocks are on time,
// and the signal is CPU utilization instead of queueing delay (journal/overload-control.md).
//
// The package has no clock and does no I/O.
package saturation

import (
	"slices"
	"time"
)

const (
	// SampleInterval is the expected time between calls of Limiter.AddSample.
	SampleInterval = 500 * time.Millisecond

	// minRate is the lowest limit, in transactions per second.
	minRate = 10_000
	// A sample below minSampleRate is ignored, because transactions are not what used the CPU.
	minSampleRate = 0.8 * minRate

	// windowSampleCount spans a 12 s block interval, of which a block's execution is a minority.
	windowSampleCount = 24
	// The limit is activated when most samples of the window, and at least minOverloadedSampleCount,
	// are overloaded. That takes longer than the execution of a full block.
	minOverloadedSampleCount = 8
	saturatedUtilization     = 0.85
	// The limit starts at minCapacityFraction of the estimated capacity and never falls below that, so
	// CPU use that refusals do not reduce lowers it only once.
	minCapacityFraction = 0.4
	// With minUnsaturatedSampleCount samples, the limit rises to the rate that causes targetUtilization.
	minUnsaturatedSampleCount = 3
	targetUtilization         = 0.55
	// holdDuration is how long the limit stays active after its activation or its latest refusal.
	holdDuration = windowSampleCount * SampleInterval
)

// Sample describes one SampleInterval.
type Sample struct {
	// Rate is the verification work per second, in units of one valid signature.
	Rate float64
	// Utilization is the fraction of the available CPU time that was in use.
	Utilization float64
	// HasRefusals reports whether the fixed rate limit refused a request. That limit can hold an
	// overloaded machine just below saturatedUtilization.
	HasRefusals bool
}

func (s Sample) isOverloaded() bool { return s.HasRefusals || s.Utilization >= saturatedUtilization }

// Limiter is inactive as a zero value. It is not safe for concurrent use.
type Limiter struct {
	samples []Sample
	// limit and minLimit are in transactions per second, and 0 while the limit is inactive.
	limit, minLimit float64
	activeUntil     time.Time
	// ledgerTokens is charged for what all validators admit. localTokens is this validator's equal
	// share of the limit, which its peers cannot take.
	ledgerTokens, localTokens bucket
}

// GetLimit returns the limit in transactions per second, or 0 if it is inactive.
func (l *Limiter) GetLimit() float64 { return l.limit }

// AddSample updates the limit. originCount is the number of validators that share it, at least 1.
func (l *Limiter) AddSample(now time.Time, sample Sample, originCount int) {
	l.samples = append(l.samples[max(0, len(l.samples)+1-windowSampleCount):], sample)
	if !now.Before(l.activeUntil) {
		overloaded := l.estimateCapacities(Sample.isOverloaded)
		others := l.estimateCapacities(func(s Sample) bool { return !s.isOverloaded() })
		if len(overloaded) < minOverloadedSampleCount || len(overloaded) <= len(others) {
			*l = Limiter{samples: l.samples}
			return
		}
		l.minLimit = max(minRate, minCapacityFraction*computeMedian(overloaded))
		l.activeUntil = now.Add(holdDuration)
	}
	l.limit = l.minLimit
	unsaturated := l.estimateCapacities(func(s Sample) bool { return s.Utilization < saturatedUtilization })
	if len(unsaturated) >= minUnsaturatedSampleCount {
		l.limit = max(l.minLimit, targetUtilization*computeMedian(unsaturated))
	}
	l.ledgerTokens.setRate(now, l.limit)
	l.localTokens.setRate(now, l.limit/float64(originCount))
}

// estimateCapacities returns the rates of the selected samples that reach minSampleRate, extrapolated
// to a utilization of 1.
func (l *Limiter) estimateCapacities(isSelected func(Sample) bool) (capacities []float64) {
	for _, sample := range l.samples {
		if sample.Rate >= minSampleRate && sample.Utilization > 0 && isSelected(sample) {
			capacities = append(capacities, sample.Rate/sample.Utilization)
		}
	}
	return capacities
}

// computeMedian sorts values, which must not be empty.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// ChargeTokens records weight transactions that this validator (isLocal) or a peer admitted.
func (l *Limiter) ChargeTokens(now time.Time, weight int, isLocal bool) {
	if l.limit == 0 {
		return
	}
	l.ledgerTokens.takeTokens(now, weight)
	if isLocal {
		l.localTokens.takeTokens(now, weight)
	}
}

// CheckRequest returns 0 if a request may be admitted, and otherwise the time until one may.
func (l *Limiter) CheckRequest(now time.Time) (retryDelay time.Duration) {
	if l.limit == 0 {
		return 0
	}
	retryDelay = min(l.ledgerTokens.getRefillDelay(now), l.localTokens.getRefillDelay(now))
	if retryDelay > 0 {
		l.activeUntil = now.Add(holdDuration)
	}
	return retryDelay
}
