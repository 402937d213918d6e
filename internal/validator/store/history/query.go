package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockReader reads the events of one block from the queue or from disk.
type blockReader struct {
	history *History
	height  uint64
	eventDirectory
	queuedEvents []protocol.EncodedEvent // nil for a block on disk
}

// openBlock returns a reader that is valid while the caller excludes removals.
func (h *History) openBlock(height uint64) (*blockReader, error) {
	h.queueMutex.Lock()
	lastHeight := h.lastHeight
	retained := h.retained
	var queued *queuedBlock
	if index := slices.IndexFunc(h.queued, func(block *queuedBlock) bool { return block.height == height }); index >= 0 {
		queued = h.queued[index]
	}
	h.queueMutex.Unlock()
	switch {
	case height > lastHeight:
		return nil, fmt.Errorf("height %d %w: history ends at height %d", height, disk.ErrNotFound, lastHeight)
	case !retained.Contains(height):
		return nil, fmt.Errorf("height %d is %w: the retained heights are %s", height, eventlog.ErrPruned, retained)
	case queued != nil:
		return &queued.blockReader, nil
	}
	directory, err := h.directories.GetOrLoad(height, func() (eventDirectory, int, error) {
		encoded, err := h.disk.Get(disk.TableEventDirectory.EncodeKey(height))
		if err != nil {
			// A database that has lost this key may have lost any other, such as a validator set change.
			return eventDirectory{}, 0, h.disk.RecordFailure(fmt.Errorf("read the event directory of height %d: %w", height, err))
		}
		directory, err := decodeEventDirectory(encoded)
		return directory, len(directory.events), err
	})
	return &blockReader{history: h, height: height, eventDirectory: directory}, err
}

func (b *blockReader) decodeEvent(eventIndex int) (protocol.Event, error) {
	bodies, err := b.readBodies(eventIndex)
	if err != nil {
		return nil, err
	}
	return protocol.DecodeEvent(b.events[eventIndex].Kind, bodies[0])
}

func (b *blockReader) readBodies(eventIndexes ...int) ([][]byte, error) {
	bodies := make([][]byte, len(eventIndexes))
	if b.queuedEvents != nil || len(eventIndexes) == 0 {
		for index, eventIndex := range eventIndexes {
			bodies[index] = b.queuedEvents[eventIndex].Body
		}
		return bodies, nil
	}
	err := b.history.disk.ReadRecordFile(b.file.formatFileName(), func(reader *disk.RecordReader) (err error) {
		for index, eventIndex := range eventIndexes {
			event := b.events[eventIndex]
			record := disk.Record{Key: event.BodyHash, Offset: b.offsets[eventIndex], Length: event.BodySize}
			if bodies[index], err = reader.ReadPayload(record); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, disk.ErrCorrupt) {
		b.history.suspectHeight.Store(b.height)
	}
	return bodies, err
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
	return block.readBodies(eventIndexes...)
}

// visitCandidates calls visit, in ascending order, for each event that the index lists under key,
// and returns the heights that it searched.
func (h *History) visitCandidates(key uint64, visit func(*blockReader, eventlog.EventPosition) error) (searched eventlog.Ranges, err error) {
	if err := h.waitForWriter(); err != nil {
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
