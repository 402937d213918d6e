package relayrpc

import (
	"math"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

func convertPosition(id protocol.BatchID) *proofrelayv1.BatchPosition {
	return &proofrelayv1.BatchPosition{StreamId: id.StreamID, BatchIndex: id.BatchIndex}
}

func convertStream(channels *channel.State, streamID uint64) *proofrelayv1.SendWatermark {
	state, _ := channels.GetSendState(streamID)
	outgoing, _ := channels.GetChannel(streamID)
	return &proofrelayv1.SendWatermark{
		StreamId:       streamID,
		Ordered:        outgoing.Ordered || protocol.IsOrderedSharedStream(streamID),
		NextSequence:   state.NextSequence,
		NextBatchIndex: state.NextBatchIndex,
		SettledBelow:   state.SettledBelow,
		ClosedAt:       state.ClosedAt,
		NeedsReceipt:   channels.NeedsReceipt(streamID),
	}
}

func convertReceiveState(streamID uint64, state protocol.ReceiveState, version protocol.Version) *proofrelayv1.ReceiveWatermark {
	return &proofrelayv1.ReceiveWatermark{
		StreamId:             streamID,
		PrunedBelow:          state.PrunedBelow,
		NextSequence:         state.NextSequence,
		AcceptsReceivedBelow: version >= protocol.Version3,
	}
}

func convertBatch(state *ledger.State, batch *channel.Batch) *proofrelayv1.OutgoingBatch {
	converted := &proofrelayv1.OutgoingBatch{
		StreamId:      batch.StreamID,
		BatchIndex:    batch.BatchIndex,
		FirstSequence: batch.FirstSequence,
		PacketCount:   uint32(batch.PacketCount),
		SourceHeight:  batch.SourceHeight,
		BodyBytes:     uint32(len(batch.Body)),

		ReceiptProven:      batch.IsCompacted(),
		AcceptsBareReceipt: batch.AcceptsBareReceipt(state.Version()),
	}
	if batch.Settled.Count() > 0 {
		converted.Settled = batch.Settled
	}
	if protocol.IsSharedStream(batch.StreamID) {
		commitment := batch.ComputeCommitment(state.Parameters().Outbound())
		converted.Commitment = commitment[:]
	}
	if height := state.GetMaxDeclinedTimeoutHeight(batch.StreamID); height != math.MaxUint64 {
		converted.MaxDeclinedTimeoutHeight = height
	}
	heights := listRefundHeights(state.Channels(), batch)
	for index, height := range heights {
		if index == 0 || height != heights[index-1] {
			converted.TimeoutHeights = append(converted.TimeoutHeights, height)
			converted.TimeoutRunLengths = append(converted.TimeoutRunLengths, 0)
		}
		converted.TimeoutRunLengths[len(converted.TimeoutRunLengths)-1]++
	}
	return converted
}

// listRefundHeights returns, for each packet, the lowest proof height that refunds it unless it is
// credited. Folding closed_at and the order of each channel into it keeps channels out of the listing.
func listRefundHeights(channels *channel.State, batch *channel.Batch) []uint64 {
	if !batch.Ordered {
		return batch.TimeoutHeights
	}
	heights := make([]uint64, 0, batch.PacketCount)
	lowestHeights := make(map[uint64]uint64, len(batch.Runs)) // of the unsettled packets so far, by channel ID
	for _, run := range batch.Runs {
		closedAt := channels.GetClosedAt(run.ChannelID)
		lowestHeight, found := lowestHeights[run.ChannelID]
		if !found {
			lowestHeight = math.MaxUint64
		}
		for offset := range uint64(run.PacketCount) {
			index := len(heights)
			height := min(lowestHeight, batch.TimeoutHeights[index])
			if run.FirstSequence+offset >= closedAt {
				height = 0
			}
			if !batch.Settled.IsSet(index) {
				lowestHeight = height
			}
			heights = append(heights, height)
		}
		lowestHeights[run.ChannelID] = lowestHeight
	}
	return heights
}
