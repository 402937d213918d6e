package channel

import (
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Settlement is the planned effect of an AcknowledgeBatch or a TimeoutBatch.
type Settlement struct {
	// Batch is the batch before the settlement.
	Batch *Batch
	// Acknowledged and Refunded are disjoint from each other and from Batch.Settled, and at least
	// one of them has a bit set.
	Acknowledged protocol.Bitmap
	Refunded     protocol.Bitmap
	closedAt     uint64
}

// CountSettled returns the number of the batch's packets that are settled afterwards.
func (s *Settlement) CountSettled() int {
	return s.Batch.Settled.Count() + s.Acknowledged.Count() + s.Refunded.Count()
}

// PlanSettlement evaluates the settlement rule. receipt is the batch's receipt on the destination
// at proofHeight, and nil if it had none.
func (v View) PlanSettlement(id protocol.BatchID, receipt protocol.Bitmap, proofHeight uint64) (Settlement, error) {
	batch, found := v.GetBatch(id)
	if !found {
		return Settlement{}, ErrNotInFlight
	}
	channel, _ := v.GetChannel(id.StreamID)
	settlement := Settlement{
		Batch:        batch,
		Acknowledged: protocol.NewBitmap(batch.PacketCount),
		Refunded:     protocol.NewBitmap(batch.PacketCount),
		closedAt:     channel.SendState.ClosedAt,
	}
	for index, timeoutHeight := range batch.TimeoutHeights {
		sequence := batch.FirstSequence + uint64(index)
		switch {
		case batch.Settled.IsSet(index):
		case receipt.IsSet(index):
			settlement.Acknowledged.Set(index)
		case proofHeight >= timeoutHeight || sequence >= settlement.closedAt:
			settlement.Refunded.Set(index)
			if batch.Ordered {
				settlement.closedAt = min(settlement.closedAt, sequence)
			}
		}
	}
	if settlement.CountSettled() == batch.Settled.Count() {
		return Settlement{}, ErrNothingToSettle
	}
	return settlement, nil
}

// ApplySettlement marks the packets as settled, and deletes the batch if none is left.
func (e *Editor) ApplySettlement(settlement Settlement) {
	batch := *settlement.Batch
	batch.Settled = slices.Clone(batch.Settled)
	for index := range batch.Settled {
		batch.Settled[index] |= settlement.Acknowledged[index] | settlement.Refunded[index]
	}
	channel, _ := e.GetChannel(batch.StreamID)
	channel.SendState.ClosedAt = settlement.closedAt

	key := protocol.BuildCommitmentKey(batch.BatchID)
	if batch.Settled.Count() < batch.PacketCount {
		e.batches.Set(key, &batch)
	} else {
		e.batches.Delete(key)
		e.provable.Delete(key)
		e.counts.Commitments--
		e.counts.Packets -= batch.PacketCount
		channel.SendState.SettledBelow = e.findLowestUnsettled(&channel)
	}
	e.storeSendState(&channel)
}

func (e *Editor) findLowestUnsettled(channel *Channel) (batchIndex uint64) {
	for _, batch := range e.batches.Prefix(protocol.BuildStateKey(protocol.KeyPrefixCommitment, channel.ID)) {
		return batch.BatchIndex
	}
	return channel.SendState.NextBatchIndex
}
