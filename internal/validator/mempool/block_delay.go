package mempool

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

// The one overload signal is the time from a slot to the commit of its block. A validator votes only once it has
// received, verified, stored and executed the block, so that time grows with whichever resource a quorum lacks
// (journal/one-overload-signal.md).

// The acceptable delay is defaultTargetDelay at the default max_transactions_per_second. It grows with that
// parameter, by which governance asks for larger blocks. Deliveries cause much of the delay, so a lower target
// refuses rates that the ledger sustains.
const (
	defaultTargetDelay = time.Second
	maxTargetDelay     = 2 * time.Second
)

// blockHistory is what the next shedding.BlockSample needs of the earlier blocks.
type blockHistory struct {
	// commitTime is that of the latest block, on the ledger's clock.
	commitTime time.Time
	// countSinceHeader counts the transactions since headerTime, the commit of the latest block that had a
	// new counterparty header.
	countSinceHeader int
	headerTime       time.Time
}

// sampleBlock updates the delay limits with a block that has just been committed. It requires p.mutex.
func (p *Pool) sampleBlock(block *ledger.Block) {
	if p.reservations == nil {
		return
	}
	parent := p.reservations.state
	history := &p.limits.blocks
	schedule := p.options.Schedule
	now := p.options.Now()
	count := 0
	for _, bundle := range block.Bundles {
		count += len(bundle.Transactions)
	}
	previousCommitTime := history.commitTime
	history.commitTime = now
	history.countSinceHeader += count
	if previousCommitTime.IsZero() || !p.options.Tip.IsReady() {
		return // A replayed or downloaded block says nothing about the load.
	}
	// A block that took more than an interval was due at an earlier slot than the current one.
	slotTime := schedule.GetSlotTime(min(schedule.GetSlot(now), schedule.GetSlot(previousCommitTime)+1))
	targetDelay := min(time.Duration(getRateScale(p.limits.maximumRate)*float64(defaultTargetDelay)), maxTargetDelay)
	p.limits.blockDelay.AddSample(shedding.BlockSample{
		Rate:         float64(count) / max(now.Sub(previousCommitTime), schedule.BlockInterval).Seconds(),
		Delay:        now.Sub(slotTime),
		TargetDelay:  targetDelay,
		WindowLength: len(parent.Validators())/3 + 1,
	})

	counterparty := p.options.CounterpartySchedule
	if headerCommitTime := findNewestCommitTime(parent, block); !headerCommitTime.IsZero() {
		p.limits.counterpartyDelay.AddSample(shedding.BlockSample{
			Rate:         float64(history.countSinceHeader) / max(now.Sub(history.headerTime), schedule.BlockInterval).Seconds(),
			Delay:        headerCommitTime.Sub(counterparty.GetSlotTime(counterparty.GetSlot(headerCommitTime))),
			TargetDelay:  targetDelay,
			WindowLength: len(parent.Client().Validators())/3 + 1,
		})
		history.countSinceHeader = 0
		history.headerTime = now
	}
}

// getRateScale returns maximumRate as a multiple of its default, and at least 1.
func getRateScale(maximumRate float64) float64 {
	return max(1, maximumRate/float64(protocol.NewDefaultLimits().MaxTransactionsPerSecond))
}

// findNewestCommitTime returns the commit time of the newest counterparty header in block, or zero if
// block does not advance the light client.
func findNewestCommitTime(parent *ledger.State, block *ledger.Block) (commitTime time.Time) {
	for _, relay := range block.Relays {
		if relay.Message.Kind == protocol.RelayHeader && relay.Message.Height > parent.Client().LatestHeight() {
			commitTime = relay.Header().CommitTime()
		}
	}
	return commitTime
}
