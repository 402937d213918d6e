package history

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// loadBounds returns the lowest height that is not pruned, and the durable height. A directory that has no stored bounds yet
// continues at oldDurableHeight.
func loadBounds(d *disk.Disk, oldDurableHeight uint64) (bounds eventlog.HeightRange, err error) {
	value, err := d.Get(disk.TableHistoryBounds.EncodeKey())
	if errors.Is(err, disk.ErrNotFound) {
		return eventlog.HeightRange{First: 1, Last: oldDurableHeight}, nil
	} else if err != nil {
		return bounds, err
	}
	err = disk.DecodeIntegers(value, &bounds.First, &bounds.Last)
	return bounds, err
}

// commitBounds commits batch with the durable bounds. The caller holds h.writerMutex.
func (h *History) commitBounds(batch disk.Batch) error {
	batch.Set(disk.TableHistoryBounds.EncodeKey(), disk.AppendIntegers(nil, h.getBounds().First, h.writer.durableHeight))
	return h.disk.Commit(batch)
}

func (h *History) getBounds() eventlog.HeightRange {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	return h.bounds
}

// GetRanges returns exactly the heights that the history has, and the height that the next Append follows.
func (h *History) GetRanges() (retained eventlog.Ranges, lastHeight uint64) {
	h.queueMutex.Lock()
	bounds := h.bounds
	queued := eventlog.HeightRange{First: bounds.Last + 1 - uint64(len(h.queued)), Last: bounds.Last}
	h.queueMutex.Unlock()
	// A block enters the archive before it leaves the queue or the old files, so the archive is read last.
	retained = h.oldEvents.GetRanges().Union(queued)
	return retained.Merge(h.archive.GetSignedRanges()).Intersect(bounds), bounds.Last
}

func (h *History) getRetained() eventlog.Ranges {
	retained, _ := h.GetRanges()
	return retained
}

// Prune commits batch together with the removal of the heights below firstHeight. It deletes whole segments.
func (h *History) Prune(batch disk.Batch, firstHeight uint64) error {
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	firstHeight = max(min(firstHeight, h.writer.durableHeight+1), h.getBounds().First)
	// This waits for running queries, which then cannot miss a height that they report as searched.
	h.removalMutex.Lock()
	h.queueMutex.Lock()
	h.bounds.First = firstHeight
	h.queueMutex.Unlock()
	h.removalMutex.Unlock()
	if err := h.commitBounds(batch); err != nil {
		return err
	}
	return cmp.Or(
		h.changeArchive(func() error { return h.archive.DropBelow(firstHeight) }),
		h.removeOldEvents(eventlog.HeightRange{Last: firstHeight - 1}),
		h.index.Prune(firstHeight))
}

// SkipTo commits batch together with a gap up to and including height. It removes nothing.
func (h *History) SkipTo(batch disk.Batch, height uint64) error {
	if err := h.Sync(); err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	h.writer.writtenHeight = height
	h.writer.durableHeight = height
	if err := h.commitBounds(batch); err != nil {
		return err
	}
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	h.bounds.Last = height
	return nil
}

// Block is a verified block of a gap.
type Block struct {
	Height       uint64
	SignedHeader []byte
	Events       []protocol.EncodedEvent
}

// Fill durably adds ascending blocks below the next Append, after it has committed batch. It ignores those that a repair has
// restored meanwhile. Lookups search them after the next RepairIndex.
func (h *History) Fill(batch disk.Batch, blocks []Block) error {
	if height, lastHeight := blocks[len(blocks)-1].Height, h.getBounds().Last; height > lastHeight {
		return fmt.Errorf("height %d is not within a gap of the history, which ends at height %d", height, lastHeight)
	}
	if err := h.IncludeHeight(batch, blocks[0].Height); err != nil {
		return err
	}
	for _, block := range blocks {
		if err := h.appendToArchive(block.Height, block.SignedHeader, block.Events, nil); err != nil {
			return err
		}
	}
	return h.changeArchive(h.archive.Sync)
}

// IncludeHeight commits batch, and undoes the pruning from height on, so that what the archive has or gets there is retained.
// A longer retention needs that.
func (h *History) IncludeHeight(batch disk.Batch, height uint64) error {
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	h.queueMutex.Lock()
	h.bounds.First = min(h.bounds.First, height)
	h.queueMutex.Unlock()
	return h.commitBounds(batch)
}
