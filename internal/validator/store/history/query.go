package history

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// blockReader reads the events of one block from the queue or from disk.
type blockReader struct {
	disk *disk.Disk
	eventDirectory
	queuedEvents []protocol.EncodedEvent // nil for a block on disk
}

// openBlock returns a reader that is valid while the caller holds h.rangeMutex.
func (h *History) openBlock(height uint64) (*blockReader, error) {
	h.queueMutex.Lock()
	lastHeight := h.lastHeight
	var queued *queuedBlock
	if index := slices.IndexFunc(h.queued, func(block *queuedBlock) bool { return block.height == height }); index >= 0 {
		queued = h.queued[index]
	}
	h.queueMutex.Unlock()
	switch {
	case height < h.firstHeight:
		return nil, fmt.Errorf("height %d is %w: history starts at height %d", height, eventlog.ErrPruned, h.firstHeight)
	case height > lastHeight:
		return nil, fmt.Errorf("height %d %w: history ends at height %d", height, disk.ErrNotFound, lastHeight)
	case queued != nil:
		return &blockReader{eventDirectory: eventDirectory{events: eventlog.DescribeEvents(queued.events)}, queuedEvents: queued.events}, nil
	}
	encoded, err := h.disk.Get(disk.TableEventDirectory.EncodeKey(height))
	if err != nil {
		return nil, fmt.Errorf("read the event directory of height %d: %w", height, err)
	}
	directory, err := decodeEventDirectory(encoded)
	return &blockReader{disk: h.disk, eventDirectory: directory}, err
}

func (b *blockReader) readBodies(eventIndexes ...int) ([][]byte, error) {
	bodies := make([][]byte, len(eventIndexes))
	if b.queuedEvents != nil || len(eventIndexes) == 0 {
		for index, eventIndex := range eventIndexes {
			bodies[index] = b.queuedEvents[eventIndex].Body
		}
		return bodies, nil
	}
	return bodies, b.disk.ReadRecordFile(formatEventFileName(b.fileHeight), func(reader *disk.RecordReader) (err error) {
		for index, eventIndex := range eventIndexes {
			event := b.events[eventIndex]
			record := disk.Record{Key: event.BodyHash, Offset: b.offsets[eventIndex], Length: event.BodySize}
			if bodies[index], err = reader.ReadPayload(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// ListEvents describes the events of the block at height.
func (h *History) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	h.rangeMutex.RLock()
	defer h.rangeMutex.RUnlock()
	block, err := h.openBlock(height)
	if err != nil {
		return nil, err
	}
	return block.events, nil
}

// ReadEventBodies returns the bodies of the given events, whose indexes are in the range of ListEvents(height).
func (h *History) ReadEventBodies(height uint64, eventIndexes []int) ([][]byte, error) {
	h.rangeMutex.RLock()
	defer h.rangeMutex.RUnlock()
	block, err := h.openBlock(height)
	if err != nil {
		return nil, err
	}
	return block.readBodies(eventIndexes...)
}

// visitCandidates calls visit, in ascending order, for each event that the index lists under key,
// and returns the range that it searched.
func (h *History) visitCandidates(key uint64, visit func(*blockReader, eventlog.EventPosition) error) (eventlog.HeightRange, error) {
	lastHeight, err := h.waitForWriter()
	if err != nil {
		return eventlog.HeightRange{}, err
	}
	h.rangeMutex.RLock()
	defer h.rangeMutex.RUnlock()
	searched := eventlog.HeightRange{First: h.firstHeight, Last: lastHeight}
	entries, err := h.index.Find(key)
	if err != nil {
		return eventlog.HeightRange{}, err
	}
	for _, entry := range entries {
		position := eventlog.EventPosition{Height: entry.Height(), EventIndex: entry.EventIndex()}
		if !searched.Contains(position.Height) {
			continue
		}
		block, err := h.openBlock(position.Height)
		if err != nil {
			return eventlog.HeightRange{}, err
		}
		if position.EventIndex >= len(block.events) {
			return eventlog.HeightRange{}, fmt.Errorf("%w: height %d has no event %d", disk.ErrCorrupt, position.Height, position.EventIndex)
		}
		if err := visit(block, position); err != nil {
			return eventlog.HeightRange{}, err
		}
	}
	return searched, nil
}

// FindTransaction returns the execution of the transaction id, or nil if no block in searched executed it.
func (h *History) FindTransaction(id protocol.Hash) (execution *eventlog.Execution, searched eventlog.HeightRange, err error) {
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
	bodies, err := b.readBodies(eventIndex)
	if err != nil {
		return nil, err
	}
	event, err := protocol.DecodeEvent(b.events[eventIndex].Kind, bodies[0])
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
func (h *History) FindBatchEvents(kind protocol.EventKind, id protocol.BatchID) (positions []eventlog.EventPosition, searched eventlog.HeightRange, err error) {
	searched, err = h.visitCandidates(computeBatchKey(kind, id), func(block *blockReader, position eventlog.EventPosition) error {
		if event := block.events[position.EventIndex]; event.Kind == kind && event.BatchID == id {
			positions = append(positions, position)
		}
		return nil
	})
	return positions, searched, err
}
