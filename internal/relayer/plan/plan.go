// Package plan derives the missing relay messages from listings of both ledgers' state. It is pure:
// it has no clock, network or memory of earlier plans.
//
// Listings are not proven. A false one yields tasks that cannot be downloaded, or omits tasks until
// the next listing, and has no other effect.
package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// EndOfListing is the End of a listing that is not truncated.
var EndOfListing = protocol.BatchID{StreamID: math.MaxUint64, BatchIndex: math.MaxUint64}

// Listing holds every entry from Start up to but excluding End, in the order of CompareIDs.
type Listing[T any] struct {
	Start, End protocol.BatchID
	Entries    []T
}

// BatchListing is a source's account of its batches in flight.
type BatchListing struct {
	Listing[Batch]
	// SharedStreams has every shared stream of the source by ID, also those without a listed batch.
	SharedStreams map[uint64]protocol.SendState
}

// findIndex returns the index of the first listed batch at or after id.
func (l *BatchListing) findIndex(id protocol.BatchID) int {
	index, _ := slices.BinarySearchFunc(l.Entries, id, func(batch Batch, id protocol.BatchID) int {
		return CompareIDs(batch.BatchID, id)
	})
	return index
}

// SkipDeleted returns the first position from id on that is not known to be a deleted batch of id's
// stream. In version 2, one declined packet can delay the pruning of a shared stream by protocol.MaxTimeout, and
// the receipts that accumulate meanwhile need no message.
func (l *BatchListing) SkipDeleted(id protocol.BatchID) protocol.BatchID {
	stream := l.SharedStreams[id.StreamID]
	if id.BatchIndex >= stream.NextBatchIndex || CompareIDs(id, l.Start) < 0 || CompareIDs(id, l.End) >= 0 {
		return id
	}
	candidates := []protocol.BatchID{{StreamID: id.StreamID, BatchIndex: stream.NextBatchIndex}, l.End}
	if index := l.findIndex(id); index < len(l.Entries) {
		candidates = append(candidates, l.Entries[index].BatchID)
	}
	return slices.MinFunc(candidates, CompareIDs)
}

// CompareIDs orders batch IDs by stream, then by batch index.
func CompareIDs(left, right protocol.BatchID) int {
	return cmp.Or(cmp.Compare(left.StreamID, right.StreamID), cmp.Compare(left.BatchIndex, right.BatchIndex))
}

// Receipt summarizes the receipt of a delivered batch.
type Receipt struct {
	protocol.BatchID
	protocol.Receipt
	// PrunedBelow is the watermark of the batch's stream.
	PrunedBelow uint64
	// acceptsReceivedBelow is false if the destination prunes only up to settled_below.
	acceptsReceivedBelow bool
}

// Route is the state of one direction. Both listings have the same Start.
type Route struct {
	// Batches are the source's unsettled batches.
	Batches BatchListing
	// Receipts are the destination's receipts at DestinationHeight.
	Receipts          Listing[Receipt]
	DestinationHeight uint64
}

// End returns the first batch ID that one of the listings does not cover.
func (r *Route) End() protocol.BatchID {
	return slices.MinFunc([]protocol.BatchID{r.Batches.End, r.Receipts.End}, CompareIDs)
}

// VisitBatches yields each batch that both listings cover, with its receipt or nil.
func (r *Route) VisitBatches(yield func(batch *Batch, receipt *Receipt) bool) {
	compareReceipt := func(receipt Receipt, id protocol.BatchID) int { return CompareIDs(receipt.BatchID, id) }
	for batchIndex := range r.Batches.findIndex(r.End()) {
		batch := &r.Batches.Entries[batchIndex]
		var receipt *Receipt
		if receiptIndex, found := slices.BinarySearchFunc(r.Receipts.Entries, batch.BatchID, compareReceipt); found {
			receipt = &r.Receipts.Entries[receiptIndex]
		}
		if !yield(batch, receipt) {
			return
		}
	}
}

// ListConflictingReceipts returns the receipts of shared streams that answer a batch which the source
// never sent. The result is meaningful only if Batches is at least as new as every delivered proof.
func (r *Route) ListConflictingReceipts() (conflicts []Receipt) {
	for _, receipt := range r.Receipts.Entries {
		if r.Batches.Contradicts(&receipt) {
			conflicts = append(conflicts, receipt)
		}
	}
	return conflicts
}

// Contradicts reports whether the listing shows that the source never sent the batch of receipt.
func (l *BatchListing) Contradicts(receipt *Receipt) bool {
	if !protocol.IsSharedStream(receipt.StreamID) {
		return false
	}
	if index := l.findIndex(receipt.BatchID); index < len(l.Entries) && l.Entries[index].BatchID == receipt.BatchID {
		return l.Entries[index].commitment != receipt.Commitment
	}
	return receipt.BatchIndex >= l.SharedStreams[receipt.StreamID].NextBatchIndex
}
