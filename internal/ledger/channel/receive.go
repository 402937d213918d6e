package channel

import (
	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
	"github.com/proofrelay/proofrelay/protocol"
)

// Delivery is the planned effect of a ReceiveBatch.
type Delivery struct {
	Header *protocol.BatchHeader
	// Credited becomes the receipt. At least one bit is set.
	Credited protocol.Bitmap
}

// GetReceipt returns the credited packets of a received batch whose receipt is not yet pruned.
func (v View) GetReceipt(id protocol.BatchID) (credited protocol.Bitmap, found bool) {
	encoded, found := v.provableEntries.Get(protocol.BuildReceiptKey(id))
	return protocol.Bitmap(encoded), found
}

// GetReceiveState returns the destination's end of a channel, which is zero until it is created.
func (v View) GetReceiveState(channelID uint64) (state protocol.ReceiveState, found bool) {
	encoded, found := v.provableEntries.Get(protocol.BuildReceiveStateKey(channelID))
	if found {
		state, _ = protocol.DecodeReceiveState(encoded) // Only storeReceiveState writes this key.
	}
	return state, found
}

func (e *Editor) storeReceiveState(channelID uint64, state protocol.ReceiveState) {
	e.provable.Set(protocol.BuildReceiveStateKey(channelID), state.Encode())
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

// PlanDelivery decides which packets of a batch the block at blockHeight credits. timeoutHeights
// has one entry per packet.
func (v View) PlanDelivery(header *protocol.BatchHeader, timeoutHeights []uint64, blockHeight uint64) (Delivery, error) {
	if err := v.CheckUnreceived(header.BatchID); err != nil {
		return Delivery{}, err
	}
	credited := protocol.NewBitmap(header.PacketCount)
	for index, timeoutHeight := range timeoutHeights {
		if blockHeight < timeoutHeight {
			credited.Set(index)
		} else if header.Ordered {
			break
		}
	}
	if credited.Count() == 0 {
		return Delivery{}, ErrExpired
	}
	if err := v.checkOrder(header); err != nil {
		return Delivery{}, err
	}
	return Delivery{Header: header, Credited: credited}, nil
}

func (v View) checkOrder(header *protocol.BatchHeader) error {
	state, _ := v.GetReceiveState(header.StreamID)
	if !header.Ordered || header.FirstSequence == state.NextSequence {
		return nil
	}
	predecessor := protocol.BatchID{StreamID: header.StreamID, BatchIndex: header.BatchIndex - 1}
	if header.BatchIndex > 0 && v.CheckUnreceived(predecessor) == nil {
		return ErrAwaitsPredecessor
	}
	return ErrChannelStopped
}

// ApplyDelivery writes the receipt, and creates the channel's end if this is its first batch.
func (e *Editor) ApplyDelivery(delivery Delivery) {
	header := delivery.Header
	state, _ := e.GetReceiveState(header.StreamID)
	if header.Ordered {
		state.NextSequence += uint64(delivery.Credited.Count())
	}
	e.storeReceiveState(header.StreamID, state)
	e.provable.Set(protocol.BuildReceiptKey(header.BatchID), statetree.Bytes(delivery.Credited))
	e.counts.Receipts++
}
