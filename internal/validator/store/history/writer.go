package history

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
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
	files               []eventFile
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
	entries, err := block.appendIndexEntries(nil)
	if err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	if err := h.writeEvents(block); err != nil {
		return err
	}
	h.index.Add(block.height, entries)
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
	id := fileID{firstHeight: h.writer.durableHeight + 1}
	if h.writer.file == nil {
		if h.writer.file, err = h.disk.CreateRecordFile(id.formatFileName()); err != nil {
			return err
		}
	}
	batch := h.disk.NewBatch()
	appendBlock(h.writer.file, id, batch, block.height, block.queuedEvents)
	if err := h.writer.file.Flush(); err != nil {
		return err
	}
	return h.disk.CommitUnsynced(batch)
}

// flushWrittenBlocks makes the written blocks durable. The caller holds h.writerMutex.
func (h *History) flushWrittenBlocks() error {
	writer := &h.writer
	if writer.file == nil {
		return h.disk.Err()
	}
	file := writer.file
	writer.file = nil
	writer.unflushedEntryCount = 0
	if err := file.Close(); err != nil {
		return err
	}
	if err := h.disk.RecordFailure(h.index.Flush()); err != nil {
		return err
	}
	writer.files = append(writer.files, eventFile{fileID{firstHeight: writer.durableHeight + 1}, writer.writtenHeight})
	writer.durableHeight = writer.writtenHeight
	return h.commitRanges(h.disk.NewBatch(), h.getRetained())
}
