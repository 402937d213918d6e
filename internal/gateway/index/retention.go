package index

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// A gateway with a retention keeps one range of heights per ledger. That starts early enough to hold every block of
// each transfer that was unsettled at the expiry time: its saving block, and on the other ledger every block that can
// have delivered it.
//
// Damage or an outage splits that range. Its part below the latest range is then kept, and the gap is copied, only if such a
// transfer needs them. The gap may hold a settlement, so only the ledger's state shows that a transfer is unsettled.
//
// Below that range it keeps a block from before protocol version 4 until it has seen the settlement of all its batches.
// Earlier releases stored such blocks singly, they may be the last copies, and their refunds name no account without them.

// ListSplitHeights returns the heights below latest, the latest range, that damage or an outage has split from it. They include
// the damaged ones, and exclude single blocks from before protocol version 4.
func (x *Index) ListSplitHeights(latest eventlog.HeightRange) eventlog.Ranges {
	covered := x.coverage.Load().ranges.Merge(x.GetRanges()).Union(latest)
	contiguous, _ := covered.FindRange(latest.First)
	lastOldHeight := min(x.Archive.GetLastInlineHeight(), math.MaxInt64)
	return covered.Intersect(eventlog.HeightRange{First: min(contiguous.First, lastOldHeight+1), Last: latest.First - 1})
}

// SplitQuery is the argument of FindNeededSplitHeight.
type SplitQuery struct {
	Latest eventlog.HeightRange
	// Split is part of ListSplitHeights(Latest).
	Split      eventlog.Ranges
	ExpiryTime time.Time
	// IsInFlight reports whether the ledger's state has the batch. It returns once the index has the block of that state.
	IsInFlight func(context.Context, protocol.BatchID) (bool, error)
}

// FindNeededSplitHeight returns the first height of query.Split that sent a batch which was unsettled at the expiry time, or
// whose block is lost. It returns 0 if there is none.
func (x *Index) FindNeededSplitHeight(ctx context.Context, query SplitQuery) (uint64, error) {
	firstRecentHeight, err := x.FindHeightByConsensusTime(query.Latest, query.ExpiryTime)
	if err != nil {
		return 0, err
	}
	for _, heights := range query.Split.Intersect(eventlog.HeightRange{First: x.unsettledHeight.Load(), Last: math.MaxUint64}) {
		for height := heights.First; height <= heights.Last && ctx.Err() == nil; height++ {
			if isNeeded, err := x.isSplitHeightNeeded(ctx, query, height, firstRecentHeight); err != nil {
				return 0, err
			} else if isNeeded {
				x.unsettledHeight.Store(height)
				return height, nil
			}
		}
	}
	return 0, ctx.Err()
}

func (x *Index) isSplitHeightNeeded(ctx context.Context, query SplitQuery, height, firstRecentHeight uint64) (bool, error) {
	if !x.GetRanges().Contains(height) {
		return true, nil
	}
	_, events, err := x.ReadEvents(height, protocol.EventBatchSent)
	for _, event := range events {
		sent := event.(*protocol.BatchSent)
		if isSettled, err := x.isSettledBelow(sent, firstRecentHeight); err != nil {
			return false, err
		} else if isSettled {
			continue
		}
		if isInFlight, err := query.IsInFlight(ctx, sent.Batch.BatchID); err != nil || isInFlight {
			return isInFlight, err
		}
		positions, _, err := x.FindBatchEvents(protocol.EventBatchSettled, sent.Batch.BatchID)
		if first := x.GetLatestRange().First; err == nil && first > query.Latest.First {
			err = x.describeMissingHeight(first - 1) // A new gap may hold the settlement.
		}
		isRecent := func(position eventlog.EventPosition) bool { return position.Height >= firstRecentHeight }
		if err != nil || slices.ContainsFunc(positions, isRecent) {
			return err == nil, err
		}
	}
	return false, err
}

// MayFollowDelivery reports whether a block up to that of summary can have delivered a batch that the other ledger's index keeps
// as unsettled. isKnown is false until that index has looked for one.
func (x *Index) MayFollowDelivery(summary *protocol.BlockSummary) (mayFollow, isKnown bool) {
	// A delivery needs a verified header at or above the height that sent its batch.
	unsettledHeight := x.counterparty.unsettledHeight.Load()
	return summary.ClientHeight >= unsettledHeight, unsettledHeight != 0
}

// FindFirstRetainedHeight returns the lowest of heights, the latest range, that must be kept if the blocks before expiryTime have
// expired. It is never above the latest block. The caller has found no needed height below heights.
func (x *Index) FindFirstRetainedHeight(ctx context.Context, heights eventlog.HeightRange, expiryTime time.Time) (uint64, error) {
	firstRecentHeight, err := x.FindHeightByConsensusTime(heights, expiryTime)
	if err != nil {
		return 0, err
	}
	heights.Last = min(firstRecentHeight, heights.Last)
	if heights.Last, err = x.findUnsettledHeight(ctx, heights); err != nil {
		return 0, err
	}
	x.unsettledHeight.Store(heights.Last)
	firstDeliveringHeight, err := searchHeights(heights, func(height uint64) (isBefore bool, _ error) {
		_, summaries, err := x.ReadEvents(height, protocol.EventBlockSummary)
		if len(summaries) == 0 {
			return false, err
		}
		mayFollow, _ := x.MayFollowDelivery(summaries[0].(*protocol.BlockSummary))
		return !mayFollow, err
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
	for _, heights := range ranges[:max(len(ranges), 1)-1].Intersect(eventlog.HeightRange{Last: x.Archive.GetLastInlineHeight()}) {
		for height := heights.First; height <= heights.Last && ctx.Err() == nil; height++ {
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
