// Package history stores the events of finalized blocks, indexed by transaction ID and by batch.
//
// Append only enqueues a block. One goroutine writes its event bodies to the current event file, its
// event directory to the database and its keys to the index, all without fsync. Queued blocks are
// served from memory, and index lookups wait for the queue.
//
// A flush syncs the event file and the index, and then commits the durable height. Open discards
// everything above that height, and the validator appends it again while it replays the block log.
//
// A snapshot or a damaged file leaves a gap, until Fill closes it. A lookup returns exactly the heights
// that it searched: those that are both retained and indexed. Attestations of non-inclusion depend on that.
package history

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxQueuedBlocks bounds the memory of the queue. Append blocks while the writer is that far behind.
const maxQueuedBlocks = 4

// queuedBlock is a block that the writer has not finished.
type queuedBlock struct {
	blockReader
	written chan struct{}
}

// History is an event history. It is safe for concurrent use, except that the caller serializes
// Append with SkipTo, and SkipTo, Prune, Fill, RemoveDamaged, RepairIndex and MergeIndex with each other.
type History struct {
	disk  *disk.Disk
	index *keyindex.Index

	queue         chan *queuedBlock
	writerStopped chan struct{}

	// writerMutex guards writer and commits of the stored range. It is acquired first.
	writerMutex sync.Mutex
	writer      writerState

	// removalMutex is held for reading throughout a query, so that none of its heights is removed.
	removalMutex sync.RWMutex
	directories  *eventlog.BlockCache[eventDirectory]

	queueMutex sync.Mutex
	retained   eventlog.Ranges
	lastHeight uint64
	queued     []*queuedBlock // consecutive, and ending at lastHeight

	// suspectHeight is the height of the last read that found its file corrupt, or 0.
	suspectHeight atomic.Uint64
	// probeHeights are the heights that RemoveDamaged has yet to read.
	probeHeights []uint64
}

// Open recovers the durable history of d and starts the writer. The replay starts above
// checkpointHeight, so lower heights that a damaged database has lost become a gap.
func Open(d *disk.Disk, checkpointHeight uint64) (*History, error) {
	retained, durableHeight, err := loadRanges(d)
	if err != nil {
		return nil, err
	}
	h := &History{
		disk:          d,
		queue:         make(chan *queuedBlock, maxQueuedBlocks),
		writerStopped: make(chan struct{}),
		writer:        writerState{durableHeight: durableHeight, writtenHeight: durableHeight},
		directories:   eventlog.NewBlockCache[eventDirectory](),
		retained:      retained,
		lastHeight:    durableHeight,
	}
	if h.writer.files, err = recoverEventFiles(d, durableHeight); err != nil {
		return nil, err
	}
	if h.index, err = keyindex.Open(d, durableHeight); err != nil {
		return nil, err
	}
	if durableHeight < checkpointHeight {
		if err := h.SkipTo(d.NewBatch(), checkpointHeight); err != nil {
			return nil, err
		}
	}
	h.probeHeights = listProbeHeights(h.writer.files, retained)
	go h.runWriter()
	return h, nil
}

// Append adds the events of the next height, which the caller must not modify afterwards. It
// ignores a height that was appended before.
func (h *History) Append(height uint64, events []protocol.EncodedEvent) error {
	if err := h.disk.Err(); err != nil {
		return err
	}
	if _, lastHeight := h.GetRanges(); height <= lastHeight {
		return nil
	} else if height != lastHeight+1 {
		return fmt.Errorf("events have height %d, expected %d", height, lastHeight+1)
	}
	block := &queuedBlock{blockReader: blockReader{height: height, queuedEvents: events}, written: make(chan struct{})}
	block.events = eventlog.DescribeEvents(events)
	h.queueMutex.Lock()
	h.lastHeight = height
	h.retained = h.retained.Union(eventlog.HeightRange{First: height, Last: height})
	h.queued = append(h.queued, block)
	h.queueMutex.Unlock()
	h.queue <- block
	return nil
}

// waitForWriter waits until the blocks appended so far are indexed.
func (h *History) waitForWriter() error {
	h.queueMutex.Lock()
	var written chan struct{}
	if len(h.queued) > 0 {
		written = h.queued[len(h.queued)-1].written
	}
	h.queueMutex.Unlock()
	if written != nil {
		<-written
	}
	return h.disk.Err()
}

// Sync makes the blocks appended so far durable.
func (h *History) Sync() error {
	if err := h.waitForWriter(); err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	return h.flushWrittenBlocks()
}

// MergeIndex merges index runs that together span at most maxSpan heights, until cancel is closed.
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
