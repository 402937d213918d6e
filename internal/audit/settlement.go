package audit

import "github.com/proofrelay/proofrelay/protocol"

// checkSettled runs on the source. It reports whether the refunded amounts are known.
func (l *ledgerAudit) checkSettled(event *protocol.BatchSettled) (isRecomputable bool) {
	l.AcknowledgedPackets += event.Acknowledged.Count()
	l.RefundedPackets += event.Refunded.Count()
	batch := l.batches[event.Batch.BatchID]
	if batch == nil {
		l.credits.isUnknown[event.Batch.BatchID] = true
		l.checkSettledWithoutBatch(event)
		return event.Refunded.Count() == 0
	}
	l.scanPackets(&batch.Batch, batch.Packets, func(index int, packet protocol.Packet) {
		if event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index) {
			l.checkOutcome(event, batch, index, &packet)
			l.credits.expectPacket(event, index, &packet)
		}
		if event.Refunded.IsSet(index) {
			l.checkRefund(event, &packet)
		}
	})
	l.releaseIfFinished(batch)
	return true
}

func (l *ledgerAudit) checkSettledWithoutBatch(event *protocol.BatchSettled) {
	header := &event.Batch
	settledCount := event.Acknowledged.Count() + event.Refunded.Count()
	wasSent := header.BatchIndex < l.getStream(header.StreamID).nextSentIndex
	switch {
	case l.isPruned() && header.SourceHeight < l.FirstHeight:
		l.maxPrunedSourceHeight = max(l.maxPrunedSourceHeight, header.SourceHeight)
		counted := l.prunedBatches[header.BatchID].credited
		for index := range header.PacketCount {
			if event.Refunded.IsSet(index) && counted.IsSet(index) {
				l.reportf(PromiseOneOutcome, "packet %d of %s is refunded, but %s credited it", index, describeBatch(header), l.counterparty.LedgerID)
			}
			if (event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index)) && !counted.IsSet(index) {
				l.UncheckedPackets++
			}
		}
		l.heldFees.isComplete = false
		if event.Refunded.Count() > 0 {
			l.getStream(header.StreamID).hasPrunedRefund = true
		}
	case settledCount == 0 && wasSent && protocol.IsOrderedSharedStream(header.StreamID):
	// The proof of a receipt deletes a batch of markers, or of packets that were refunded before.
	default:
		l.reportf(PromiseOneOutcome, "%s is settled, but %s", describeBatch(header), l.explainAbsence(header))
	}
}

// checkOutcome checks that the packet at index is settled once, and as the destination decided.
func (l *ledgerAudit) checkOutcome(event *protocol.BatchSettled, batch *batchAudit, index int, packet *protocol.Packet) {
	header := &batch.Batch
	destination := l.counterparty
	if batch.settled.IsSet(index) {
		l.reportf(PromiseOneOutcome, "%s is settled twice", describePacket(header, packet))
		return
	}
	batch.settled.Set(index)
	l.PendingPackets--
	l.getChannel(packet.ChannelID).unsettledCount--
	l.heldFees.addPaid(packet.Denom, packet.Fee)
	switch isCredited := batch.credited.IsSet(index); {
	case batch.receivedHeight == 0 && destination.mayHavePrunedReceipt(header):
		l.UncheckedPackets++
	case isCredited && event.Refunded.IsSet(index):
		l.reportf(PromiseOneOutcome, "%s is refunded, but %s credited it at height %d",
			describePacket(header, packet), destination.LedgerID, batch.receivedHeight)
	case !isCredited && event.Acknowledged.IsSet(index):
		l.reportf(PromiseOneOutcome, "%s is acknowledged, but %s had not credited it by height %d",
			describePacket(header, packet), destination.LedgerID, destination.LastHeight)
	case event.Refunded.IsSet(index) && !l.isRefundDue(event, packet) && l.mayHavePrunedRefund(header, packet):
		l.UncheckedPackets++
	}
}

// mayHavePrunedReceipt reports whether the destination l can have received the batch below FirstHeight.
func (l *ledgerAudit) mayHavePrunedReceipt(header *protocol.BatchHeader) bool {
	isStartPending := l.LastHeight+1 < l.FirstHeight
	return l.isPruned() && (isStartPending || header.SourceHeight <= max(l.initialClientHeight, l.getMaxRecoveredHeight()))
}

// mayHavePrunedRefund reports whether an earlier packet of the same ordered channel can be in a batch of
// pruned history. The refund of such a packet does not name its channel.
func (l *ledgerAudit) mayHavePrunedRefund(header *protocol.BatchHeader, packet *protocol.Packet) bool {
	return header.Ordered && l.getStream(header.StreamID).hasPrunedRefund && !l.wasOpenedInAudit(packet.ChannelID)
}

// recordSchedule stores what bounds the timeouts of the version 1 packets that the ledger at index declines.
func (c *Checker) recordSchedule(index int, schedule protocol.Schedule, activationHeight uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.ledgers[index].schedule = schedule
	c.ledgers[index].activationHeight = activationHeight
}

// getTimeoutHeight returns the timeout of a packet that event refunds, which is bounded if event can prove a receipt.
func (l *ledgerAudit) getTimeoutHeight(event *protocol.BatchSettled, packet *protocol.Packet) uint64 {
	destination := l.counterparty
	receivedHeight := l.batches[event.Batch.BatchID].receivedHeight
	if receivedHeight > event.ProofHeight || (receivedHeight == 0 && !destination.mayHavePrunedReceipt(&event.Batch)) {
		return packet.TimeoutHeight
	}
	return min(packet.TimeoutHeight, destination.schedule.GetMaxDeclinedTimeoutHeight(event.Batch.StreamID, destination.activationHeight))
}

// isRefundDue reports whether the packet's own timeout, or that of an earlier ordered packet, is proven.
func (l *ledgerAudit) isRefundDue(event *protocol.BatchSettled, packet *protocol.Packet) bool {
	return min(event.ProofHeight, l.counterparty.LastHeight) >= l.getTimeoutHeight(event, packet) ||
		packet.Sequence >= l.getChannel(packet.ChannelID).firstRefundedSequence
}

func (l *ledgerAudit) checkRefund(event *protocol.BatchSettled, packet *protocol.Packet) {
	if !l.isRefundDue(event, packet) && !l.mayHavePrunedRefund(&event.Batch, packet) {
		l.reportf(PromiseOneOutcome, "%s is refunded with a proof of height %d, below its timeout_height %d",
			describePacket(&event.Batch, packet), min(event.ProofHeight, l.counterparty.LastHeight), packet.TimeoutHeight)
	}
	if channel := l.getChannel(packet.ChannelID); event.Batch.Ordered {
		channel.firstRefundedSequence = min(channel.firstRefundedSequence, packet.Sequence)
	}
	l.moveTokens(packet.Denom, packet, inbound)
}
