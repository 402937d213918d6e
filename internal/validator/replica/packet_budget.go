package replica

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
)

// A relay lane holds more than a busy validator can execute in a slot, and a late block delays all new traffic. Each
// validator therefore times the blocks that it executes, and proposes only as much of a backlog as it could execute in
// a fraction of the interval. Only its own clock counts, so no peer can lower its budget (journal/catch-up-budget.md).
const (
	// executionsPerInterval leaves most of the interval for syncs, votes and the relay to the other ledger.
	executionsPerInterval = 6
	// initialPacketTime applies until the first block with minSamplePackets.
	initialPacketTime = time.Microsecond
	// minSamplePackets makes the fixed cost of a block negligible.
	minSamplePackets = 50_000
)

// packetTimer estimates the time to credit or refund one packet. It is safe for concurrent use.
type packetTimer struct {
	// estimate is a time.Duration, or 0 before the first sample.
	estimate atomic.Int64
}

func (t *packetTimer) getPacketTime() time.Duration {
	return cmp.Or(time.Duration(t.estimate.Load()), initialPacketTime)
}

// recordExecution adopts a higher cost at once, and a lower one by half. It ignores a block that has mostly transactions.
func (t *packetTimer) recordExecution(counts ledger.Counts, duration time.Duration) {
	if packetCount := counts.CreditedPackets + counts.RefundedPackets; packetCount >= max(minSamplePackets, counts.Transactions) {
		sample := duration / time.Duration(packetCount)
		t.estimate.Store(int64(max(sample, (sample+t.getPacketTime())/2, 1)))
	}
}

// computeBudget returns ledger.ProposalOptions.PacketBudget. A validator must keep up with maxTransactions per block
// anyway, and voters reject a block that omits part of at most maxDueOperations, so the budget is at least those.
func (t *packetTimer) computeBudget(blockInterval time.Duration, maxTransactions int) int {
	return max(int(blockInterval/executionsPerInterval/t.getPacketTime()), maxTransactions, maxDueOperations)
}
