package history

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// The writer flushes at the first of these limits. They bound the memory of the index, and the number of in-memory
// slices that a lookup searches.
const (
	maxUnflushedEntries = 1 << 20
	maxUnflushedBlocks  = 1024
)

type writerState struct {
	durableHeight       uint64
	writtenHeight       uint64
	unflushedEntryCount int
}

func (h *History) runWriter() {
	defer close(h.writerStopped)
	for block := range h.queue {
		// Any failure is sticky, because a skipped block would make later lookups wrong.
		_ = h.disk.RecordFailure(h.writeBlock(block))
		h.queueMutex.Lock()
		h.queued = slices.Delete(h.queued, 0, 1)
		h.recent[block.height%recentBlockCount] = block
		h.queueMutex.Unlock()
		close(block.written)
	}
}

func (h *History) writeBlock(block *queuedBlock) error {
	entries, err := block.appendIndexEntries(nil)
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	if err = h.disk.RecordFailure(err); err == nil {
		h.index.Add(block.height, entries)
	}
	// Lookups do not wait for the compression that follows: they read the block from the queue.
	close(block.indexed)
	if err != nil {
		return err
	}
	header, err := h.readHeader(block.height)
	if err == nil {
		err = h.appendToArchive(block.height, header, block.encodedEvents, block.entriesHashes)
	}
	if err != nil {
		return err
	}
	writer := &h.writer
	writer.writtenHeight = block.height
	writer.unflushedEntryCount += len(entries)
	if writer.unflushedEntryCount >= maxUnflushedEntries || writer.writtenHeight-writer.durableHeight >= maxUnflushedBlocks {
		return h.flushWrittenBlocks()
	}
	return nil
}

func (h *History) appendToArchive(height uint64, header []byte, events []protocol.EncodedEvent, entriesHashes []protocol.Hash) error {
	return h.changeArchive(func() error {
		if err := h.passFirstHeight(); err != nil {
			return err
		}
		return h.archive.AppendHashed(height, header, events, entriesHashes)
	})
}

func (h *History) passFirstHeight() error {
	if firstHeight := h.accumulatorFirstHeight.Load(); firstHeight != 0 {
		return h.archive.SetFirstHeight(firstHeight)
	}
	return nil
}

// changeArchive makes the archive's write errors sticky, as those of the rest of the directory are.
func (h *History) changeArchive(change func() error) error {
	if err := h.disk.Err(); err != nil {
		return err
	}
	return h.disk.RecordFailure(change())
}

// flushWrittenBlocks makes the written blocks durable. The caller holds h.writerMutex.
func (h *History) flushWrittenBlocks() error {
	writer := &h.writer
	// The archive can also have blocks of restoreReplayedBlock.
	if err := h.changeArchive(h.archive.Sync); err != nil || writer.writtenHeight == writer.durableHeight {
		return err
	}
	if err := h.disk.RecordFailure(h.index.Flush()); err != nil {
		return err
	}
	writer.unflushedEntryCount = 0
	writer.durableHeight = writer.writtenHeight
	return h.commitBounds(h.disk.NewBatch())
}
