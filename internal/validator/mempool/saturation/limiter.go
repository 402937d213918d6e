// Package saturation computes the transaction rate that an overloaded validator sustains. Limiter reads
// the CPU, which shows an overload before its first block. MeasureBandwidth does so for a disk or a network.
// DelayLimiter reads the blocks, which show every cause, but only afterwards.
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
}

// GetLimit returns the limit in transactions per second, or 0 if it is inactive.
func (l *Limiter) GetLimit() float64 { return l.limit }

// AddSample updates the limit.
func (l *Limiter) AddSample(now time.Time, sample Sample) {
	l.samples = appendToWindow(l.samples, sample, windowSampleCount)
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

// RecordRefusal keeps an active limit active for holdDuration.
func (l *Limiter) RecordRefusal(now time.Time) {
	if l.limit > 0 {
		l.activeUntil = now.Add(holdDuration)
	}
}
