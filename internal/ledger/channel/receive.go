package channel

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Incoming is a proven batch of the counterparty.
type Incoming struct {
	Header *protocol.BatchHeader
	Layout
}

// Delivery is the planned effect of a ReceiveBatch.
type Delivery struct {
	// Credited becomes the receipt. It may have no bit set.
	Credited protocol.Bitmap

	batch       Incoming
	blockHeight uint64
	// nextSequences has the changed ends of ordered channels, by channel ID.
	nextSequences map[uint64]uint64
}

// GetReceipt returns the receipt of a received batch, unless it is pruned.
func (v View) GetReceipt(id protocol.BatchID) (receipt protocol.Receipt, found bool) {
	encoded, found := v.provableEntries.Get(protocol.BuildReceiptKey(id))
	if found {
		receipt, _ = protocol.DecodeReceipt(id.StreamID, encoded) // Only ApplyDelivery writes this key.
	}
	return receipt, found
}

// GetReceiveState returns the destination's end of a stream, which is zero until it is created.
func (v View) GetReceiveState(streamID uint64) (state protocol.ReceiveState, found bool) {
	encoded, found := v.provableEntries.Get(protocol.BuildReceiveStateKey(streamID))
	if found {
		state, _ = protocol.DecodeReceiveState(encoded) // Only storeReceiveState writes this key.
	}
	return state, found
}

func (e *Editor) storeReceiveState(streamID uint64, state protocol.ReceiveState) {
	e.provable.Set(protocol.BuildReceiveStateKey(streamID), state.Encode())
}

// CheckUnreceived fails if the batch has a receipt or is below pruned_below.
func (v View) CheckUnreceived(id protocol.BatchID) error {
	if state, _ := v.GetReceiveState(id.StreamID); id.BatchIndex < state.PrunedBelow {
		return ErrPruned
	}
	if _, found := v.GetReceipt(id); found {
		return ErrAlreadyReceived
	}
	return nil
}

func isUnexpired(blockHeight, timeoutHeight uint64) bool { return blockHeight < timeoutHeight }

// CheckDelivery fails unless the block at blockHeight would write a receipt for batch.
func (v View) CheckDelivery(batch Incoming, blockHeight uint64) error {
	header := batch.Header
	if err := v.CheckUnreceived(header.BatchID); err != nil {
		return err
	}
	if protocol.IsOrderedSharedStream(header.StreamID) {
		// Even a batch with nothing to credit gets a receipt, because that advances the stream.
		if state, _ := v.GetReceiveState(header.StreamID); header.BatchIndex != state.NextSequence {
			return ErrAwaitsPredecessor
		}
		return nil
	}
	lastTimeoutHeight := batch.TimeoutHeights[0]
	if !header.Ordered {
		lastTimeoutHeight = slices.Max(batch.TimeoutHeights)
	}
	if !isUnexpired(blockHeight, lastTimeoutHeight) {
		return ErrExpired
	}
	return v.checkVersion1Order(header)
}

// PlanDelivery decides which packets of batch the block at blockHeight credits. It calls admitPacket, in
// order, with the index of each packet that the packet rules allow, and credits it if that returns true.
func (v View) PlanDelivery(batch Incoming, blockHeight uint64, admitPacket func(index int) bool) (Delivery, error) {
	if err := v.CheckDelivery(batch, blockHeight); err != nil {
		return Delivery{}, err
	}
	header := batch.Header
	if !protocol.IsSharedStream(header.StreamID) {
		batch.Runs = listVersion1Runs(header)
	}
	delivery := Delivery{Credited: protocol.NewBitmap(header.PacketCount), batch: batch, blockHeight: blockHeight}
	if header.Ordered {
		delivery.nextSequences = make(map[uint64]uint64, len(batch.Runs))
	}
	for firstIndex, run := range iterateRuns(batch.Runs) {
		if run.IsMarker || (header.Ordered && !v.continuesChannel(&delivery, run)) {
			continue
		}
		var creditedCount uint64
		for index := firstIndex; index < firstIndex+run.PacketCount; index++ {
			if isUnexpired(blockHeight, batch.TimeoutHeights[index]) && admitPacket(index) {
				delivery.Credited.Set(index)
				creditedCount++
			} else if header.Ordered {
				break
			}
		}
		if header.Ordered && creditedCount > 0 {
			delivery.nextSequences[run.ChannelID] = run.FirstSequence + creditedCount
		}
	}
	return delivery, nil
}

// continuesChannel reports whether run starts at the next sequence of its ordered channel.
func (v View) continuesChannel(delivery *Delivery, run Run) bool {
	if nextSequence, found := delivery.nextSequences[run.ChannelID]; found {
		return run.FirstSequence == nextSequence
	}
	if end, found := v.GetChannelEnd(run.ChannelID); found && end.StreamID == delivery.batch.Header.StreamID {
		return run.FirstSequence == end.NextSequence
	}
	// A channel without an end continues from its version 1 stream, if it had one.
	version1State, _ := v.GetReceiveState(run.ChannelID)
	if run.FirstSequence == 0 && version1State.NextSequence != 0 {
		// That stream was of the losing side of a fork. An end must override it even if this run has expired.
		delivery.nextSequences[run.ChannelID] = 0
		return true
	}
	return run.FirstSequence == version1State.NextSequence
}

// GetChannelEnd returns the destination's end of an ordered channel. It exists from the first credit in a
// shared stream until the channel's marker.
func (v View) GetChannelEnd(channelID uint64) (end protocol.ChannelEnd, found bool) {
	if changed, isChanged := v.changedEnds[channelID]; isChanged {
		return changed, changed != protocol.ChannelEnd{}
	}
	encoded, found := v.provableEntries.Get(protocol.BuildChannelEndKey(channelID))
	if found {
		end, _ = protocol.DecodeChannelEnd(encoded) // Only storeChannelEnds writes this key.
	}
	return end, found
}

// ApplyDelivery writes the receipt of a batch sent on inbound, and advances its stream and channels.
func (e *Editor) ApplyDelivery(inbound protocol.Route, delivery Delivery) {
	header := delivery.batch.Header
	state, _ := e.GetReceiveState(header.StreamID)
	if protocol.IsOrderedSharedStream(header.StreamID) {
		state.NextSequence++
		e.advanceChannelEnds(&delivery)
	} else if header.Ordered {
		state.NextSequence += uint64(delivery.Credited.Count())
	}
	e.storeReceiveState(header.StreamID, state)
	receipt := protocol.Receipt{Commitment: header.ComputeCommitment(inbound), Credited: delivery.Credited}
	e.provable.Set(protocol.BuildReceiptKey(header.BatchID), receipt.Encode(header.StreamID))
	e.counts.Receipts++
	if e.Version >= protocol.Version3 && protocol.IsSharedStream(header.StreamID) && delivery.hasDeclinedPacket() {
		e.retainReceipt(protocol.BuildReceiptKey(header.BatchID))
	}
}

// hasDeclinedPacket reports whether the proof of the receipt may leave a packet unsettled.
func (d *Delivery) hasDeclinedPacket() bool {
	for index, timeoutHeight := range d.batch.TimeoutHeights {
		if !d.Credited.IsSet(index) && isUnexpired(d.blockHeight, timeoutHeight) {
			return true
		}
	}
	return false
}

// advanceChannelEnds applies the markers last: no packet of a channel follows its marker in a stream.
func (e *Editor) advanceChannelEnds(delivery *Delivery) {
	for channelID, nextSequence := range delivery.nextSequences {
		e.changedEnds[channelID] = protocol.ChannelEnd{StreamID: delivery.batch.Header.StreamID, NextSequence: nextSequence}
	}
	for _, run := range delivery.batch.Runs {
		if run.IsMarker {
			e.changedEnds[run.ChannelID] = protocol.ChannelEnd{}
			e.changes = append(e.changes, protocol.ChannelChange{Kind: protocol.ChannelEndDeleted, ChannelID: run.ChannelID})
		}
	}
}

func (e *Editor) storeChannelEnds() {
	// Neighboring keys share their paths, so writing in order avoids most cache misses.
	for _, channelID := range slices.Sorted(maps.Keys(e.changedEnds)) {
		if end, found := e.GetChannelEnd(channelID); found {
			e.provable.Set(protocol.BuildChannelEndKey(channelID), end.Encode())
		} else {
			e.provable.Delete(protocol.BuildChannelEndKey(channelID))
		}
	}
	clear(e.changedEnds)
}
