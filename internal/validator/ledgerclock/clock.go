// Package ledgerclock provides the clock on which a validator measures slots. It follows the median
// of the validators' clocks, so a validator whose own clock is wrong still proposes on time.
package ledgerclock

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// Clock is the local clock corrected by the median offset of the validators' clocks. It is safe
// for concurrent use.
type Clock struct {
	readLocal func() time.Time
	offset    atomic.Int64
}

// Sample is one validator's clock minus the local clock.
type Sample struct {
	Offset      time.Duration
	VotingPower uint64
}

// New returns a clock that equals readLocal until the first call of ApplySamples.
func New(readLocal func() time.Time) *Clock {
	return &Clock{readLocal: readLocal}
}

// Now returns the corrected time.
func (c *Clock) Now() time.Time { return c.readLocal().Add(c.Offset()) }

// LocalTime returns the uncorrected time. Validators report it to each other; reporting corrected
// time would let corrections accumulate.
func (c *Clock) LocalTime() time.Time { return c.readLocal() }

// Offset returns the current correction.
func (c *Clock) Offset() time.Duration { return time.Duration(c.offset.Load()) }

// ApplySamples sets the correction to the median of samples, weighted by voting power. If samples
// cover more than two thirds of the voting power, the median lies between two honest clocks.
func (c *Clock) ApplySamples(samples []Sample) {
	var totalPower, cumulativePower uint64
	for _, sample := range samples {
		totalPower += sample.VotingPower
	}
	compareOffsets := func(a, b Sample) int { return cmp.Compare(a.Offset, b.Offset) }
	for _, sample := range slices.SortedFunc(slices.Values(samples), compareOffsets) {
		cumulativePower += sample.VotingPower
		if 2*cumulativePower >= totalPower {
			c.offset.Store(int64(sample.Offset))
			return
		}
	}
}

// EstimateOffset returns the offset of smallest magnitude that explains a remote clock reading
// taken between the local times sentAt and receivedAt. Network delay alone therefore yields 0.
func EstimateOffset(sentAt, remoteTime, receivedAt time.Time) time.Duration {
	return min(remoteTime.Sub(sentAt), max(remoteTime.Sub(receivedAt), 0))
}
