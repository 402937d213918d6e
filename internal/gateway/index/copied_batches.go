package index

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// AddCopiedBatch stores a result of client.Ledger.GetSentBatch, whose block the index lacks. A settlement names no sender
// or amount, so its balance changes need the batch.
func (x *Index) AddCopiedBatch(sent *protocol.BatchSent) error {
	batch := x.disk.NewBatch()
	batch.Set(encodeCopiedBatchKey(sent.Batch.SourceHeight, sent.Batch.BatchID), protocol.EncodeEvent(sent).Body)
	if err := x.disk.CommitUnsynced(batch); err != nil {
		return err
	}
	return x.retrySettlements()
}

// FindSentBatch is ReadSentBatch that also finds a batch of AddCopiedBatch.
func (x *Index) FindSentBatch(height uint64, id protocol.BatchID) (*protocol.BatchSent, error) {
	// The copy is read first, because it is deleted only after its block is written. The block has all packets.
	body, err := x.readBlockKey(height, encodeCopiedBatchKey(height, id))
	if sent, err := x.ReadSentBatch(height, id); !errors.Is(err, eventlog.ErrPruned) {
		return sent, err
	}
	if err != nil {
		return nil, err
	}
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, body)
	if err != nil {
		return nil, err
	}
	return event.(*protocol.BatchSent), nil
}

// ListUnexplainedRefunds returns the refunds that no statement can span without AddCopiedBatch, oldest first.
func (x *Index) ListUnexplainedRefunds() (events []*protocol.BatchSettled) {
	compareHeights := func(left, right settlement) int { return cmp.Compare(left.Height, right.Height) }
	for _, entry := range slices.SortedStableFunc(slices.Values(x.coverage.Load().unresolved), compareHeights) {
		if !entry.hasChanges && entry.event.Refunded.Count() > 0 {
			events = append(events, entry.event)
		}
	}
	return events
}

func encodeCopiedBatchKey(sourceHeight uint64, id protocol.BatchID) []byte {
	return tableCopiedBatch.EncodeKey(sourceHeight, id.StreamID, id.BatchIndex)
}
