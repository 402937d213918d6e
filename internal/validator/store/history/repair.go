package history

import (
	"cmp"
	"errors"

	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/validator/store/keyindex"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// probesPerPass spreads the check of all segments over many blocks, since a disk may be slow.
const probesPerPass = 4

// RemoveDamaged turns unreadable heights into a gap, which Fill can close, and returns them. It examines
// the segments in which a read has failed, after reading the ends of a few that existed at Open.
func (h *History) RemoveDamaged() (damaged eventlog.Ranges, err error) {
	for count := 0; count < probesPerPass && len(h.unprobed) > 0; count++ {
		height := h.unprobed[len(h.unprobed)-1].Last
		h.archive.ProbeSegment(height)
		h.unprobed = h.unprobed.Subtract(layout.GetSegmentHeights(height))
	}
	if err := h.disk.Err(); err != nil {
		return nil, err
	}
	damaged, err = h.archive.RemoveDamaged()
	return damaged, h.convertReadError(0, err)
}

// restoreReplayedBlock adds a block at or below the end of the history to the archive, if that has lost it. The replay may
// have produced its last copy. The next Sync makes it durable.
func (h *History) restoreReplayedBlock(height uint64, events []protocol.EncodedEvent, entriesHashes []protocol.Hash) error {
	h.writerMutex.Lock()
	defer h.writerMutex.Unlock()
	if height < h.getBounds().First || h.getRetained().Contains(height) {
		return nil
	}
	header, err := h.readHeader(height)
	if err != nil {
		return err
	}
	return h.appendToArchive(height, header, events, entriesHashes)
}

// RestoreHashes gives the archive the hashes and commits of some missing blocks whose headers are in the block log, and
// reports whether more may remain. Without a lost block's hash, no earlier block in the same peak of the accumulator could
// be verified. logged bounds the heights of the log.
func (h *History) RestoreHashes(logged eventlog.HeightRange) (hasMore bool, err error) {
	retained, lastHeight := h.GetRanges()
	firstHeight := h.accumulatorFirstHeight.Load()
	missing := retained.Complement(eventlog.HeightRange{First: max(firstHeight, logged.First), Last: min(lastHeight, logged.Last)})
	h.restored = h.restored.Overlap(missing) // A height that is lost again is looked up again.
	pending := missing.Overlap(h.restored.Complement(logged))
	if firstHeight == 0 || len(pending) == 0 {
		return false, nil
	}
	heights := pending[len(pending)-1]
	heights.First = max(heights.First, max(heights.Last, maxUnflushedBlocks)-maxUnflushedBlocks)
	h.restored = h.restored.Union(heights)
	return true, h.changeArchive(func() error {
		err := h.passFirstHeight()
		for height := heights.First; height <= heights.Last && err == nil; height++ {
			// The log lacks the heights that a snapshot skipped. An I/O error is sticky.
			if encoded, readErr := h.readHeader(height); readErr == nil {
				if header, decodeErr := lightclient.DecodeHeader(encoded); decodeErr == nil {
					err = h.archive.AppendCommit(header)
				}
			}
		}
		return cmp.Or(err, h.archive.Sync())
	})
}

// MigrateOldEvents moves some heights from the event files of an earlier release to the archive. It returns those that
// were unreadable and are now a gap, and whether any height remains.
func (h *History) MigrateOldEvents() (damaged eventlog.Ranges, hasMore bool, err error) {
	if len(h.oldEvents.GetRanges()) == 0 || h.disk.Err() != nil {
		return nil, false, nil
	}
	exported, damaged, err := h.oldEvents.Export(h.archive, func(height uint64) ([]byte, error) {
		header, err := h.readHeader(height)
		if errors.Is(err, disk.ErrNotFound) {
			err = disk.ErrCorrupt
		}
		return header, err
	})
	if err != nil {
		return nil, false, h.convertReadError(exported.Last, err)
	}
	h.removalMutex.Lock()
	defer h.removalMutex.Unlock()
	err = h.removeOldEvents(exported)
	return damaged, len(h.oldEvents.GetRanges()) > 0, err
}

func (h *History) removeOldEvents(heights eventlog.HeightRange) error {
	return cmp.Or(h.oldEvents.Remove(heights), h.declareConverting())
}

// declareConverting also writes the manifest, because a copy of the directory does not verify while that lists any height.
func (h *History) declareConverting() error {
	h.archive.DeclareConverting(h.oldEvents.GetRanges())
	return h.changeArchive(h.archive.Sync)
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
