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
//
// A delay limits the admitted rate only as far as that rate caused it. The time that a block spends on a backlog is
// attributed to the backlog's packets, and the first header after an outage of the counterparty is no sample at all
// (journal/halt-read-as-overload.md).

// The acceptable delay is defaultTargetDelay at the default max_transactions_per_second. It grows with that
// parameter, by which governance asks for larger blocks. Deliveries cause much of the delay, so a lower target
// refuses rates that the ledger sustains.
const (
	defaultTargetDelay = time.Second
	maxTargetDelay     = 2 * time.Second
)

// backlogIntervalCount is the number of the counterparty's intervals whose transfers can be unsettled without a backlog.
const backlogIntervalCount = 2

// blockSummary is what the delay limits need of a finalized block.
type blockSummary struct {
	transactionCount int
	// backlogCount is the number of refunds, and of delivered packets that were not recent.
	backlogCount      int
	acknowledgedCount int
	// unsettledCount is the number of outgoing packets before the block.
	unsettledCount int
	// header is zero if the block does not advance the light client.
	header headerSummary
}

// headerSummary describes a block of the counterparty.
type headerSummary struct {
	height     uint64
	commitTime time.Time
}

// blockHistory is what the next shedding.BlockSample needs of the earlier blocks.
type blockHistory struct {
	// commitTime is that of the latest block, on the ledger's clock.
	commitTime time.Time
	// header is the counterparty's latest, and headerTime the commit of the block that had it.
	header     headerSummary
	headerTime time.Time
	// countSinceHeader counts the transactions after that block, and acknowledgedCount the packets from that block on.
	countSinceHeader  int
	acknowledgedCount int
	// sampledDuration is the sum of the intervals of the counterparty's blocks since its previous header. It is 0 if
	// header was no sample.
	sampledDuration time.Duration
	// pendingSample is that of header, until it is added at sampleTime. It may be nil.
	pendingSample *shedding.BlockSample
	sampleTime    time.Time
	// followsStall means that the counterparty stalled between its previous header and header.
	followsStall bool
}

func summarizeBlock(parent *ledger.State, block *ledger.Block, counts ledger.Counts) blockSummary {
	summary := blockSummary{
		backlogCount:      counts.RefundedPackets,
		acknowledgedCount: counts.AcknowledgedPackets,
		unsettledCount:    parent.Channels().LiveCounts().Packets,
	}
	for _, bundle := range block.Bundles {
		summary.transactionCount += len(bundle.Transactions)
	}
	latestHeight := parent.Client().LatestHeight()
	for _, relay := range block.Relays {
		if relay.Message.Kind == protocol.RelayHeader && relay.Message.Height > latestHeight {
			latestHeight = relay.Message.Height
			summary.header = headerSummary{height: latestHeight, commitTime: relay.Header().CommitTime()}
		}
	}
	for _, relay := range block.Relays {
		if batch := &relay.Message.Batch; relay.Message.Kind == protocol.RelayReceiveBatch && !parent.Parameters().IsRecent(batch.SourceHeight, latestHeight) {
			summary.backlogCount += batch.PacketCount
		}
	}
	return summary
}

// sampleBlock updates the delay limits with a block that has just been committed. It requires p.mutex.
func (p *Pool) sampleBlock(parent *ledger.State, block blockSummary) {
	history := &p.limits.blocks
	schedule := p.options.Schedule
	now := p.options.Now()
	previousCommitTime := history.commitTime
	history.commitTime = now
	history.countSinceHeader += block.transactionCount
	if previousCommitTime.IsZero() || !p.options.Tip.IsReady() {
		return // A replayed or downloaded block says nothing about the load.
	}
	// A block that took more than an interval was due at an earlier slot than the current one.
	slotTime := schedule.GetSlotTime(min(schedule.GetSlot(now), schedule.GetSlot(previousCommitTime)+1))
	elapsedSeconds := max(now.Sub(previousCommitTime), schedule.BlockInterval).Seconds()
	p.limits.blockDelay.AddSample(shedding.BlockSample{
		Rate:         float64(block.transactionCount) / elapsedSeconds,
		Delay:        now.Sub(slotTime),
		TargetDelay:  p.limits.getTargetDelay(),
		WindowLength: len(parent.Validators())/3 + 1,
	})
	p.limits.blockDelay.RecordProcessedRate(float64(block.transactionCount+block.backlogCount) / elapsedSeconds)

	if block.header.height > 0 {
		p.limits.updateCounterpartyDelay()
		p.sampleCounterparty(parent, block, now)
	}
	history.acknowledgedCount += block.acknowledgedCount
	if !now.Before(history.sampleTime) {
		p.limits.updateCounterpartyDelay()
	}
}

// updateCounterpartyDelay adds the pending sample, and corrects the latest one by the acknowledgements so far. Those
// show how much the counterparty's blocks have delivered.
func (l *limits) updateCounterpartyDelay() {
	history := &l.blocks
	if history.pendingSample != nil {
		l.counterpartyDelay.AddSample(*history.pendingSample)
		history.pendingSample = nil
	}
	if history.sampledDuration > 0 {
		l.counterpartyDelay.RecordProcessedRate(float64(history.acknowledgedCount) / history.sampledDuration.Seconds())
	}
}

// sampleCounterparty prepares the sample of the new header in block. It requires p.mutex.
func (p *Pool) sampleCounterparty(parent *ledger.State, block blockSummary, now time.Time) {
	history := &p.limits.blocks
	header := block.header
	schedule := p.options.Schedule
	counterparty := p.options.CounterpartySchedule
	slotTime := counterparty.GetSlotTime(counterparty.GetSlot(header.commitTime))
	previousSlotTime := counterparty.GetSlotTime(counterparty.GetSlot(history.header.commitTime))
	// A recovery of the light client can lower its height.
	blocksDuration := time.Duration(header.height-min(history.header.height, header.height-1)) * counterparty.BlockInterval
	followsStall := history.header.height > 0 &&
		slotTime.Sub(previousSlotTime)-blocksDuration >= max(counterparty.BlockInterval, schedule.BlockInterval)
	// An outage ends at any point of a slot, whatever the load is. Two stalls in a row count as an overload.
	history.sampledDuration = 0
	history.sampleTime = now
	if !followsStall || history.followsStall {
		history.sampledDuration = blocksDuration
		history.pendingSample = &shedding.BlockSample{
			Rate:         float64(history.countSinceHeader) / max(now.Sub(history.headerTime), schedule.BlockInterval).Seconds(),
			Delay:        header.commitTime.Sub(slotTime),
			TargetDelay:  p.limits.getTargetDelay(),
			WindowLength: len(parent.Client().Validators())/3 + 1,
		}
		// The acknowledgements of a backlog arrive over several blocks, and the sample waits for them.
		hasBacklog := float64(block.unsettledCount) > backlogIntervalCount*history.pendingSample.Rate*counterparty.BlockInterval.Seconds()
		if hasBacklog && schedule.BlockInterval < counterparty.BlockInterval {
			history.sampleTime = now.Add(counterparty.BlockInterval / 2)
		}
	}
	history.header = header
	history.headerTime = now
	history.countSinceHeader = 0
	history.acknowledgedCount = 0
	history.followsStall = followsStall
}

func (l *limits) getTargetDelay() time.Duration {
	return min(time.Duration(getRateScale(l.maximumRate)*float64(defaultTargetDelay)), maxTargetDelay)
}

// getRateScale returns maximumRate as a multiple of its default, and at least 1.
func getRateScale(maximumRate float64) float64 {
	return max(1, maximumRate/float64(protocol.NewDefaultLimits().MaxTransactionsPerSecond))
}
