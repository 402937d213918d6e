package index

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/statement"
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
	// The block has all packets, and a copy may not.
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

// ListUnexplainedSettlements returns the settlements that some statement cannot span without AddCopiedBatch. A settlement
// has the same pointer in every call.
func (x *Index) ListUnexplainedSettlements() (events []*protocol.BatchSettled) {
	for _, entry := range x.coverage.Load().unresolved {
		if !entry.hasChanges && statement.NeedsSentBatch(entry.Event, true) {
			events = append(events, entry.Event)
		}
	}
	return events
}

// FindDeliveredBatch returns batch with the packets of the counterparty's BatchReceived, or nil if none is stored.
func (x *Index) FindDeliveredBatch(batch *protocol.BatchHeader) (*protocol.BatchSent, error) {
	received, err := x.counterparty.FindDelivery(batch)
	if errors.Is(err, eventlog.ErrPruned) {
		return nil, nil
	}
	if err != nil || received == nil {
		return nil, err
	}
	// The counterparty's validators do not decide the balance changes of this ledger.
	if root, err := batch.ComputePacketsRoot(received.Packets); err == nil && root == batch.PacketsRoot {
		return &protocol.BatchSent{Batch: *batch, Packets: received.Packets}, nil
	}
	return nil, nil
}

func encodeCopiedBatchKey(sourceHeight uint64, id protocol.BatchID) []byte {
	return tableCopiedBatch.EncodeKey(sourceHeight, id.StreamID, id.BatchIndex)
}
