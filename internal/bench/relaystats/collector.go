// Package relaystats computes the relay figures of a report from finalized blocks: relay bytes,
// redundant messages, header delay and fees. It uses no counter that a validator keeps about itself.
package relaystats

import (
	"context"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/follower"
	"github.com/proofrelay/proofrelay/internal/bench/histogram"
	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

// Collector accumulates the figures of both ledgers. It is safe for concurrent use.
type Collector struct {
	mutex   sync.Mutex
	ledgers [2]ledgerState
	// incomes sums the delivery and settlement shares by fee receiver.
	incomes        map[protocol.Address]float64
	maxHeaderDelay int
}

type ledgerState struct {
	ledger              *client.Ledger
	history             blockHistory
	sentPackets         uint64
	relayShares         relayShares
	failedRounds        uint64
	closedChannelIDs    map[uint64]bool
	deletedChannelCount int
	// receiptHeights holds this ledger's height of each receipt that is not acknowledged yet.
	receiptHeights               map[protocol.BatchID]uint64
	slotToCommit, commitToClient histogram.Histogram
	// uninspected queues the blocks whose items are not downloaded yet.
	uninspected []blockEffects
	items       itemTotals
}

// NewCollector returns a collector for blocks from height 1 on.
func NewCollector(ledgers [2]*client.Ledger) *Collector {
	collector := &Collector{incomes: map[protocol.Address]float64{}}
	for index, ledger := range ledgers {
		collector.ledgers[index] = ledgerState{
			ledger: ledger, receiptHeights: map[protocol.BatchID]uint64{}, closedChannelIDs: map[uint64]bool{}, relayShares: relayShares{},
		}
	}
	return collector
}

// ConsumeBlock is a follower.Consumer.
func (c *Collector) ConsumeBlock(_ context.Context, block *follower.ObservedBlock) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	host := &c.ledgers[block.LedgerIndex]
	counterparty := &c.ledgers[1-block.LedgerIndex]
	slotTime := host.history.addBlock(host.ledger.Schedule(), block.CommitTime, block.Summary.ClientHeight)
	host.slotToCommit.Record(block.CommitTime.Sub(slotTime))
	host.commitToClient.Record(block.SeenAt.Sub(block.CommitTime))
	host.uninspected = append(host.uninspected, blockEffects{header: block.Header, counts: countEffects(block.Events)})
	host.failedRounds += block.Header.Commit.Round
	host.relayShares.addBatches(block.ListTransferFees())
	noteNeededHeader := func(height uint64) {
		c.maxHeaderDelay = max(c.maxHeaderDelay, host.history.countHeaderDelay(counterparty.history, height))
	}
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.TransactionsIncluded:
			for index := range event.Transactions {
				if event.Transactions[index].Kind == protocol.OperationTransfer {
					host.sentPackets++ // The packet count of a batch includes close markers.
				}
			}
		case *protocol.ChannelsChanged:
			for index := range event.Changes {
				if event.Changes[index].Kind == protocol.ChannelDeleted {
					host.deletedChannelCount++
				}
			}
		case *protocol.BatchReceived:
			host.receiptHeights[event.Batch.BatchID] = block.Height()
			c.incomes[event.FeeReceiver] += counterparty.relayShares.sumShares(event.Batch.BatchID, event.Credited)
			noteNeededHeader(event.Batch.SourceHeight)
		case *protocol.BatchSettled:
			c.incomes[event.FeeReceiver] += host.relayShares.settleBatch(event)
			noteNeededHeader(event.ProofHeight)
			noteNeededHeader(counterparty.receiptHeights[event.Batch.BatchID])
			delete(counterparty.receiptHeights, event.Batch.BatchID)
		}
	}
	for _, channelID := range block.ListChannelsClosedByRefund() {
		host.closedChannelIDs[channelID] = true
	}
	return nil
}

// CountSentPackets returns the number of transfers that each ledger has saved, from any client.
func (c *Collector) CountSentPackets() [2]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return [2]uint64{c.ledgers[0].sentPackets, c.ledgers[1].sentPackets}
}

// ResetBlockTimings discards the timings, failed rounds and header delays of the blocks so far, which precede the load.
func (c *Collector) ResetBlockTimings() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxHeaderDelay = 0
	for index := range c.ledgers {
		c.ledgers[index].failedRounds = 0
		c.ledgers[index].slotToCommit = nil
		c.ledgers[index].commitToClient = nil
	}
}

// GetFigures returns the figures so far. relayers names fee receivers.
func (c *Collector) GetFigures(relayers []*devnet.Process) *report.RelayFigures {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	figures := &report.RelayFigures{
		MaxHeaderDelayBlocks: c.maxHeaderDelay, RelayBytes: map[string]uint64{}, ClosedChannels: map[string]int{},
		SlotToCommit: map[string]*report.Quantiles{}, CommitToClient: map[string]*report.Quantiles{},
		DeletedChannels: map[string]int{}, FailedRounds: map[string]uint64{}, Fees: summarizeFees(c.incomes, relayers),
	}
	var relayBytes, sentPackets uint64
	for index := range c.ledgers {
		state := &c.ledgers[index]
		figures.RelayBytes[state.ledger.ID()] = state.items.relayBytes
		figures.ClosedChannels[state.ledger.ID()] = len(state.closedChannelIDs)
		figures.DeletedChannels[state.ledger.ID()] = state.deletedChannelCount
		figures.FailedRounds[state.ledger.ID()] = state.failedRounds
		figures.RedundantRelayMessages += state.items.redundantCount

		figures.SlotToCommit[state.ledger.ID()] = describeDurations(state.slotToCommit)
		figures.CommitToClient[state.ledger.ID()] = describeDurations(state.commitToClient)
		relayBytes += state.items.relayBytes
		sentPackets += state.sentPackets
	}
	figures.RelayBytesPerTransfer = report.Divide(float64(relayBytes), float64(sentPackets))
	return figures
}

func describeDurations(samples histogram.Histogram) *report.Quantiles {
	convert := func(duration time.Duration) float64 { return report.Round(duration.Seconds() * 1000) }
	return &report.Quantiles{
		Count: samples.Count(), Mean: convert(samples.GetMean()), P50: convert(samples.GetQuantile(0.5)), P99: convert(samples.GetQuantile(0.99)),
	}
}
