package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/protocol"
)

// The writer flushes at the first of these limits. They bound the memory of the index, the size of
// an event file (the unit of pruning), and the number of in-memory slices that a lookup searches.
const (
	maxUnflushedEntries = 1 << 20
	maxUnflushedBytes   = 128 << 20
	maxUnflushedBlocks  = 1024
)

type writerState struct {
	durableHeight uint64
	writtenHeight uint64
	// file holds the heights above durableHeight. It is nil if there are none.
	file                *disk.RecordWriter
	unflushedEntryCount int
	flushedFiles        []eventlog.HeightRange
}

func (h *History) runWriter() {
	defer close(h.writerStopped)
	for block := range h.queue {
		// Any failure is sticky, because a skipped block would make later lookups wrong.
		_ = h.disk.RecordFailure(h.writeBlock(block))
		h.queueMutex.Lock()
		h.queued = slices.Delete(h.queued, 0, 1)
		h.queueMutex.Unlock()
		close(block.written)
	}
}

func (h *History) writeBlock(block *queuedBlock) error {
	entries, err := buildIndexEntries(block)
	if err != nil {
		return fmt.Errorf("index the events of height %d: %w", block.height, err)
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	if err := h.writeEvents(block); err != nil {
		return err
	}
	h.index.Add(entries)
	writer := &h.writer
	writer.writtenHeight = block.height
	writer.unflushedEntryCount += len(entries)
	if writer.unflushedEntryCount >= maxUnflushedEntries || writer.file.Size() >= maxUnflushedBytes ||
		writer.writtenHeight-writer.durableHeight >= maxUnflushedBlocks {
		return h.flushWrittenBlocks()
	}
	return nil
}

func (h *History) writeEvents(block *queuedBlock) (err error) {
	directory := eventDirectory{fileHeight: h.writer.durableHeight + 1, events: eventlog.DescribeEvents(block.events)}
	if h.writer.file == nil {
		if h.writer.file, err = h.disk.CreateRecordFile(formatEventFileName(directory.fileHeight)); err != nil {
			return err
		}
	}
	directory.offsets = make([]uint64, len(block.events))
	for index, event := range block.events {
		directory.offsets[index] = h.writer.file.Append(event.BodyHash, event.Body).Offset
	}
	if err := h.writer.file.Flush(); err != nil {
		return err
	}
	batch := h.disk.NewBatch()
	batch.Set(disk.TableEventDirectory.EncodeKey(block.height), directory.encode())
	return h.disk.CommitUnsynced(batch)
}

// flushWrittenBlocks makes the written blocks durable. The caller holds h.writerMutex.
func (h *History) flushWrittenBlocks() error {
	writer := &h.writer
	if writer.file == nil {
		return h.disk.Err()
	}
	file, heights := writer.file, eventlog.HeightRange{First: writer.durableHeight + 1, Last: writer.writtenHeight}
	writer.file, writer.unflushedEntryCount = nil, 0
	if err := file.Close(); err != nil {
		return err
	}
	if err := h.disk.RecordFailure(h.index.Flush(heights.First, heights.Last)); err != nil {
		return err
	}
	writer.durableHeight, writer.flushedFiles = heights.Last, append(writer.flushedFiles, heights)
	return h.commitRange(h.disk.NewBatch())
}

func computeTransactionKey(id protocol.Hash) uint64 {
	return binary.BigEndian.Uint64(id[:])
}

func computeBatchKey(kind protocol.EventKind, id protocol.BatchID) uint64 {
	return computeTransactionKey(protocol.HashBytes(protocol.AppendBatchID([]byte{byte(kind)}, id)))
}

func buildIndexEntries(block *queuedBlock) ([]keyindex.Entry, error) {
	entries := make([]keyindex.Entry, 0, estimateEntryCount(block.events))
	for eventIndex, event := range block.events {
		addKey := func(key uint64) { entries = append(entries, keyindex.NewEntry(key, block.height, eventIndex)) }
		if id, ok := event.GetBatchID(); ok {
			addKey(computeBatchKey(event.Kind, id))
		}
		if event.Kind != protocol.EventTransactionsIncluded && event.Kind != protocol.EventSendsExecuted {
			continue
		}
		decoded, err := protocol.DecodeEvent(event.Kind, event.Body)
		if err != nil {
			return nil, err
		}
		switch decoded := decoded.(type) {
		case *protocol.TransactionsIncluded:
			for index := range decoded.Transactions {
				addKey(computeTransactionKey(decoded.Transactions[index].ID))
			}
		case *protocol.SendsExecuted:
			for index := range decoded.Sends {
				addKey(computeTransactionKey(decoded.Sends[index].ID))
			}
		}
	}
	return entries, nil
}

func estimateEntryCount(events []protocol.EncodedEvent) int {
	const minIncludedTransactionSize = protocol.HashSize + 4
	count := len(events)
	for _, event := range events {
		if event.Kind == protocol.EventTransactionsIncluded {
			count += len(event.Body) / minIncludedTransactionSize
		}
	}
	return count
}
