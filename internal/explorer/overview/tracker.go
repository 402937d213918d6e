// Package overview sums the blocks of a gateway's index into the start page's charts and tables.
//
// The index gains blocks in any order, so every total is a commutative sum, and whatever relates two blocks
// (rate, latency, header lag, backing) is computed when a Report is built. The totals are saved together with
// the heights that they cover, so after a crash each block is still counted exactly once.
package overview

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// ChartWindow is the period that the charts show.
	ChartWindow = 10 * time.Minute
	maxSamples  = 2048
	// LatestPaymentCount is the number of payments that the start page lists.
	LatestPaymentCount = 8
	// maxBlocksPerPass bounds how long old blocks can delay the counting of a new one.
	maxBlocksPerPass = 64
)

// BlockSource is the part of a gateway's index that a Tracker reads.
type BlockSource interface {
	GetRanges() eventlog.Ranges
	ListEvents(height uint64) ([]eventlog.EventInfo, error)
	ReadEvents(height uint64, kinds ...protocol.EventKind) (*lightclient.Header, []protocol.Event, error)
	ReadSentBatch(height uint64, id protocol.BatchID) (*protocol.BatchSent, error)
}

// Tracker sums the blocks of one ledger. Only one goroutine may call CountBlocks; the other methods are safe
// for concurrent use.
type Tracker struct {
	source        BlockSource
	route         protocol.Route
	blockInterval time.Duration

	mutex sync.Mutex
	totals
	// backlogClaims has the last few claims, since the newest can be of a block that is not yet counted.
	backlogClaims []BacklogClaim
}

// BacklogClaim is a validator's unproven count of the packets in unsettled batches at Height.
type BacklogClaim struct {
	Height      uint64
	PacketCount int
}

// totals is the stored state of a Tracker.
type totals struct {
	Counted eventlog.Ranges
	// Samples has the newest counted blocks, by ascending height. Summary belongs to the last one.
	Samples []blockSample
	Summary storedSummary
	// PaymentHeights has the newest heights with a transfer or a send, in ascending order.
	PaymentHeights []uint64
	Proposals      map[protocol.Address]Proposals
	Relayers       earnings
	// Unsettled maps a batch to its transfers less its settled ones. It has no zero entry, and a negative one
	// while a settlement is counted but its source block is not.
	Unsettled map[Batch]int
}

// Batch locates a batch that the ledger sent.
type Batch struct {
	Height uint64
	ID     protocol.BatchID
}

type blockSample struct {
	Height       uint64
	Time         time.Time
	ClientHeight uint64
	SavedCount   int
	SettledCount int
	// CreditCounts maps a source height to how many of its packets this block credited.
	CreditCounts map[uint64]int
}

func newTotals() totals {
	return totals{Proposals: map[protocol.Address]Proposals{}, Relayers: earnings{}, Unsettled: map[Batch]int{}}
}

// NewTracker returns a tracker of the ledger route.SourceID that has counted no block.
func NewTracker(source BlockSource, route protocol.Route, blockInterval time.Duration) *Tracker {
	return &Tracker{source: source, route: route, blockInterval: blockInterval, totals: newTotals()}
}

// CountBlocks counts some of the source's new blocks, newest first, and reports whether more are ready. It
// defers a block that settles a batch of pendingHeights, which the source still expects to get.
func (t *Tracker) CountBlocks(pendingHeights eventlog.Ranges) (hasMore bool, err error) {
	uncounted := t.source.GetRanges()
	for _, heights := range t.Counted {
		uncounted = uncounted.Subtract(heights)
	}
	blockCount := 0
	for _, heights := range slices.Backward(uncounted) {
		for height := heights.Last; height >= heights.First; height-- {
			block, err := t.sumBlock(height, pendingHeights)
			if errors.Is(err, eventlog.ErrPruned) {
				continue
			}
			if err != nil {
				return false, fmt.Errorf("count block %d of ledger %s: %w", height, t.route.SourceID, err)
			}
			t.addBlock(block)
			if blockCount++; blockCount == maxBlocksPerPass {
				return true, nil
			}
		}
	}
	return false, nil
}

func (t *Tracker) addBlock(block *blockTotals) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Counted = t.Counted.Union(eventlog.HeightRange{First: block.Height, Last: block.Height})
	if block.Height > t.getLatest().Height {
		t.Summary = storedSummary(block.summary)
	}
	sampleIndex, _ := t.searchSamples(block.Height)
	t.Samples = keepLast(slices.Insert(t.Samples, sampleIndex, block.blockSample), maxSamples)
	if block.hasPayments {
		heightIndex, _ := slices.BinarySearch(t.PaymentHeights, block.Height)
		t.PaymentHeights = keepLast(slices.Insert(t.PaymentHeights, heightIndex, block.Height), LatestPaymentCount)
	}
	proposals := t.Proposals[block.summary.Proposer]
	t.Proposals[block.summary.Proposer] = Proposals{Count: proposals.Count + 1, LastHeight: max(proposals.LastHeight, block.Height)}
	t.Relayers.addEarnings(block.relayers)
	for batch, change := range block.unsettledChanges {
		if t.Unsettled[batch] += change; t.Unsettled[batch] == 0 {
			delete(t.Unsettled, batch)
		}
	}
}

func keepLast[E any](elements []E, count int) []E { return elements[max(0, len(elements)-count):] }

// ListPaymentHeights returns the newest heights that have a transfer or a send, in ascending order.
func (t *Tracker) ListPaymentHeights() []uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.PaymentHeights)
}

// ListUnsettledBatches returns the batches that are known to have an unsettled transfer, newest first.
func (t *Tracker) ListUnsettledBatches() []Batch {
	t.mutex.Lock()
	unsettled := t.selectUnsettled()
	t.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(unsettled), func(left, right Batch) int {
		return cmp.Or(cmp.Compare(right.Height, left.Height), cmp.Compare(right.ID.BatchIndex, left.ID.BatchIndex),
			cmp.Compare(right.ID.StreamID, left.ID.StreamID))
	})
}

// selectUnsettled omits the batches below a gap, since a block of the gap may have settled them.
func (t *totals) selectUnsettled() map[Batch]int {
	firstHeight := t.getLatestRange().First
	selected := maps.Clone(t.Unsettled)
	maps.DeleteFunc(selected, func(batch Batch, _ int) bool { return batch.Height < firstHeight })
	return selected
}

func (t *totals) countUnsettled() (transferCount int) {
	for _, count := range t.selectUnsettled() {
		transferCount += count
	}
	return transferCount
}

// AddBacklogClaim anchors the backlog of a history with a gap. Events prove every change of the backlog, but
// then not its initial value.
func (t *Tracker) AddBacklogClaim(claim BacklogClaim) {
	const maxClaims = 4
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.backlogClaims = keepLast(append(t.backlogClaims, claim), maxClaims)
}

// getLatest returns the zero sample before the first block.
func (t *totals) getLatest() blockSample {
	if len(t.Samples) == 0 {
		return blockSample{}
	}
	return t.Samples[len(t.Samples)-1]
}

func (t *totals) getLatestRange() eventlog.HeightRange {
	heights, _ := t.Counted.FindRange(t.getLatest().Height)
	return heights
}

func (t *totals) searchSamples(height uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(t.Samples, height, func(sample blockSample, height uint64) int {
		return cmp.Compare(sample.Height, height)
	})
}
