package channel

import (
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Settlement is the planned effect of an AcknowledgeBatch or a TimeoutBatch.
type Settlement struct {
	// Batch is the batch before the settlement.
	Batch *Batch
	// Acknowledged and Refunded are disjoint from each other and from Batch.Settled. Both are empty if the
	// settlement only proves the receipt.
	Acknowledged protocol.Bitmap
	Refunded     protocol.Bitmap
	// Progress is the number of the batch's packets that are settled afterwards, plus 1 if the settlement
	// deletes a batch that NeedsReceipt.
	Progress      int
	deletesBatch  bool
	compactsBatch bool
}

// PlanSettlement evaluates the settlement rule for message, an AcknowledgeBatch or a TimeoutBatch of a
// batch sent on outbound, in a block of version. maxDeclinedTimeoutHeight bounds the timeouts of a batch that has a receipt.
func (v View) PlanSettlement(
	outbound protocol.Route, message *protocol.RelayMessage, version protocol.Version, maxDeclinedTimeoutHeight uint64,
) (Settlement, error) {
	batch, found := v.GetBatch(message.Batch.BatchID)
	if !found {
		return Settlement{}, ErrNotInFlight
	}
	credited := message.Receipt
	if protocol.IsSharedStream(batch.StreamID) && message.ReceiptCommitment != batch.ComputeCommitment(outbound) {
		// The receipt answers a batch from the other side of a fork. It keeps this one from being delivered.
		credited = nil
	}
	maxTimeoutHeight := uint64(math.MaxUint64)
	if len(message.Receipt) > 0 {
		maxTimeoutHeight = maxDeclinedTimeoutHeight
	}
	settlement := v.settlePackets(batch, credited, message.Height, maxTimeoutHeight)
	settlement.Progress = batch.Settled.Count() + settlement.Acknowledged.Count() + settlement.Refunded.Count()
	settlement.deletesBatch = settlement.Progress == batch.PacketCount
	if settlement.deletesBatch && v.NeedsReceipt(batch.StreamID) {
		if message.Kind == protocol.RelayAcknowledgeBatch {
			settlement.Progress++
		} else {
			// A receipt from the other side of a fork is not retained, so it can be pruned once it is proven.
			settlement.deletesBatch = version >= protocol.Version3 && batch.IsCompacted()
		}
	}
	hasReceipt := !message.ReceiptCommitment.IsZero()
	if settlement.Progress == batch.Settled.Count() && (!hasReceipt || !batch.AcceptsBareReceipt(version)) {
		return Settlement{}, ErrNothingToSettle
	}
	settlement.compactsBatch = batch.IsCompacted() || hasReceipt
	return settlement, nil
}

// settlePackets decides each unsettled packet. credited has the packets that the destination had credited
// at proofHeight. A refund is safe because no later block can credit the packet: it has expired, its batch
// has its only receipt, or it follows a refunded packet of its ordered channel.
func (v View) settlePackets(batch *Batch, credited protocol.Bitmap, proofHeight, maxTimeoutHeight uint64) Settlement {
	settlement := Settlement{
		Batch:        batch,
		Acknowledged: protocol.NewBitmap(batch.PacketCount),
		Refunded:     protocol.NewBitmap(batch.PacketCount),
	}
	hasRefund := map[uint64]bool{} // by channel ID
	for firstIndex, run := range iterateRuns(batch.Runs) {
		followsRefund := hasRefund[run.ChannelID]
		for offset := range run.PacketCount {
			index := firstIndex + offset
			timeoutHeight := min(batch.TimeoutHeights[index], maxTimeoutHeight)
			sequence := run.FirstSequence + uint64(offset)
			switch {
			case batch.Settled.IsSet(index):
			case credited.IsSet(index):
				settlement.Acknowledged.Set(index)
			case proofHeight >= timeoutHeight, batch.Ordered && (followsRefund || sequence >= v.GetClosedAt(run.ChannelID)):
				settlement.Refunded.Set(index)
				followsRefund = true
			}
		}
		if batch.Ordered && followsRefund {
			hasRefund[run.ChannelID] = true
		}
	}
	return settlement
}

// ApplySettlement marks the packets as settled, closes the ordered channels that had a refund, and deletes
// the batch if it is finished.
func (e *Editor) ApplySettlement(settlement Settlement) {
	batch := *settlement.Batch
	for firstIndex, run := range iterateRuns(batch.Runs) {
		e.settleRun(&settlement, firstIndex, run)
	}
	if settlement.deletesBatch {
		e.deleteBatch(&batch)
		return
	}
	settled := slices.Clone(batch.Settled)
	for index := range settled {
		settled[index] |= settlement.Acknowledged[index] | settlement.Refunded[index]
	}
	if settlement.compactsBatch {
		batch = *compactBatch(&batch, settled)
	}
	batch.Settled = settled
	e.batches.Set(protocol.BuildCommitmentKey(batch.BatchID), &batch)
	if settlement.compactsBatch {
		e.raiseWatermarks(batch.StreamID)
	}
}

func (e *Editor) settleRun(settlement *Settlement, firstIndex int, run Run) {
	var settledCount uint64
	lowestRefund := protocol.NeverClosed
	for offset := range run.PacketCount {
		if settlement.Acknowledged.IsSet(firstIndex + offset) {
			settledCount++
		} else if settlement.Refunded.IsSet(firstIndex + offset) {
			settledCount++
			lowestRefund = min(lowestRefund, run.FirstSequence+uint64(offset))
		}
	}
	if settledCount == 0 {
		return // The channel may be deleted. One with an unsettled packet is not.
	}
	channel := e.editChannel(run.ChannelID)
	channel.UnsettledCount -= settledCount
	channel.hasVersion1Packets = channel.hasVersion1Packets && channel.UnsettledCount > 0
	if !channel.Ordered || lowestRefund == protocol.NeverClosed {
		return
	}
	e.closeChannelAt(channel, lowestRefund, Cause{})
	if streamID := settlement.Batch.StreamID; !protocol.IsSharedStream(streamID) {
		e.closeVersion1Stream(streamID, lowestRefund)
	}
}

// deleteBatch removes a settled batch.
func (e *Editor) deleteBatch(batch *Batch) {
	key := protocol.BuildCommitmentKey(batch.BatchID)
	e.batches.Delete(key)
	e.provable.Delete(key)
	e.counts.Commitments--
	e.counts.Packets -= batch.PacketCount
	e.raiseWatermarks(batch.StreamID)
}

// raiseWatermarks moves the stream's SettledBelow to its first batch in flight and, from version 3, its
// received_below to the first that is not compacted.
func (e *Editor) raiseWatermarks(streamID uint64) {
	state, _ := e.GetSendState(streamID)
	findIndex := func(startIndex uint64, skipsCompacted bool) uint64 {
		start := protocol.BuildCommitmentKey(protocol.BatchID{StreamID: streamID, BatchIndex: startIndex})
		end := protocol.BuildCommitmentKey(protocol.BatchID{StreamID: streamID, BatchIndex: state.NextBatchIndex})
		for _, batch := range e.batches.Range(start, end) {
			if !skipsCompacted || !batch.IsCompacted() {
				return batch.BatchIndex
			}
		}
		return state.NextBatchIndex
	}
	state.SettledBelow = findIndex(0, false)
	if e.Version >= protocol.Version3 && protocol.IsSharedStream(streamID) {
		if state.NextSequence = findIndex(state.GetReceivedBelow(streamID), true); state.NextSequence == state.SettledBelow {
			state.NextSequence = 0
		}
	}
	e.storeSendState(streamID, state)
}
