package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// loadRanges returns the durable heights. The stored value is a list of pairs, the first of which ends
// at durableHeight and may be empty. Format version 1 has only that pair.
func loadRanges(d *disk.Disk) (retained eventlog.Ranges, durableHeight uint64, err error) {
	const pairSize = 16
	value, err := d.Get(disk.TableHistoryRanges.EncodeKey())
	if err != nil && !errors.Is(err, disk.ErrNotFound) {
		return nil, 0, err
	}
	for pair := range slices.Chunk(value, pairSize) {
		var heights eventlog.HeightRange
		if err := disk.DecodeIntegers(pair, &heights.First, &heights.Last); err != nil {
			return nil, 0, err
		}
		retained = retained.Union(heights)
		durableHeight = max(durableHeight, heights.Last)
	}
	return retained, durableHeight, nil
}

// commitRanges commits batch with the durable part of retained. The caller holds h.writerMutex.
func (h *History) commitRanges(batch disk.Batch, retained eventlog.Ranges) error {
	value := disk.AppendIntegers(nil, h.writer.durableHeight+1, h.writer.durableHeight)
	for _, heights := range retained.Intersect(eventlog.HeightRange{Last: h.writer.durableHeight}) {
		value = disk.AppendIntegers(value, heights.First, heights.Last)
	}
	batch.Set(disk.TableHistoryRanges.EncodeKey(), value)
	return h.disk.Commit(batch)
}

// GetRanges returns exactly the heights that the history has, and the height that the next Append follows.
func (h *History) GetRanges() (retained eventlog.Ranges, lastHeight uint64) {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	return h.retained, h.lastHeight
}

func (h *History) getRetained() eventlog.Ranges {
	retained, _ := h.GetRanges()
	return retained
}

// removeHeights waits for running queries, which then cannot miss a height that they report as searched.
func (h *History) removeHeights(heights eventlog.HeightRange) {
	h.removalMutex.Lock()
	defer h.removalMutex.Unlock()
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	h.retained = h.retained.Subtract(heights)
	h.directories.Clear() // Fill would store these heights at other offsets.
}

// Prune commits batch together with the removal of heights, below which nothing is retained.
func (h *History) Prune(batch disk.Batch, heights eventlog.HeightRange) error {
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	heights.Last = min(heights.Last, h.writer.durableHeight)
	h.removeHeights(heights)
	batch.DeleteRange(disk.TableEventDirectory.EncodeKey(heights.First), disk.TableEventDirectory.EncodeKey(heights.Last+1))
	// The commit comes first, so that a crash cannot leave a range that claims removed files.
	if err := h.commitRanges(batch, h.getRetained()); err != nil {
		return err
	}
	h.writer.files = slices.DeleteFunc(h.writer.files, func(file eventFile) bool {
		return file.maxHeight <= heights.Last && h.disk.RemoveFile(file.id.formatFileName()) == nil
	})
	return cmp.Or(h.disk.Err(), h.index.Prune(heights.Last+1))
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
	if err := h.commitRanges(batch, h.getRetained()); err != nil {
		return err
	}
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	h.lastHeight = height
	return nil
}

// Fill commits batch together with the events of consecutive blocks from firstHeight, all within a gap.
// Lookups search them after the next RepairIndex.
func (h *History) Fill(batch disk.Batch, firstHeight uint64, blocks [][]protocol.EncodedEvent) error {
	heights := eventlog.HeightRange{First: firstHeight, Last: firstHeight + uint64(len(blocks)) - 1}
	if retained, lastHeight := h.GetRanges(); heights.Last > lastHeight || len(retained.Intersect(heights)) > 0 {
		return fmt.Errorf("heights %d to %d are not within a gap of the history, which has %s", heights.First, heights.Last, retained)
	}
	// An existing file of this name has only heights of the gap, so nothing refers to it.
	id := fileID{heights.First, heights.Last}
	file, err := h.disk.CreateRecordFile(id.formatFileName())
	if err != nil {
		return err
	}
	for index, events := range blocks {
		appendBlock(file, id, batch, firstHeight+uint64(index), events)
	}
	if err := file.Close(); err != nil {
		return err
	}
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	if err := h.commitRanges(batch, h.getRetained().Union(heights)); err != nil {
		return err
	}
	h.writer.files = append(h.writer.files, eventFile{id, heights.Last})
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	h.retained = h.retained.Union(heights)
	return nil
}
