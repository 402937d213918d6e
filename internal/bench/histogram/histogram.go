// Package histogram counts durations in buckets of one millisecond. Durations are rounded up, so a
// quantile is never understated. Memory depends on the longest duration, not on the sample count.
package histogram

import (
	"math"
	"time"
)

// Histogram holds at index i the number of durations that round up to i milliseconds. Its last
// element is never zero. The zero value is empty.
type Histogram []uint64

// Record adds one duration. A negative duration counts as zero.
func (h *Histogram) Record(duration time.Duration) {
	h.addCount(int((max(duration, 0)+time.Millisecond-1)/time.Millisecond), 1)
}

// Merge adds every duration of other.
func (h *Histogram) Merge(other Histogram) {
	for index, count := range other {
		h.addCount(index, count)
	}
}

func (h *Histogram) addCount(index int, count uint64) {
	if index >= len(*h) {
		*h = append(*h, make(Histogram, index+1-len(*h))...)
	}
	(*h)[index] += count
}

// Count returns the number of durations.
func (h Histogram) Count() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// GetQuantile returns the nearest-rank quantile for fraction in (0, 1], or 0 if h is empty.
func (h Histogram) GetQuantile(fraction float64) time.Duration {
	rank := uint64(math.Ceil(fraction * float64(h.Count())))
	var cumulativeCount uint64
	for index, count := range h {
		if cumulativeCount += count; cumulativeCount >= rank {
			return time.Duration(index) * time.Millisecond
		}
	}
	return 0
}

// GetMean returns the mean duration, or 0 if h is empty.
func (h Histogram) GetMean() time.Duration {
	var totalMilliseconds float64
	for index, count := range h {
		totalMilliseconds += float64(index) * float64(count)
	}
	return time.Duration(totalMilliseconds / float64(max(h.Count(), 1)) * float64(time.Millisecond))
}
