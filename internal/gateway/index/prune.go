package index

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// A gateway with a retention keeps one range of heights per ledger. That starts early enough to hold every block of
// each transfer that was unsettled at the expiry time: its saving block, and on the other ledger every block that can
// have delivered it. So no query has to reason about a transfer with a part of its blocks.

// deletionsPerBatch bounds the memory of a sweep.
const deletionsPerBatch = 4096

// FindFirstRetainedHeight returns the lowest height of the latest range that must be kept if the blocks before
// expiryTime have expired. It is never above the latest block.
func (x *Index) FindFirstRetainedHeight(ctx context.Context, expiryTime time.Time) (uint64, error) {
	heights := x.GetLatestRange()
	firstRecentHeight, err := x.FindHeightByConsensusTime(heights, expiryTime)
	if err != nil {
		return 0, err
	}
	heights.Last = min(firstRecentHeight, heights.Last)
	if heights.Last, err = x.findUnsettledHeight(ctx, heights); err != nil {
		return 0, err
	}
	x.unsettledHeight.Store(heights.Last)
	// A delivery needs a verified header at or above the height that sent its batch.
	firstDeliveringHeight, err := searchHeights(heights, func(height uint64) (isBefore bool, _ error) {
		_, summaries, err := x.ReadEvents(height, protocol.EventBlockSummary)
		return len(summaries) > 0 && summaries[0].(*protocol.BlockSummary).ClientHeight < x.counterparty.unsettledHeight.Load(), err
	})
	return max(firstDeliveringHeight-1, heights.First), err
}

// findUnsettledHeight returns the first of heights that sent a batch which was not fully settled below heights.Last, or
// else heights.Last.
func (x *Index) findUnsettledHeight(ctx context.Context, heights eventlog.HeightRange) (uint64, error) {
	for height := heights.First; height < heights.Last && ctx.Err() == nil; height++ {
		_, events, err := x.ReadEvents(height, protocol.EventBatchSent)
		if err != nil {
			return 0, err
		}
		for _, event := range events {
			if isSettled, err := x.isSettledBelow(event.(*protocol.BatchSent), heights.Last); !isSettled {
				return height, err
			}
		}
	}
	return heights.Last, ctx.Err()
}

func (x *Index) isSettledBelow(sent *protocol.BatchSent, endHeight uint64) (bool, error) {
	positions, _, err := x.FindBatchEvents(protocol.EventBatchSettled, sent.Batch.BatchID)
	if err != nil {
		return false, err
	}
	settledCount := 0
	for _, position := range positions {
		settled, err := readTypedEvent[*protocol.BatchSettled](x, position)
		if err != nil {
			return false, err
		}
		if position.Height < endHeight && settled.Batch == sent.Batch {
			settledCount += settled.Acknowledged.Count() + settled.Refunded.Count()
		}
	}
	// Only an ordered batch can have a close marker, which is never settled.
	if sent.Batch.Ordered {
		err = sent.Batch.ScanPackets(sent.Packets, func(_ int, packet protocol.Packet, _ []byte) {
			if packet.IsCloseMarker() {
				settledCount++
			}
		})
	}
	return err == nil && settledCount >= sent.Batch.PacketCount, err
}

// PruneBelow removes the blocks below firstHeight. It reads every key by transaction and by address, so the caller
// should let a fraction of the retention period pass between calls.
func (x *Index) PruneBelow(ctx context.Context, firstHeight uint64) error {
	if err := x.WriteTail(); err != nil {
		return err
	}
	if err := x.shrinkCoverage(firstHeight); err != nil {
		return err
	}
	if err := x.deleteBlocks(firstHeight); err != nil {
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
			return location.height < firstHeight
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
	isPruned := func(entry settlement) bool { return entry.Height < firstHeight }
	err := x.storeCoverage(&coverage{
		ranges:     previous.ranges.Intersect(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64}),
		unresolved: slices.DeleteFunc(slices.Clone(previous.unresolved), isPruned),
	})
	x.updateTail(func(blocks tail) tail {
		return slices.DeleteFunc(blocks, func(block *tailBlock) bool { return block.isWritten && block.Height() < firstHeight })
	})
	x.firstHeight.Store(firstHeight)
	return err
}

func (x *Index) deleteBlocks(firstHeight uint64) error {
	x.uncreditedMutex.Lock()
	defer x.uncreditedMutex.Unlock()
	covered, err := x.readRanges(tableUncreditedCoverage)
	if err != nil {
		return err
	}
	batch := x.disk.NewBatch()
	if len(covered) > 0 {
		writeRanges(batch, tableUncreditedCoverage, covered.Intersect(eventlog.HeightRange{First: firstHeight, Last: math.MaxUint64}))
	}
	for _, table := range []disk.Table{tableBatchTransactions, tableTime} {
		batch.DeleteRange(table.EncodeKey(), table.EncodeKey(firstHeight))
	}
	if err := x.disk.CommitUnsynced(batch); err != nil {
		return err
	}
	return x.Archive.DropBelow(firstHeight)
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
