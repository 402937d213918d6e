package rules

import (
	"slices"

	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// checkRelay applies the rules common to deliveries and settlements. It returns the batch that source
// sent, or nil if there is none.
func (l *ledger) checkRelay(block *wire.Block, relay wire.Relay, source *ledger) *batch {
	l.assert(FeeReceiverIsNamed, slices.Contains(l.FeeReceivers, relay.FeeReceiver),
		"height %d paid %v, which no genuine message for batch %v named", block.Height, relay.FeeReceiver, relay.BatchID)
	l.assert(RelayIsProven, relay.ProofHeight <= block.ClientHeight,
		"height %d accepted proof height %d at light client height %d", block.Height, relay.ProofHeight, block.ClientHeight)
	sent := source.batches[relay.BatchID]
	if !l.assert(RelayIsProven, sent != nil && sent.BatchHeader == relay.BatchHeader, "height %d names batch %+v, which was never sent", block.Height, relay.BatchHeader) {
		return nil
	}
	return sent
}

func hasSetBit(bitmaps ...wire.Bitmap) bool {
	return slices.ContainsFunc(slices.Concat(bitmaps...), func(bits byte) bool { return bits != 0 })
}

func (l *ledger) checkDeliveries() {
	for _, block := range l.Blocks {
		for _, delivery := range block.Deliveries {
			if sent := l.checkRelay(block, delivery.Relay, l.counterparty); sent != nil {
				l.checkDelivery(block.Height, delivery, sent)
			}
		}
	}
}

func (l *ledger) checkDelivery(height uint64, delivery wire.Delivery, sent *batch) {
	l.assert(RelayIsProven, delivery.ProofHeight >= sent.SourceHeight && slices.Equal(delivery.Packets, sent.Packets),
		"height %d received packets that batch %v did not have at proof height %d", height, sent.BatchID, delivery.ProofHeight)
	// An ordered batch advances its stream even if it credits nothing.
	l.assert(RelayHasEffect, sent.deliveryHeight == 0 && (sent.Ordered || hasSetBit(delivery.Credited)),
		"height %d has a delivery of batch %v that is repeated or changes nothing", height, sent.BatchID)
	sent.deliveryHeight = height
	if sent.Ordered {
		l.assert(CreditInSequence, sent.Index == l.counterparty.nextOrderedIndex,
			"height %d received ordered batch %d, expected %d", height, sent.Index, l.counterparty.nextOrderedIndex)
		l.counterparty.nextOrderedIndex = sent.Index + 1
	}
	for index, packet := range sent.Packets {
		state := &sent.states[index]
		sequence := packet.Sequence
		isUnexpired := height < packet.TimeoutHeight
		isInSequence := !sent.Ordered || sequence == state.channel.nextCreditedSequence
		if !delivery.Credited.HasBit(index) {
			l.assert(CreditWholeBatch, !isUnexpired || !isInSequence, "height %d omitted the deliverable packet %d of batch %v", height, index, sent.BatchID)
			continue
		}
		l.assert(CreditOnce, state.creditHeight == 0, "heights %d and %d credited packet %d of batch %v", state.creditHeight, height, index, sent.BatchID)
		l.assert(CreditBeforeTimeout, isUnexpired, "height %d credited packet %d of batch %v with timeout_height %d", height, index, sent.BatchID, packet.TimeoutHeight)
		if sent.Ordered {
			l.assert(CreditInSequence, isInSequence, "height %d credited sequence %d of channel %d, expected %d", height, sequence, packet.ChannelID, state.channel.nextCreditedSequence)
		}
		state.creditHeight = height
		state.channel.nextCreditedSequence = sequence + 1
		l.countCase(caseOrderedCredit, sent.Ordered)
		l.countCase(caseReturned, packet.Denom == l.counterparty.VoucherDenom)
	}
}

func (l *ledger) checkSettlements() {
	for _, block := range l.Blocks {
		for _, settlement := range block.Settlements {
			if sent := l.checkRelay(block, settlement.Relay, l); sent != nil {
				l.checkSettlement(block.Height, settlement, sent)
			}
		}
	}
}

func (b *batch) hasUnsettledPacket() bool {
	for index := range b.states {
		if state := &b.states[index]; !state.acknowledged && !state.refunded && !state.IsCloseMarker() {
			return true
		}
	}
	return false
}

func (l *ledger) checkSettlement(height uint64, settlement wire.Settlement, sent *batch) {
	// The first proof of a receipt without a credit marks the remaining packets as declined. The
	// receipt of an ordered batch also deletes it once every packet is settled.
	isEmpty := !hasSetBit(settlement.Acknowledged, settlement.Refunded)
	hasReceipt := sent.deliveryHeight != 0 && sent.deliveryHeight <= settlement.ProofHeight
	hasCredit := slices.ContainsFunc(sent.states, func(state packet) bool { return state.creditHeight != 0 })
	marksDeclined := hasReceipt && !hasCredit && !sent.hasProvenReceipt && sent.hasUnsettledPacket()
	l.assert(RelayHasEffect, !sent.hasEmptySettlement && (!isEmpty || marksDeclined || sent.Ordered && hasReceipt),
		"height %d has a settlement of batch %v that changes nothing", height, sent.BatchID)
	sent.hasEmptySettlement = isEmpty && !marksDeclined
	sent.hasProvenReceipt = sent.hasProvenReceipt || hasReceipt
	for index := range sent.Packets {
		state := &sent.states[index]
		setOutcome := func(outcome *bool) {
			l.assert(SettleOnce, !state.acknowledged && !state.refunded && !state.IsCloseMarker(),
				"height %d settled packet %d of batch %v again", height, index, sent.BatchID)
			*outcome = true
			state.settlementHeight = height
			state.channel.lastSettlementHeight = height
		}
		if settlement.Acknowledged.HasBit(index) {
			setOutcome(&state.acknowledged)
			l.assert(AcknowledgeCredited, state.creditHeight != 0 && state.creditHeight <= settlement.ProofHeight,
				"height %d acknowledged packet %d of batch %v, which had no credit at proof height %d", height, index, sent.BatchID, settlement.ProofHeight)
		}
		if settlement.Refunded.HasBit(index) {
			setOutcome(&state.refunded)
			l.checkRefund(height, settlement.ProofHeight, sent, index)
		}
	}
}

func (l *ledger) checkRefund(height, proofHeight uint64, sent *batch, index int) {
	channel := sent.states[index].channel
	sequence := sent.Packets[index].Sequence
	timeoutHeight := sent.Packets[index].TimeoutHeight
	isAfterClose := channel.hasRefund && sequence >= channel.closedAt
	l.assert(RefundAfterTimeout, proofHeight >= timeoutHeight || isAfterClose,
		"height %d refunded packet %d of batch %v with timeout_height %d at proof height %d", height, index, sent.BatchID, timeoutHeight, proofHeight)
	if sent.Ordered && !isAfterClose {
		channel.closedAt = sequence
		channel.hasRefund = true
		channel.recordClose(height)
	}
}

func (l *ledger) checkOutcomes() {
	coversDrain := l.coversDrain()
	for id, sent := range l.batches {
		l.assertIf(coversDrain, SavedIsFinished, !sent.Ordered || sent.deliveryHeight != 0, "the ordered batch %v was never received", id)
		for index, state := range sent.states {
			if state.IsCloseMarker() {
				continue
			}
			// A close takes effect from the next block.
			closedHeight := state.channel.closedHeight
			l.assert(ChannelIsUsable, closedHeight == 0 || sent.SourceHeight <= closedHeight,
				"height %d sent on channel %d, which height %d closed", sent.SourceHeight, state.ChannelID, closedHeight)
			l.assert(PacketIsAsSigned, state.transferCount == 1, "packet %d of batch %v belongs to %d transfers", index, id, state.transferCount)
			l.assertIf(coversDrain, SavedIsFinished, state.acknowledged || state.refunded, "packet %d of batch %v is neither acknowledged nor refunded", index, id)
			l.assert(NeverBoth, state.creditHeight == 0 || !state.refunded, "packet %d of batch %v was credited at height %d and refunded", index, id, state.creditHeight)
			l.countCase(caseAcknowledged, state.acknowledged)
			l.countCase(caseRefunded, state.refunded)
			l.countCase(caseOrderedRefund, state.refunded && sent.Ordered)
		}
	}
}

func (l *ledger) checkRelayUploads() {
	for _, upload := range l.RelayUploads {
		if upload.Forged {
			l.assert(ForgeryIsRejected, upload.Status != "RELAY_STATUS_ACCEPTED", "endpoint %d accepted a forged relay message", upload.Endpoint)
		}
		l.countCase(caseInvalidProof, upload.Forged && upload.Reason == "invalid_proof")
		l.countCase(caseGenuineUpload, !upload.Forged)
	}
}
