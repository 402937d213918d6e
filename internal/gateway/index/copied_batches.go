package index

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// Before protocol version 4, a settlement names no sender or amount, so its balance changes need the batch. If the block
// that sent it is lost or expired, the archive has a copy of the batch instead.

// AddCopiedBatch stores a batch whose block the index lacks.
func (x *Index) AddCopiedBatch(sent *protocol.BatchSent) error {
	if err := x.Archive.PutCopiedBatch(sent); err != nil {
		return err
	}
	return x.RetrySettlements()
}

// FindSentBatch is ReadSentBatch that also finds a copied batch.
func (x *Index) FindSentBatch(height uint64, id protocol.BatchID) (*protocol.BatchSent, error) {
	// The block has all packets, and a copy may not.
	if sent, err := x.ReadSentBatch(height, id); !errors.Is(err, eventlog.ErrPruned) {
		return sent, err
	}
	sent, err := x.Archive.GetCopiedBatch(height, id)
	if errors.Is(err, archivestore.ErrNotStored) || errors.Is(err, archivestore.ErrDamaged) {
		return nil, x.describeMissingHeight(height)
	}
	return sent, err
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

// ListUnwrittenBatchHeights returns the missing heights whose batches the unwritten blocks of the tail settle before protocol
// version 4. ListUnexplainedSettlements has such a settlement only once its block is written.
func (x *Index) ListUnwrittenBatchHeights() (heights eventlog.Ranges) {
	unwritten, _ := x.tail.Load().listUnwritten()
	for _, block := range unwritten {
		for _, event := range block.Events {
			settled, isSettlement := event.(*protocol.BatchSettled)
			if isSettlement && block.Header.Trailer.Version() < protocol.Version4 && !x.GetRanges().Contains(settled.Batch.SourceHeight) {
				heights = heights.Union(eventlog.HeightRange{First: settled.Batch.SourceHeight, Last: settled.Batch.SourceHeight})
			}
		}
	}
	return heights
}
