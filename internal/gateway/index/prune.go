package index

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// deletionsPerBatch bounds the memory of a sweep.
const deletionsPerBatch = 4096

// GetPrunedHeight returns the argument of the last PruneBelow, or 0.
func (x *Index) GetPrunedHeight() uint64 { return x.firstHeight.Load() }

// PruneBelow removes the blocks below firstHeight, except those of listUnsettledOldHeights. It reads every key by transaction
// and by address, so the caller should let a fraction of the retention period pass between calls.
func (x *Index) PruneBelow(ctx context.Context, firstHeight uint64) error {
	if err := x.WriteTail(); err != nil {
		return err
	}
	kept, err := x.listUnsettledOldHeights(ctx, firstHeight)
	if err != nil {
		return err
	}
	kept = kept.Union(eventlog.HeightRange{First: firstHeight, Last: math.MaxInt64})
	if err := x.shrinkCoverage(firstHeight, kept); err != nil {
		return err
	}
	if err := x.deleteBlocks(firstHeight, kept); err != nil {
		return err
	}
	x.directories.Clear()
	x.events.Purge()
	defer x.outcomeGeneration.Add(1)
	isChangeExpired := func(key, _ []byte) bool { return !kept.Contains(getChangeHeight(key)) }
	expiryChecks := map[disk.Table]func(key, value []byte) bool{
		tableChange:     isChangeExpired,
		tableUncredited: isChangeExpired,
		tableOutcome:    func(key, _ []byte) bool { return !kept.Contains(binary.BigEndian.Uint64(key[len(key)-16:])) },
		tableTransaction: func(_, value []byte) bool {
			location, _ := decodeTransactionLocation(value)
			return !kept.Contains(location.height)
		},
	}
	for table, isExpired := range expiryChecks {
		if err := x.sweepTable(ctx, table, isExpired); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) shrinkCoverage(firstHeight uint64, kept eventlog.Ranges) error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	previous := x.coverage.Load()
	isPruned := func(entry settlement) bool { return !kept.Contains(entry.Height) }
	err := x.storeCoverage(&coverage{
		ranges:     previous.ranges.Overlap(kept),
		unresolved: slices.DeleteFunc(slices.Clone(previous.unresolved), isPruned),
	})
	x.updateTail(func(blocks tail) tail {
		return slices.DeleteFunc(blocks, func(block *tailBlock) bool { return block.isWritten && block.Height() < firstHeight })
	})
	x.firstHeight.Store(firstHeight)
	return err
}

func (x *Index) deleteBlocks(firstHeight uint64, kept eventlog.Ranges) error {
	x.uncreditedMutex.Lock()
	defer x.uncreditedMutex.Unlock()
	covered, err := x.readRanges(tableUncreditedCoverage)
	if err != nil {
		return err
	}
	batch := x.disk.NewBatch()
	if len(covered) > 0 {
		writeRanges(batch, tableUncreditedCoverage, covered.Overlap(kept))
	}
	removed := kept.Complement(eventlog.HeightRange{First: 1, Last: firstHeight})
	for _, heights := range removed {
		for _, table := range []disk.Table{tableBatchTransactions, tableTime} {
			batch.DeleteRange(table.EncodeKey(heights.First), table.EncodeKey(heights.Last+1))
		}
	}
	if err := x.disk.CommitUnsynced(batch); err != nil {
		return err
	}
	return x.Archive.DropSegments(removed...)
}

func (x *Index) sweepTable(ctx context.Context, table disk.Table, isExpired func(key, value []byte) bool) error {
	batch := x.disk.NewBatch()
	deletionCount := 0
	err := x.disk.Scan(table.EncodeKey(), table.EncodeUpperBound(), func(key, value []byte) (bool, error) {
		if !isExpired(key, value) {
			return true, ctx.Err()
		}
		batch.Delete(key)
		if deletionCount++; deletionCount%deletionsPerBatch != 0 {
			return true, nil
		}
		full := batch
		batch = x.disk.NewBatch()
		return true, x.disk.CommitUnsynced(full)
	})
	if err != nil {
		return err
	}
	return x.disk.CommitUnsynced(batch)
}

// excludeRemoved returns the part of searched, the ranges from before a search, that is still indexed. A height leaves the
// ranges before it loses a key or its block, so the search saw everything of that part.
func (x *Index) excludeRemoved(searched eventlog.Ranges) eventlog.Ranges {
	return searched.Overlap(x.GetRanges())
}
