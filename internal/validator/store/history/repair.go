package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
)

// probesPerPass spreads the check of all event files over many blocks, since a disk may be slow.
const probesPerPass = 4

// listProbeHeights returns the last retained height that each file can hold, and the one before the
// file. Whichever file is truncated or missing, it then holds the last event of one of those heights.
func listProbeHeights(files []eventFile, retained eventlog.Ranges) (heights []uint64) {
	for _, r := range retained {
		heights = append(heights, r.Last)
	}
	for _, file := range files {
		heights = append(heights, file.maxHeight, file.id.firstHeight-1)
	}
	slices.Sort(heights)
	return slices.DeleteFunc(slices.Compact(heights), func(height uint64) bool { return !retained.Contains(height) })
}

// RemoveDamaged turns unreadable heights into a gap, which Fill can close, and returns them. It examines
// the file in which a read last failed, after reading the ends of a few files that existed at Open.
func (h *History) RemoveDamaged() (damaged eventlog.Ranges, err error) {
	for range probesPerPass {
		if last := len(h.probeHeights) - 1; last >= 0 && h.suspectHeight.Load() == 0 {
			if block, err := h.openBlock(h.probeHeights[last]); err == nil && len(block.events) > 0 {
				_, _ = block.readBodies(len(block.events) - 1) // A failure sets suspectHeight.
			}
			h.probeHeights = h.probeHeights[:last]
		}
	}
	suspectHeight := h.suspectHeight.Load()
	if suspectHeight == 0 {
		return nil, nil
	}
	defer h.suspectHeight.Store(0)
	// The writer must not continue in a file that may be damaged.
	if err := h.Sync(); err != nil {
		return nil, err
	}
	damaged = h.findDamagedHeights(suspectHeight)
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	for _, heights := range damaged {
		h.removeHeights(heights)
	}
	return damaged, h.commitRanges(h.disk.NewBatch(), h.getRetained())
}

// findDamagedHeights reads every block in the file that holds suspectHeight.
func (h *History) findDamagedHeights(suspectHeight uint64) (damaged eventlog.Ranges) {
	suspect, err := h.openBlock(suspectHeight)
	if err != nil {
		return nil
	}
	lastHeight := cmp.Or(suspect.file.lastHeight, suspect.file.firstHeight+maxUnflushedBlocks)
	for height := suspect.file.firstHeight; height <= lastHeight; height++ {
		block, err := h.openBlock(height)
		if err != nil || block.file != suspect.file {
			continue
		}
		for eventIndex := range block.events {
			if _, err := block.readBodies(eventIndex); errors.Is(err, disk.ErrCorrupt) {
				damaged = damaged.Union(eventlog.HeightRange{First: height, Last: height})
				break
			}
		}
	}
	return damaged
}

// RepairIndex computes one run for the newest retained heights that the index does not cover: those of
// Fill, of a lost or corrupt run, or for which format version 1 wrote no run because they had no key.
// It reports whether there were any.
func (h *History) RepairIndex() (hasWritten bool, err error) {
	if err := h.index.RemoveDamaged(); err != nil {
		return false, err
	}
	h.writerMutex.Lock()
	unindexed := h.getRetained().Intersect(eventlog.HeightRange{Last: h.writer.durableHeight})
	h.writerMutex.Unlock()
	for _, indexed := range h.index.GetRanges() {
		unindexed = unindexed.Subtract(indexed)
	}
	if len(unindexed) == 0 {
		return false, nil
	}
	newest := unindexed[len(unindexed)-1]
	var entries []keyindex.Entry
	height := newest.Last
	for ; height >= newest.First && newest.Last-height < maxUnflushedBlocks && len(entries) < maxUnflushedEntries; height-- {
		block, err := h.openBlock(height)
		if err == nil {
			entries, err = block.appendIndexEntries(entries)
		}
		if err != nil {
			return false, err
		}
	}
	return true, h.index.AddRun(eventlog.HeightRange{First: height + 1, Last: newest.Last}, entries)
}
