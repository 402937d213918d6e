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

// CompareIDs orders batch IDs by channel, then by batch index.
func CompareIDs(left, right protocol.BatchID) int {
	return cmp.Or(cmp.Compare(left.StreamID, right.StreamID), cmp.Compare(left.BatchIndex, right.BatchIndex))
}

// Receipt summarizes the receipt of a delivered batch.
type Receipt struct {
	protocol.BatchID
	CreditedCount int
	// PrunedBelow is the watermark of the batch's channel.
	PrunedBelow uint64
}

// Task is one relay message that would change a ledger's state.
type Task struct {
	Key protocol.RelayKey
	// Progress is the claim for an offer: the batch's settled packets after a settlement, or the
	// new pruned_below.
	Progress uint64
	// Batch is set for deliveries and settlements.
	Batch *Batch
	// Deadline, for a delivery, is the destination height at which it would credit fewer packets.
	Deadline uint64
}

// Route is the state of one direction. Both listings have the same Start.
type Route struct {
	// Batches are the source's unsettled batches.
	Batches Listing[Batch]
	// Receipts are the destination's receipts at DestinationHeight.
	Receipts          Listing[Receipt]
	DestinationHeight uint64
}

// End returns the first batch ID that one of the listings does not cover.
func (r *Route) End() protocol.BatchID {
	return slices.MinFunc([]protocol.BatchID{r.Batches.End, r.Receipts.End}, CompareIDs)
}

// findBatchIndex returns the index of the first listed batch at or after id.
func (r *Route) findBatchIndex(id protocol.BatchID) int {
	index, _ := slices.BinarySearchFunc(r.Batches.Entries, id, func(batch Batch, id protocol.BatchID) int { return CompareIDs(batch.BatchID, id) })
	return index
}

// VisitBatches yields each batch that both listings cover, with its receipt or nil.
func (r *Route) VisitBatches(yield func(batch *Batch, receipt *Receipt) bool) {
	compareReceipt := func(receipt Receipt, id protocol.BatchID) int { return CompareIDs(receipt.BatchID, id) }
	for batchIndex := range r.findBatchIndex(r.End()) {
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

// NewBatchTask returns the task of the given kind for batch.
func NewBatchTask(kind protocol.RelayKind, batch *Batch, settledCount int) Task {
	return Task{Key: protocol.RelayKey{Kind: kind, StreamID: batch.StreamID, Index: batch.BatchIndex}, Progress: uint64(settledCount), Batch: batch}
}

// ListDeliveries returns the batches of which the destination's next block can credit a packet,
// earliest deadline first, but each ordered channel in index order.
func (r *Route) ListDeliveries() (tasks []Task) {
	height := r.DestinationHeight + 1
	// previous is the preceding batch if all its packets are credited or are about to be.
	var previous *Batch
	for batch, receipt := range r.VisitBatches {
		expiredCount := batch.CountExpired(height)
		isInOrder := !batch.Ordered || batch.IsOldest || (previous != nil && previous.StreamID == batch.StreamID)
		if receipt == nil && isInOrder && expiredCount < batch.PacketCount {
			task := NewBatchTask(protocol.RelayReceiveBatch, batch, 0)
			task.Deadline = batch.findNextExpiry(height)
			tasks = append(tasks, task)
		}
		previous = nil
		if (receipt != nil && receipt.CreditedCount == batch.PacketCount) || (receipt == nil && isInOrder && expiredCount == 0) {
			previous = batch
		}
	}
	propagateDeadlines(tasks)
	slices.SortStableFunc(tasks, func(left, right Task) int { return cmp.Compare(left.Deadline, right.Deadline) })
	return tasks
}

// AddRecentDeliveries prepends to deliveries those of recent that it lacks. No listing of receipts
// covers them, so some may be delivered already, which costs only an offer.
func AddRecentDeliveries(deliveries []Task, recent Listing[Batch], destinationHeight uint64) []Task {
	if len(recent.Entries) == 0 {
		return deliveries
	}
	isPlanned := make(map[protocol.RelayKey]bool, len(deliveries))
	for _, task := range deliveries {
		isPlanned[task.Key] = true
	}
	route := Route{Batches: recent, Receipts: Listing[Receipt]{End: EndOfListing}, DestinationHeight: destinationHeight}
	return append(slices.DeleteFunc(route.ListDeliveries(), func(task Task) bool { return isPlanned[task.Key] }), deliveries...)
}

// propagateDeadlines makes each ordered delivery as urgent as the later ones that depend on it.
func propagateDeadlines(tasks []Task) {
	for index := len(tasks) - 1; index > 0; index-- {
		if predecessor := &tasks[index-1]; predecessor.Batch.Ordered && predecessor.Key.StreamID == tasks[index].Key.StreamID {
			predecessor.Deadline = min(predecessor.Deadline, tasks[index].Deadline)
		}
	}
}

// ListSettlements returns the acknowledgements and timeouts that settle at least one more packet.
func (r *Route) ListSettlements() (tasks []Task) {
	for batch, receipt := range r.VisitBatches {
		if receipt != nil {
			// A packet that a receipt omits had expired, so an acknowledgement settles the whole batch.
			tasks = append(tasks, NewBatchTask(protocol.RelayAcknowledgeBatch, batch, batch.PacketCount))
		} else if expiredCount := batch.CountExpired(r.DestinationHeight); expiredCount > batch.SettledCount {
			tasks = append(tasks, NewBatchTask(protocol.RelayTimeoutBatch, batch, expiredCount))
		}
	}
	return tasks
}

// ListPrunings returns one task for each channel that has a receipt below its oldest unsettled batch.
func (r *Route) ListPrunings() (tasks []Task) {
	for _, receipt := range r.Receipts.Entries {
		if CompareIDs(receipt.BatchID, r.Batches.End) >= 0 {
			break
		}
		oldestIndex := r.findBatchIndex(protocol.BatchID{StreamID: receipt.StreamID})
		if oldestIndex < len(r.Batches.Entries) && CompareIDs(r.Batches.Entries[oldestIndex].BatchID, receipt.BatchID) <= 0 {
			continue
		}
		if receipt.StreamID == r.Batches.Start.StreamID && r.Batches.Start.BatchIndex > receipt.PrunedBelow {
			continue // The channel's oldest batch may precede the listing.
		}
		if key := (protocol.RelayKey{Kind: protocol.RelayPruneReceipts, StreamID: receipt.StreamID}); len(tasks) == 0 || tasks[len(tasks)-1].Key != key {
			tasks = append(tasks, Task{Key: key})
		}
		tasks[len(tasks)-1].Progress = receipt.BatchIndex + 1
	}
	return tasks
}
