package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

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

// PaysFee reports whether a message of this kind can earn its relayer a fee.
func PaysFee(kind protocol.RelayKind) bool {
	return kind == protocol.RelayReceiveBatch || kind == protocol.RelayAcknowledgeBatch || kind == protocol.RelayTimeoutBatch
}

// NewBatchTask returns the task of the given kind for batch.
func NewBatchTask(kind protocol.RelayKind, batch *Batch, progress int) Task {
	key := protocol.RelayKey{Kind: kind, StreamID: batch.StreamID, Index: batch.BatchIndex}
	return Task{Key: key, Progress: uint64(progress), Batch: batch}
}

// ListDeliveries returns the batches for which the destination's next block would write a receipt,
// earliest deadline first, but each ordered stream in index order.
func (r *Route) ListDeliveries() (tasks []Task) {
	height := r.DestinationHeight + 1
	// previous is the preceding batch if its stream continues after it.
	var previous *Batch
	for batch, receipt := range r.VisitBatches {
		expiredCount := batch.CountExpired(height)
		isInOrder := !batch.Ordered || batch.IsOldest || (previous != nil && previous.StreamID == batch.StreamID)
		var isDeliverable, continuesStream bool
		switch {
		case protocol.IsOrderedSharedStream(batch.StreamID):
			// The stream advances only by receipts, so a batch with nothing to credit is carried unpaid.
			// The predecessor of a listing's first batch is unknown, and may be delivered.
			isDeliverable = receipt == nil && (isInOrder || batch == &r.Batches.Entries[0])
			continuesStream = receipt != nil || isInOrder
		case receipt != nil:
			continuesStream = receipt.Credited.Count() == batch.PacketCount
		default:
			isDeliverable = isInOrder && expiredCount < batch.PacketCount
			continuesStream = isInOrder && expiredCount == 0
		}
		if isDeliverable && !batch.IsDeclined {
			task := NewBatchTask(protocol.RelayReceiveBatch, batch, 0)
			task.Deadline = batch.findNextExpiry(height)
			tasks = append(tasks, task)
		}
		previous = nil
		if continuesStream {
			previous = batch
		}
	}
	propagateDeadlines(tasks)
	slices.SortStableFunc(tasks, func(left, right Task) int { return cmp.Compare(left.Deadline, right.Deadline) })
	return tasks
}

// AddRecentDeliveries prepends to deliveries those of recent that it lacks. No listing of receipts
// covers them, so some may be delivered already, which costs only an offer.
func AddRecentDeliveries(deliveries []Task, recent BatchListing, destinationHeight uint64) []Task {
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

// ListSettlements returns the acknowledgements and timeouts that settle at least one more packet, or
// prove a receipt that the source waits for.
func (r *Route) ListSettlements() (tasks []Task) {
	for batch, receipt := range r.VisitBatches {
		kind := protocol.RelayTimeoutBatch
		if receipt != nil {
			kind = protocol.RelayAcknowledgeBatch
		}
		if progress, hasEffect := batch.PlanSettlement(receipt, r.DestinationHeight); hasEffect {
			tasks = append(tasks, NewBatchTask(kind, batch, progress))
		}
	}
	return tasks
}

// ListPrunings returns one task for each stream whose watermark the destination needs.
func (r *Route) ListPrunings() (tasks []Task) {
	watermarks := make(map[uint64]uint64)
	for _, receipt := range r.Receipts.Entries {
		settledBelow := r.findSettledBelow(&receipt)
		receivedBelow := r.Batches.SharedStreams[receipt.StreamID].GetReceivedBelow(receipt.StreamID)
		if settledBelow > receipt.BatchIndex || (receipt.acceptsReceivedBelow && receivedBelow > max(settledBelow, receipt.PrunedBelow)) {
			watermarks[receipt.StreamID] = max(settledBelow, receivedBelow)
		}
	}
	for batch, receipt := range r.VisitBatches {
		// In an earlier epoch the source deletes undelivered batches, and only a pruning moves the
		// destination past them. An old header after a recovery can make such an epoch current again.
		mayHaveHole := protocol.IsOrderedSharedStream(batch.StreamID) && (!batch.needsReceipt || batch.StreamID != protocol.BuildStreamID(0, true))
		if mayHaveHole && batch.IsOldest && batch.BatchIndex > 0 && receipt == nil {
			watermarks[batch.StreamID] = batch.BatchIndex
		}
	}
	for _, streamID := range slices.Sorted(maps.Keys(watermarks)) {
		key := protocol.RelayKey{Kind: protocol.RelayPruneReceipts, StreamID: streamID}
		tasks = append(tasks, Task{Key: key, Progress: watermarks[streamID]})
	}
	return tasks
}

// findSettledBelow returns a lower bound of the source's settled_below in the stream of receipt.
func (r *Route) findSettledBelow(receipt *Receipt) uint64 {
	batches := &r.Batches
	if protocol.IsSharedStream(receipt.StreamID) {
		return batches.SharedStreams[receipt.StreamID].SettledBelow
	}
	// An idle version 1 stream is not listed, so its watermark follows from the absence of batches.
	oldestIndex := batches.findIndex(protocol.BatchID{StreamID: receipt.StreamID})
	hasEarlierBatch := oldestIndex < len(batches.Entries) && CompareIDs(batches.Entries[oldestIndex].BatchID, receipt.BatchID) <= 0
	mayPrecedeListing := receipt.StreamID == batches.Start.StreamID && batches.Start.BatchIndex > receipt.PrunedBelow
	if hasEarlierBatch || mayPrecedeListing || CompareIDs(receipt.BatchID, batches.End) >= 0 {
		return 0
	}
	return receipt.BatchIndex + 1
}
