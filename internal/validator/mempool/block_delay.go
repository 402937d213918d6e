package mempool

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/saturation"
	"github.com/proofrelay/proofrelay/protocol"
)

// The acceptable time from a slot to its commit grows with max_transactions_per_second, by which governance
// asks for larger blocks: targetDelayStep per multiple of the default. It is at least minTargetDelay, because
// deliveries cause much of a block's delay, and a lower target refuses rates that the ledger sustains.
const (
	targetDelayStep = 500 * time.Millisecond
	minTargetDelay  = time.Second
	maxTargetDelay  = 2 * time.Second
)

// Admission aims at targetBlockFill of the next block, because bundles in transit are not yet counted. It
// stays above minFillRateFraction of the ledger's rate, which the lightest senders get.
const (
	targetBlockFill     = 0.95
	minFillRateFraction = 0.25
)

// blockHistory is what the next saturation.BlockSample needs of the earlier blocks.
type blockHistory struct {
	// slotTime and commitTime describe the latest block, on the ledger's clock.
	slotTime   time.Time
	commitTime time.Time
	wasFull    bool
	// fullHeight is the height of the latest full block.
	fullHeight uint64
	// countInSlowerSlot counts the transactions that were committed in the slower ledger's slot of commitTime.
	countInSlowerSlot         int
	countInPreviousSlowerSlot int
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
	history.slotTime = schedule.GetSlotTime(schedule.GetSlot(now))
	history.wasFull = count+targetBundleWeight > p.reservations.limits.MaxTransactions && p.transactionCount > count+targetBundleWeight
	if history.wasFull {
		history.fullHeight = parent.Height() + 1
	}
	if slower := p.getSlowerSchedule(); slower.GetSlot(now) != slower.GetSlot(previousCommitTime) {
		history.countInPreviousSlowerSlot = history.countInSlowerSlot
		history.countInSlowerSlot = 0
	}
	history.countInSlowerSlot += count
	history.countSinceHeader += count
	if previousCommitTime.IsZero() || !p.options.Tip.IsReady() {
		return // A replayed or downloaded block says nothing about the load.
	}
	if dueTime := schedule.GetNextSlotTime(previousCommitTime); dueTime.Before(history.slotTime) {
		history.slotTime = dueTime
	}
	targetDelay := p.limits.getTargetDelay()
	p.limits.blockDelay.AddSample(saturation.BlockSample{
		Rate:         float64(count) / max(now.Sub(previousCommitTime), schedule.BlockInterval).Seconds(),
		Delay:        now.Sub(history.slotTime),
		TargetDelay:  targetDelay,
		WindowLength: len(parent.Validators())/3 + 1,
	})

	counterparty := p.options.CounterpartySchedule
	if headerCommitTime := findNewestCommitTime(parent, block); !headerCommitTime.IsZero() {
		p.limits.counterpartyDelay.AddSample(saturation.BlockSample{
			Rate:         float64(history.countSinceHeader) / max(now.Sub(history.headerTime), schedule.BlockInterval).Seconds(),
			Delay:        headerCommitTime.Sub(counterparty.GetSlotTime(counterparty.GetSlot(headerCommitTime))),
			TargetDelay:  targetDelay,
			WindowLength: len(parent.Client().Validators())/3 + 1,
		})
		history.countSinceHeader = 0
		history.headerTime = now
	}
}

func (l *limits) getTargetDelay() time.Duration {
	return min(max(time.Duration(getRateScale(l.maximumRate)*float64(targetDelayStep)), minTargetDelay), maxTargetDelay)
}

// getRateScale returns maximumRate as a multiple of its default, and at least 1.
func getRateScale(maximumRate float64) float64 {
	return max(1, maximumRate/float64(protocol.NewDefaultLimits().MaxTransactionsPerSecond))
}

// computeFillRate returns the rate at which the pool fills the next block by its slot, because what does not
// fit would wait a whole further interval. While a block is being decided it returns 0, and the lowest rate
// once that block is late. It requires p.mutex.
func (p *Pool) computeFillRate() float64 {
	if p.limits.blocks.commitTime.IsZero() {
		return 0
	}
	untilSlot := p.options.Schedule.GetNextSlotTime(p.limits.blocks.commitTime).Sub(p.options.Now())
	minRate := minFillRateFraction * p.limits.maximumRate
	if -untilSlot > p.limits.getTargetDelay() {
		return minRate
	}
	if untilSlot <= 0 {
		return 0
	}
	freeWeight := targetBlockFill*float64(p.reservations.limits.MaxTransactions) - float64(p.weight)
	return max(freeWeight/untilSlot.Seconds(), minRate)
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
