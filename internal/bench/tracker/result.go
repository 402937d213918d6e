package tracker

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/histogram"
)

const (
	// A credit that takes longer than slowCreditLatency has missed a slot at the default block intervals.
	slowCreditLatency    = 16 * time.Second
	slowCreditResolution = 10 * time.Millisecond
)

// Counts holds the number of transfers in each state.
type Counts struct {
	Offered, Saved, Rejected uint64
	// Credited counts only transfers that are also acknowledged.
	Credited, Refunded uint64
}

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	c.Offered += other.Offered
	c.Saved += other.Saved
	c.Rejected += other.Rejected
	c.Credited += other.Credited
	c.Refunded += other.Refunded
}

// CountUnsaved returns the number of transfers that are neither saved nor rejected yet.
func (c Counts) CountUnsaved() uint64 { return c.Offered - c.Saved - c.Rejected }

// CountPending returns the number of saved transfers that are not settled.
func (c Counts) CountPending() uint64 { return c.Saved - c.Credited - c.Refunded }

// Group identifies the transfers of one phase from one source.
type Group struct {
	SourceIndex, PhaseIndex int
}

// GroupResult holds the outcomes of a Group. Latencies run from the scheduled submit time.
type GroupResult struct {
	Counts
	SaveLatency, CreditLatency histogram.Histogram
	// RefundLatency runs from the commit of the destination's block at the timeout height. It omits a refund that
	// preceded that block, as after the closure of an ordered channel.
	RefundLatency histogram.Histogram
	// MissedSlots counts the transfers that were saved after the block in which they were due.
	MissedSlots uint64
}

// Result is the state of all transfers.
type Result struct {
	Groups           map[Group]GroupResult
	RejectedByReason map[string]uint64
	Wallets          WalletCounts
	// Slowest holds the slowest credits, in descending order of latency.
	Slowest []Credit
	// Recovery runs from the end of the last fault until every transfer saved before it was
	// credited or refunded.
	Recovery time.Duration
	// SlowCreditOffsets holds the offsets of the credits that took over slowCreditLatency, in ascending order.
	SlowCreditOffsets []time.Duration
}

// ComputeSlowCreditRecovery returns, for each offset in faultEnds, the time until the last slow credit that
// precedes the next one of them, or 0 without such a credit.
func (r Result) ComputeSlowCreditRecovery(faultEnds []time.Duration) map[time.Duration]time.Duration {
	faultEnds = slices.Sorted(slices.Values(faultEnds))
	recovery := make(map[time.Duration]time.Duration)
	for _, faultEnd := range faultEnds {
		recovery[faultEnd] = 0
	}
	for _, offset := range r.SlowCreditOffsets {
		if index, _ := slices.BinarySearch(faultEnds, offset); index > 0 {
			recovery[faultEnds[index-1]] = offset - faultEnds[index-1]
		}
	}
	return recovery
}
