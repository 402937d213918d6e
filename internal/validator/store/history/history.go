// Package history stores the finalized blocks in the validator's archive, and indexes their events by transaction ID and
// by batch.
//
// Append only enqueues a block. One goroutine appends it to the archive and its keys to the index, both without fsync.
// Queued and the newest written blocks are served from memory, and index lookups wait for the queue.
//
// A flush syncs the archive and the index, and then commits the durable height. After Open, the heights above that one are
// absent until the validator appends them again while it replays the block log.
//
// A snapshot or a damaged file leaves a gap, until Fill closes it. A lookup returns exactly the heights
// that it searched: those that are both retained and indexed. Attestations of non-inclusion depend on that.
package history

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/migrate/eventfiles"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxQueuedBlocks bounds the memory of the queue. Append blocks while the writer is that far behind.
const maxQueuedBlocks = 4

// recentBlockCount written blocks stay in memory. Every gateway downloads them while wallets wait, and a read from the
// archive decompresses and hashes each body.
const recentBlockCount = 2

// queuedBlock is a block that the writer has not finished.
type queuedBlock struct {
	blockReader
	encodedEvents []protocol.EncodedEvent
	entriesHashes []protocol.Hash
	// indexed and written are closed in this order, also after a failure.
	indexed, written chan struct{}
}

// Options configures a History.
type Options struct {
	Disk    *disk.Disk
	Archive *archivestore.Store
	// ReadHeader returns the signed header of a height in the block log.
	ReadHeader func(height uint64) ([]byte, error)
	// CheckpointHeight is the height above which the replay starts, so lower heights that are lost become a gap.
	CheckpointHeight uint64
}

// History is an event history. It is safe for concurrent use, except that the caller serializes
// Append with SkipTo, and SkipTo, Prune, MigrateOldEvents, RemoveDamaged, RestoreHashes, RepairIndex and MergeIndex with each other.
type History struct {
	disk       *disk.Disk
	archive    *archivestore.Store
	oldEvents  *eventfiles.Store
	index      *keyindex.Index
	readHeader func(height uint64) ([]byte, error)
	// accumulatorFirstHeight is 0 until SetAccumulatorFirstHeight.
	accumulatorFirstHeight atomic.Uint64

	queue         chan *queuedBlock
	writerStopped chan struct{}

	// writerMutex guards writer and commits of the bounds. It is acquired first.
	writerMutex sync.Mutex
	writer      writerState

	// removalMutex is held for reading throughout a query, so that none of its heights is pruned or moved.
	removalMutex sync.RWMutex

	queueMutex sync.Mutex
	// bounds excludes the archive's blocks that are pruned or not yet replayed. The next Append follows its last height.
	bounds eventlog.HeightRange
	queued []*queuedBlock                 // consecutive, and ending at bounds.Last
	recent [recentBlockCount]*queuedBlock // by height modulo its length

	// unprobed are the heights whose segments RemoveDamaged has yet to probe.
	unprobed eventlog.Ranges
	// restored are the missing heights that RestoreHashes has looked up in the block log.
	restored eventlog.Ranges
}

// Open recovers the durable history and starts the writer. The History closes options.Archive.
func Open(options Options) (h *History, err error) {
	h = &History{
		disk: options.Disk, archive: options.Archive, readHeader: options.ReadHeader, unprobed: options.Archive.GetRanges(),
		queue: make(chan *queuedBlock, maxQueuedBlocks), writerStopped: make(chan struct{}),
	}
	if h.oldEvents, err = eventfiles.Open(h.disk); err != nil {
		return nil, err
	}
	if err := h.declareConverting(); err != nil {
		return nil, err
	}
	if h.bounds, err = loadBounds(h.disk, h.oldEvents.GetDurableHeight()); err != nil {
		return nil, err
	}
	h.writer = writerState{durableHeight: h.bounds.Last, writtenHeight: h.bounds.Last}
	if h.index, err = keyindex.Open(h.disk, h.bounds.Last); err != nil {
		return nil, err
	}
	if h.bounds.Last < options.CheckpointHeight {
		if err := h.SkipTo(h.disk.NewBatch(), options.CheckpointHeight); err != nil {
			return nil, err
		}
	}
	go h.runWriter()
	return h, nil
}

// SetAccumulatorFirstHeight passes BlockAccumulator.FirstHeight to the archive, before the next block is written.
func (h *History) SetAccumulatorFirstHeight(firstHeight uint64) {
	h.accumulatorFirstHeight.Store(firstHeight)
}

// Append adds the events of the next height, which the caller must not modify afterwards. It
// ignores a height that was appended before, unless the archive has lost it. entriesHashes may be nil.
func (h *History) Append(height uint64, events []protocol.EncodedEvent, entriesHashes []protocol.Hash) error {
	if err := h.disk.Err(); err != nil {
		return err
	}
	if lastHeight := h.getBounds().Last; height <= lastHeight {
		return h.restoreReplayedBlock(height, events, entriesHashes)
	} else if height != lastHeight+1 {
		return fmt.Errorf("events have height %d, expected %d", height, lastHeight+1)
	}
	block := &queuedBlock{encodedEvents: events, entriesHashes: entriesHashes, indexed: make(chan struct{}), written: make(chan struct{})}
	block.blockReader = blockReader{height: height, events: eventlog.DescribeEvents(events), readBodies: block.selectBodies}
	h.queueMutex.Lock()
	h.bounds.Last = height
	h.queued = append(h.queued, block)
	h.queueMutex.Unlock()
	h.queue <- block
	return nil
}

func (b *queuedBlock) selectBodies(eventIndexes []int) ([][]byte, error) {
	bodies := make([][]byte, len(eventIndexes))
	for index, eventIndex := range eventIndexes {
		bodies[index] = b.encodedEvents[eventIndex].Body
	}
	return bodies, nil
}

// getNewestQueued returns the last block of the queue, or nil.
func (h *History) getNewestQueued() *queuedBlock {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	if len(h.queued) == 0 {
		return nil
	}
	return h.queued[len(h.queued)-1]
}

// Sync makes the blocks appended so far durable.
func (h *History) Sync() error {
	if newest := h.getNewestQueued(); newest != nil {
		<-newest.written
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
	return cmp.Or(h.flushWrittenBlocks(), h.disk.RecordFailure(h.archive.Close()))
}
