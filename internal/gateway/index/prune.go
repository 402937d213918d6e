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

// PruneBelow removes the blocks below firstHeight, but see pin. It reads every key by transaction and by address, so
// the caller should let a fraction of the retention period pass between calls.
func (x *Index) PruneBelow(ctx context.Context, firstHeight uint64) error {
	if err := x.WriteTail(); err != nil {
		return err
	}
	pins, err := x.updatePins(ctx, firstHeight)
	if err != nil {
		return err
	}
	if err := x.shrinkCoverage(firstHeight); err != nil {
		return err
	}
	if err := x.deleteBlocks(firstHeight, pins.listHeights()); err != nil {
		return err
	}
	x.directories.Clear()
	x.events.Purge()
	defer x.outcomeGeneration.Add(1)
	isChangeExpired := func(key, _ []byte) bool { return getChangeHeight(key) < firstHeight }
	expiryChecks := map[disk.Table]func(key, value []byte) bool{
		tableChange:     isChangeExpired,
		tableUncredited: isChangeExpired,
		tableOutcome:    func(key, _ []byte) bool { return binary.BigEndian.Uint64(key[len(key)-16:]) < firstHeight },
		tableTransaction: func(_, value []byte) bool {
			location, _ := decodeTransactionLocation(value)
			return location.height < firstHeight && !pins.hasTransfer(location)
		},
	}
	for table, isExpired := range expiryChecks {
		if err := x.sweepTable(ctx, table, isExpired); err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) shrinkCoverage(firstHeight uint64) error {
	x.coverageMutex.Lock()
	defer x.coverageMutex.Unlock()
	previous := x.coverage.Load()
	x.updateRanges(func(ranges eventlog.Ranges) eventlog.Ranges {
		return ranges.Subtract(eventlog.HeightRange{Last: firstHeight - 1})
	})
	x.updateTail(func(blocks tail) tail {
		return slices.DeleteFunc(blocks, func(block *tailBlock) bool { return block.isWritten && block.Height() < firstHeight })
	})
	isPruned := func(entry settlement) bool { return entry.Height < firstHeight }
	return x.storeCoverage(&coverage{
		ranges:     previous.ranges.Intersect(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64}),
		unresolved: slices.DeleteFunc(slices.Clone(previous.unresolved), isPruned),
	})
}

func (x *Index) deleteBlocks(firstHeight uint64, pinnedHeights []uint64) error {
	x.uncreditedMutex.Lock()
	defer x.uncreditedMutex.Unlock()
	covered, err := x.readUncreditedRanges()
	if err != nil {
		return err
	}
	batch := x.disk.NewBatch()
	if len(covered) > 0 {
		writeUncreditedRanges(batch, covered.Intersect(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64}))
	}
	var startHeight uint64
	for _, keptHeight := range append(pinnedHeights, firstHeight) {
		for _, table := range []disk.Table{tableBody, tableDirectory, tableBatchTransactions, tableTime} {
			if startHeight < keptHeight {
				batch.DeleteRange(table.EncodeKey(startHeight), table.EncodeKey(keptHeight))
			}
		}
		startHeight = keptHeight + 1
	}
	return x.disk.CommitUnsynced(batch)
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

// excludePruned returns the part of searched, the ranges from before a search, that is still indexed.
// PruneBelow shrinks the coverage before it deletes a key, so the search saw every key of that part.
func (x *Index) excludePruned(searched eventlog.Ranges) eventlog.Ranges {
	current := x.GetRanges()
	if len(current) == 0 {
		return nil
	}
	return searched.Intersect(eventlog.HeightRange{First: current[0].First, Last: math.MaxUint64})
}
