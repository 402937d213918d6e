package history

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockReader reads the events of one block from the queue or from disk.
type blockReader struct {
	height     uint64
	events     []eventlog.EventInfo
	readBodies func(eventIndexes []int) ([][]byte, error)
}

// blockSource is the archive, or the event files of an earlier release.
type blockSource interface {
	ListEvents(height uint64) ([]eventlog.EventInfo, error)
	ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error)
}

// openBlock returns a reader that is valid while the caller excludes removals.
func (h *History) openBlock(height uint64) (*blockReader, error) {
	h.queueMutex.Lock()
	bounds := h.bounds
	queued := h.recent[height%recentBlockCount]
	if index := slices.IndexFunc(h.queued, func(block *queuedBlock) bool { return block.height == height }); index >= 0 {
		queued = h.queued[index]
	}
	h.queueMutex.Unlock()
	var source blockSource = h.archive
	switch {
	case height > bounds.Last:
		return nil, fmt.Errorf("height %d %w: history ends at height %d", height, disk.ErrNotFound, bounds.Last)
	case height < bounds.First:
		return nil, h.convertReadError(height, archivestore.ErrNotStored)
	case queued != nil && queued.height == height:
		return &queued.blockReader, nil
	case h.oldEvents.GetRanges().Contains(height):
		source = h.oldEvents
	}
	events, err := source.ListEvents(height)
	return &blockReader{height: height, events: events, readBodies: func(eventIndexes []int) ([][]byte, error) {
		bodies, err := source.ReadEventBodies(height, eventIndexes)
		return bodies, h.convertReadError(height, err)
	}}, h.convertReadError(height, err)
}

// convertReadError gives the error of a read of height from the archive the meaning that it has in the rest of the store.
func (h *History) convertReadError(height uint64, err error) error {
	switch {
	case err == nil, errors.Is(err, disk.ErrCorrupt), errors.Is(err, syscall.EMFILE): // A burst of queries must not stop the node.
		return err
	case errors.Is(err, archivestore.ErrNotStored):
		return fmt.Errorf("height %d is %w: the retained heights are %s", height, eventlog.ErrPruned, h.getRetained())
	case errors.Is(err, archivestore.ErrDamaged):
		return fmt.Errorf("%w: %w", disk.ErrCorrupt, err)
	default:
		return h.disk.RecordFailure(err)
	}
}

// GetSignedHeader returns the header at height from the archive.
func (h *History) GetSignedHeader(height uint64) ([]byte, error) {
	if !h.getBounds().Contains(height) {
		return nil, h.convertReadError(height, archivestore.ErrNotStored)
	}
	header, err := h.archive.GetSignedHeader(height)
	return header, h.convertReadError(height, err)
}

func (b *blockReader) decodeEvent(eventIndex int) (protocol.Event, error) {
	bodies, err := b.readBodies([]int{eventIndex})
	if err != nil {
		return nil, err
	}
	return protocol.DecodeEvent(b.events[eventIndex].Kind, bodies[0])
}

// ListEvents describes the events of the block at height.
func (h *History) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	h.removalMutex.RLock()
	defer h.removalMutex.RUnlock()
	block, err := h.openBlock(height)
	if err != nil {
		return nil, err
	}
	return block.events, nil
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents(height).
func (h *History) ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error) {
	h.removalMutex.RLock()
	defer h.removalMutex.RUnlock()
	block, err := h.openBlock(height)
	if err != nil {
		return nil, err
	}
	return block.readBodies(eventIndexes)
}

// visitCandidates calls visit, in ascending order, for each event that the index lists under key,
// and returns the heights that it searched.
func (h *History) visitCandidates(key uint64, visit func(*blockReader, eventlog.EventPosition) error) (searched eventlog.Ranges, err error) {
	if newest := h.getNewestQueued(); newest != nil {
		<-newest.indexed
	}
	if err := h.disk.Err(); err != nil {
		return nil, err
	}
	h.removalMutex.RLock()
	defer h.removalMutex.RUnlock()
	retained := h.getRetained()
	entries, indexed, err := h.index.Find(key)
	if err != nil {
		return nil, err
	}
	for _, heights := range indexed {
		searched = append(searched, retained.Intersect(heights)...)
	}
	for _, entry := range entries {
		position := eventlog.EventPosition{Height: entry.Height(), EventIndex: entry.EventIndex()}
		if !searched.Contains(position.Height) {
			continue
		}
		block, err := h.openBlock(position.Height)
		if err != nil {
			return nil, err
		}
		if position.EventIndex >= len(block.events) {
			return nil, fmt.Errorf("%w: height %d has no event %d", disk.ErrCorrupt, position.Height, position.EventIndex)
		}
		if err := visit(block, position); err != nil {
			return nil, err
		}
	}
	return searched, nil
}

// FindTransaction returns the execution of the transaction id, or nil if no block in searched executed it.
func (h *History) FindTransaction(id protocol.Hash) (execution *eventlog.Execution, searched eventlog.Ranges, err error) {
	searched, err = h.visitCandidates(computeTransactionKey(id), func(block *blockReader, position eventlog.EventPosition) error {
		eventIndexes, err := block.matchTransaction(position.EventIndex, id)
		if len(eventIndexes) > 0 {
			if execution == nil {
				execution = &eventlog.Execution{Height: position.Height}
			}
			execution.EventIndexes = append(execution.EventIndexes, eventIndexes...)
		}
		return err
	})
	return execution, searched, err
}

// matchTransaction returns nil unless the event at eventIndex mentions the transaction id. It then
// returns eventIndex and, for a transfer, the index of its BatchSent event.
func (b *blockReader) matchTransaction(eventIndex int, id protocol.Hash) ([]int, error) {
	event, err := b.decodeEvent(eventIndex)
	switch event := event.(type) {
	case *protocol.SendsExecuted:
		if slices.ContainsFunc(event.Sends, func(send protocol.ExecutedSend) bool { return send.ID == id }) {
			return []int{eventIndex}, nil
		}
	case *protocol.TransactionsIncluded:
		for _, included := range event.Transactions {
			if included.ID != id {
				continue
			}
			batchEventIndex := slices.IndexFunc(b.events, func(info eventlog.EventInfo) bool {
				return info.Kind == protocol.EventBatchSent && info.BatchID == included.BatchID
			})
			if included.Kind == protocol.OperationTransfer && batchEventIndex >= 0 {
				return []int{eventIndex, batchEventIndex}, nil
			}
			return []int{eventIndex}, nil
		}
	}
	return nil, err
}

// FindBatchEvents returns, in ascending order, the events in searched that have kind and are about the batch id.
func (h *History) FindBatchEvents(kind protocol.EventKind, id protocol.BatchID) (positions []eventlog.EventPosition, searched eventlog.Ranges, err error) {
	searched, err = h.visitCandidates(computeBatchKey(kind, id), func(block *blockReader, position eventlog.EventPosition) error {
		if event := block.events[position.EventIndex]; event.Kind == kind && event.BatchID == id {
			positions = append(positions, position)
		}
		return nil
	})
	return positions, searched, err
}
