// Package history stores the events of finalized blocks, indexed by transaction ID and by batch.
//
// Append only enqueues a block. One goroutine writes its event bodies to the current event file, its
// event directory to the database and its keys to the index, all without fsync. Queued blocks are
// served from memory, and index lookups wait for the queue.
//
// A flush syncs the event file and the index, and then commits the durable height. Open discards
// everything above that height, and the validator appends it again while it replays the block log.
//
// The history always covers a contiguous range of heights, and a lookup returns the exact range
// that it searched. Statements of non-inclusion depend on that.
package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	eventFileDirectory  = "events"
	eventFileNameFormat = eventFileDirectory + "/%020d.events"
	// maxQueuedBlocks bounds the memory of the queue. Append blocks while the writer is that far behind.
	maxQueuedBlocks = 4
)

// queuedBlock is a block that the writer has not finished.
type queuedBlock struct {
	height  uint64
	events  []protocol.EncodedEvent
	written chan struct{}
}

// History is an event history. It is safe for concurrent use, except that the caller serializes
// Append with Restart, and Prune with Restart.
type History struct {
	disk  *disk.Disk
	index *keyindex.Index

	queue         chan *queuedBlock
	writerStopped chan struct{}

	// writerMutex guards writer and commits of the stored range. It is acquired first.
	writerMutex sync.Mutex
	writer      writerState

	// rangeMutex is held for reading throughout a query, so that no part of its range is pruned.
	rangeMutex  sync.RWMutex
	firstHeight uint64 // written with writerMutex held too

	queueMutex sync.Mutex
	lastHeight uint64
	queued     []*queuedBlock // consecutive, and ending at lastHeight
}

// Open recovers the durable history of d and starts the writer.
func Open(d *disk.Disk) (*History, error) {
	durable := eventlog.HeightRange{First: 1}
	value, err := d.Get(disk.TableHistoryRange.EncodeKey())
	if err == nil {
		err = disk.DecodeIntegers(value, &durable.First, &durable.Last)
	}
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return nil, err
	}
	h := &History{
		disk:          d,
		queue:         make(chan *queuedBlock, maxQueuedBlocks),
		writerStopped: make(chan struct{}),
		writer:        writerState{durableHeight: durable.Last, writtenHeight: durable.Last},
		firstHeight:   durable.First,
		lastHeight:    durable.Last,
	}
	if h.writer.flushedFiles, err = recoverEventFiles(d, durable.Last); err != nil {
		return nil, err
	}
	if h.index, err = keyindex.Open(d, durable.First, durable.Last); err != nil {
		return nil, err
	}
	go h.runWriter()
	return h, nil
}

func formatEventFileName(firstHeight uint64) string {
	return fmt.Sprintf(eventFileNameFormat, firstHeight)
}

// recoverEventFiles removes the event files above durableHeight and returns the ranges of the others.
func recoverEventFiles(d *disk.Disk, durableHeight uint64) ([]eventlog.HeightRange, error) {
	names, err := d.ListFiles(eventFileDirectory)
	if err != nil {
		return nil, err
	}
	var files []eventlog.HeightRange
	for _, name := range names {
		file := eventlog.HeightRange{Last: durableHeight}
		if _, err := fmt.Sscanf(name, eventFileNameFormat, &file.First); err != nil {
			continue
		}
		if file.First > durableHeight {
			if err := d.RemoveFile(name); err != nil {
				return nil, err
			}
			continue
		}
		if len(files) > 0 {
			files[len(files)-1].Last = file.First - 1
		}
		files = append(files, file)
	}
	return files, nil
}

// GetRange returns the heights that the history covers.
func (h *History) GetRange() eventlog.HeightRange {
	h.rangeMutex.RLock()
	defer h.rangeMutex.RUnlock()
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	return eventlog.HeightRange{First: h.firstHeight, Last: h.lastHeight}
}

// Append adds the events of the next height, which the caller must not modify afterwards. It
// ignores a height that was appended before.
func (h *History) Append(height uint64, events []protocol.EncodedEvent) error {
	if err := h.disk.Err(); err != nil {
		return err
	}
	if lastHeight := h.GetRange().Last; height <= lastHeight {
		return nil
	} else if height != lastHeight+1 {
		return fmt.Errorf("events have height %d, expected %d", height, lastHeight+1)
	}
	block := &queuedBlock{height: height, events: events, written: make(chan struct{})}
	h.queueMutex.Lock()
	h.lastHeight, h.queued = height, append(h.queued, block)
	h.queueMutex.Unlock()
	h.queue <- block
	return nil
}

// waitForWriter waits until the blocks appended so far are indexed, and returns the last height.
func (h *History) waitForWriter() (uint64, error) {
	h.queueMutex.Lock()
	lastHeight := h.lastHeight
	var written chan struct{}
	if len(h.queued) > 0 {
		written = h.queued[len(h.queued)-1].written
	}
	h.queueMutex.Unlock()
	if written != nil {
		<-written
	}
	return lastHeight, h.disk.Err()
}

// Sync makes the blocks appended so far durable.
func (h *History) Sync() error {
	if _, err := h.waitForWriter(); err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	return h.flushWrittenBlocks()
}

// Prune commits batch together with the removal of the durable heights below firstHeight.
func (h *History) Prune(batch disk.Batch, firstHeight uint64) error {
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	previousFirstHeight := h.firstHeight
	h.rangeMutex.Lock()
	h.firstHeight = max(h.firstHeight, min(firstHeight, h.writer.durableHeight+1))
	h.rangeMutex.Unlock()
	return h.deleteBelowRange(batch, previousFirstHeight)
}

// Restart commits batch together with the removal of all history. The next height is height+1.
func (h *History) Restart(batch disk.Batch, height uint64) error {
	if err := h.Sync(); err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	previousFirstHeight := h.firstHeight
	h.rangeMutex.Lock()
	h.queueMutex.Lock()
	h.firstHeight, h.lastHeight = height+1, height
	h.queueMutex.Unlock()
	h.rangeMutex.Unlock()
	h.writer.writtenHeight, h.writer.durableHeight = height, height
	return h.deleteBelowRange(batch, previousFirstHeight)
}

// deleteBelowRange commits the range before it removes any file, so that a crash cannot leave a
// range that claims missing heights. The caller holds h.writerMutex.
func (h *History) deleteBelowRange(batch disk.Batch, previousFirstHeight uint64) error {
	if previousFirstHeight < h.firstHeight {
		batch.DeleteRange(disk.TableEventDirectory.EncodeKey(previousFirstHeight), disk.TableEventDirectory.EncodeKey(h.firstHeight))
	}
	if err := h.commitRange(batch); err != nil {
		return err
	}
	for len(h.writer.flushedFiles) > 0 && h.writer.flushedFiles[0].Last < h.firstHeight {
		if err := h.disk.RemoveFile(formatEventFileName(h.writer.flushedFiles[0].First)); err != nil {
			return err
		}
		h.writer.flushedFiles = slices.Delete(h.writer.flushedFiles, 0, 1)
	}
	return h.index.Prune(h.firstHeight)
}

func (h *History) commitRange(batch disk.Batch) error {
	batch.Set(disk.TableHistoryRange.EncodeKey(), disk.AppendIntegers(nil, h.firstHeight, h.writer.durableHeight))
	return h.disk.Commit(batch)
}

// MergeIndex merges index runs that together span at most maxSpan heights, until cancel is closed.
// The caller serializes it with Prune and Restart.
func (h *History) MergeIndex(maxSpan uint64, cancel <-chan struct{}) error {
	return h.index.Merge(maxSpan, cancel)
}

// Close syncs the history and stops the writer. No other method may run during or after it.
func (h *History) Close() error {
	close(h.queue)
	<-h.writerStopped
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	return h.flushWrittenBlocks()
}
