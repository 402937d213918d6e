package index

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// pin keeps a block stored after it has left the coverage, because a settlement of one of its batches is retained or
// still to come. The rows and proofs of that settlement need the block.
type pin struct {
	batchID protocol.BatchID
	// settled marks the close markers, and the packets that a pruned block settled. It may be empty.
	settled protocol.Bitmap
}

// pinSet is keyed by the position of a BatchSent.
type pinSet map[eventlog.EventPosition]pin

// updatePins stores and returns the batches that were sent but not fully settled below firstHeight.
func (x *Index) updatePins(ctx context.Context, firstHeight uint64) (pinSet, error) {
	pins := make(pinSet)
	batch := x.disk.NewBatch()
	batch.DeleteRange(tablePin.EncodeKey(), tablePin.EncodeUpperBound())
	addIfUnsettled := func(position eventlog.EventPosition, candidate pin) error {
		isSettled, err := x.markSettled(&candidate, position.Height, firstHeight)
		if id := candidate.batchID; !isSettled {
			pins[position] = candidate
			batch.Set(tablePin.EncodeKey(position.Height, uint64(position.EventIndex), id.StreamID, id.BatchIndex), candidate.settled)
		}
		return err
	}
	prefix := tablePin.EncodeKey()
	err := x.disk.Scan(prefix, tablePin.EncodeKey(firstHeight), func(key, value []byte) (bool, error) {
		var height, eventIndex uint64
		stored := pin{settled: slices.Clone(value)}
		err := disk.DecodeIntegers(key[len(prefix):], &height, &eventIndex, &stored.batchID.StreamID, &stored.batchID.BatchIndex)
		if err != nil {
			return false, err
		}
		return true, addIfUnsettled(eventlog.EventPosition{Height: height, EventIndex: int(eventIndex)}, stored)
	})
	for _, heights := range x.GetRanges().Subtract(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64}) {
		for height := heights.First; height <= heights.Last && err == nil; height++ {
			var events []eventlog.EventInfo
			events, err = x.ListEvents(height)
			for eventIndex, event := range events {
				if event.Kind == protocol.EventBatchSent && err == nil {
					err = addIfUnsettled(eventlog.EventPosition{Height: height, EventIndex: eventIndex}, pin{batchID: event.BatchID})
				}
			}
			err = cmp.Or(err, ctx.Err())
		}
	}
	if err != nil {
		return nil, err
	}
	return pins, x.disk.CommitUnsynced(batch)
}

// markSettled adds the settlements below firstHeight to candidate.settled, and reports whether no packet remains.
func (x *Index) markSettled(candidate *pin, sourceHeight, firstHeight uint64) (bool, error) {
	positions, _, err := x.FindBatchEvents(protocol.EventBatchSettled, candidate.batchID)
	for _, position := range positions {
		if position.Height >= firstHeight {
			break
		}
		event, err := readTypedEvent[*protocol.BatchSettled](x, position)
		if err != nil {
			return false, err
		}
		if event.Batch.SourceHeight != sourceHeight {
			continue
		}
		transactionIDs, err := x.listBatchTransactions(&event.Batch)
		if err != nil {
			return false, err
		}
		settled := protocol.NewBitmap(len(transactionIDs))
		for index, id := range transactionIDs {
			if id.IsZero() || candidate.settled.IsSet(index) || event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index) {
				settled.Set(index)
			}
		}
		if candidate.settled = settled; settled.Count() == len(transactionIDs) {
			return true, nil
		}
	}
	return false, err
}

// listHeights returns the pinned heights in ascending order.
func (s pinSet) listHeights() (heights []uint64) {
	for position := range s {
		heights = append(heights, position.Height)
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// hasTransfer reports whether location is that of a transfer which pins its block.
func (s pinSet) hasTransfer(location transactionLocation) bool {
	pinned, isPinned := s[eventlog.EventPosition{Height: location.height, EventIndex: location.payment.eventIndex}]
	return isPinned && !pinned.settled.IsSet(location.payment.entryIndex)
}
