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
// have delivered it.
//
// Below that range it keeps a block from before protocol version 4 until it has seen the settlement of all its batches.
// Earlier releases stored such blocks singly, they may be the last copies, and their refunds name no account without them.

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
		if isSettled, err := x.isBlockSettledBelow(height, heights.Last); !isSettled {
			return height, err
		}
	}
	return heights.Last, ctx.Err()
}

// listUnsettledOldHeights returns the heights below the latest range, from before protocol version 4, that sent a batch which
// was not fully settled below endHeight.
func (x *Index) listUnsettledOldHeights(ctx context.Context, endHeight uint64) (unsettled eventlog.Ranges, _ error) {
	ranges := x.GetRanges()
	for _, heights := range ranges[:max(len(ranges), 1)-1] {
		for height := heights.First; height <= heights.Last && ctx.Err() == nil; height++ {
			stamp, err := x.readStamp(height)
			if err != nil || stamp.version >= protocol.Version4 {
				return unsettled, err
			}
			if isSettled, err := x.isBlockSettledBelow(height, endHeight); err != nil {
				return nil, err
			} else if !isSettled {
				unsettled = unsettled.Union(eventlog.HeightRange{First: height, Last: height})
			}
		}
	}
	return unsettled, ctx.Err()
}

func (x *Index) isBlockSettledBelow(height, endHeight uint64) (bool, error) {
	_, events, err := x.ReadEvents(height, protocol.EventBatchSent)
	for _, event := range events {
		if isSettled, err := x.isSettledBelow(event.(*protocol.BatchSent), endHeight); !isSettled {
			return false, err
		}
	}
	return err == nil, err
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
