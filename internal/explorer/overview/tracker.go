// Package overview turns the verified blocks of a ledger pair into the explorer's charts and tables.
//
// The two ledgers' blocks may be interleaved in any order: whatever relates them (latency, header
// lag, backing) is computed when a Report is built. Memory is bounded by maxSamples blocks,
// maxRelayers fee receivers and one validator set per ledger.
//
// A ledger is named by its index in the network file. All methods are safe for concurrent use.
package overview

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// ChartWindow is the period that the charts show.
	ChartWindow = 10 * time.Minute
	maxSamples  = 2048
)

// PacketSource supplies the fees of settled packets, which a settlement event does not carry.
type PacketSource interface {
	// GetPackets returns the body of a batch that the ledger sent, or nil if it is unknown.
	GetPackets(ledgerIndex int, id protocol.BatchID) []byte
}

// Tracker accumulates the blocks of both ledgers.
type Tracker struct {
	packetSource PacketSource

	mutex   sync.Mutex
	ledgers [2]*ledgerHistory
}

// ledgerHistory summarizes the consecutive blocks of one ledger from firstHeight on.
type ledgerHistory struct {
	route         protocol.Route
	blockInterval time.Duration
	firstHeight   uint64
	// samples has the newest blocks. summary and validators belong to the last one.
	samples    []blockSample
	summary    protocol.BlockSummary
	validators protocol.ValidatorSet
	proposals  map[protocol.Address]Proposals
	earnings   *earnings
	// initialBacklog is the number of unsettled packets before firstHeight, or nil if unknown.
	initialBacklog *int64
}

type blockSample struct {
	height       uint64
	time         time.Time
	clientHeight uint64
	savedCount   int
	// backlogChange is the packets saved less those settled, from firstHeight through this block.
	backlogChange int64
	// creditCounts maps a source height to how many of its packets this block credited.
	creditCounts map[uint64]int
}

// NewTracker returns a tracker of network that has no blocks.
func NewTracker(network *client.Network, packetSource PacketSource) *Tracker {
	tracker := &Tracker{packetSource: packetSource}
	for index, config := range network.Ledgers {
		route := protocol.Route{SourceID: config.ID, DestinationID: network.Ledgers[1-index].ID}
		tracker.ledgers[index] = newLedgerHistory(route, config.BlockInterval.Duration, 1)
	}
	return tracker
}

func newLedgerHistory(route protocol.Route, blockInterval time.Duration, firstHeight uint64) *ledgerHistory {
	history := &ledgerHistory{
		route: route, blockInterval: blockInterval, firstHeight: firstHeight,
		proposals: make(map[protocol.Address]Proposals), earnings: newEarnings(),
	}
	if firstHeight == 1 {
		history.initialBacklog = new(int64)
	}
	return history
}

// AddBlock adds a verified block that validators signed. One that does not follow the ledger's
// previous block restarts that ledger's history.
func (t *Tracker) AddBlock(ledgerIndex int, block *client.Block, validators protocol.ValidatorSet) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.ledgers[ledgerIndex]
	if block.Height() != history.getLatest().height+1 {
		history = newLedgerHistory(history.route, history.blockInterval, block.Height())
		t.ledgers[ledgerIndex] = history
	}
	sample := blockSample{
		height: block.Height(), time: block.Header.CommitTime().UTC(),
		backlogChange: history.getLatest().backlogChange, creditCounts: make(map[uint64]int),
	}
	for _, event := range block.Events {
		if err := t.applyEvent(ledgerIndex, &sample, event); err != nil {
			return fmt.Errorf("%s event of height %d: %w", event.Kind(), block.Height(), err)
		}
	}
	history.samples = append(history.samples[max(0, len(history.samples)+1-maxSamples):], sample)
	history.recordProposal(block.Height(), validators)
	return nil
}

func (t *Tracker) applyEvent(ledgerIndex int, sample *blockSample, event protocol.Event) error {
	history := t.ledgers[ledgerIndex]
	switch event := event.(type) {
	case *protocol.BatchSent:
		sample.savedCount += event.Batch.PacketCount
		sample.backlogChange += int64(event.Batch.PacketCount)
	case *protocol.BatchReceived:
		sample.creditCounts[event.Batch.SourceHeight] += event.Credited.Count()
		return history.earnings.addDelivery(event, history.route.Reverse())
	case *protocol.BatchSettled:
		sample.backlogChange -= int64(event.Acknowledged.Count() + event.Refunded.Count())
		return history.earnings.addSettlement(event, t.packetSource.GetPackets(ledgerIndex, event.Batch.BatchID))
	case *protocol.BlockSummary:
		history.summary, sample.clientHeight = *event, event.ClientHeight
	}
	return nil
}

// BoundBacklog states that the ledger had at most packetCount unsettled packets at height. A history
// that starts after genesis charts its backlog from the tightest such bound, and not at all without
// one. A height that is not among the newest added blocks is ignored.
func (t *Tracker) BoundBacklog(ledgerIndex int, height uint64, packetCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	history := t.ledgers[ledgerIndex]
	sample, ok := history.findSample(height)
	if bound := packetCount - sample.backlogChange; ok && (history.initialBacklog == nil || bound < *history.initialBacklog) {
		history.initialBacklog = &bound
	}
}

// getLatest returns the zero sample before the first block.
func (h *ledgerHistory) getLatest() blockSample {
	if len(h.samples) == 0 {
		return blockSample{}
	}
	return h.samples[len(h.samples)-1]
}

func (h *ledgerHistory) findSample(height uint64) (blockSample, bool) {
	if len(h.samples) == 0 || height < h.samples[0].height || height > h.getLatest().height {
		return blockSample{}, false
	}
	return h.samples[height-h.samples[0].height], true
}

func (h *ledgerHistory) recordProposal(height uint64, validators protocol.ValidatorSet) {
	h.validators = validators
	h.proposals[h.summary.Proposer] = Proposals{Count: h.proposals[h.summary.Proposer].Count + 1, LastHeight: height}
	members := make(map[protocol.Address]bool, len(validators))
	for _, validator := range validators {
		members[validator.PublicKey.Address()] = true
	}
	maps.DeleteFunc(h.proposals, func(address protocol.Address, _ Proposals) bool { return !members[address] })
}
