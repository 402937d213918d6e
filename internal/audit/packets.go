package audit

import (
	"bytes"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// channelAudit follows one outgoing channel on both ledgers.
type channelAudit struct {
	// With pruned history, the next values are known only once hasSent or hasCredited is set.
	hasSent, hasCredited bool
	nextBatchIndex       uint64
	nextSentSequence     uint64
	nextCreditedSequence uint64
	// closedAt is the lowest refunded sequence of an ordered channel.
	closedAt uint64
}

// batchAudit follows a batch from its commitment until every packet is settled.
type batchAudit struct {
	*protocol.BatchSent
	// receivedHeight is 0 until the destination credits packets of the batch.
	receivedHeight uint64
	credited       protocol.Bitmap
	settled        protocol.Bitmap
}

func (l *ledgerAudit) getChannel(channelID uint64) *channelAudit {
	if l.channels[channelID] == nil {
		l.channels[channelID] = &channelAudit{closedAt: protocol.NeverClosed}
	}
	return l.channels[channelID]
}

func describeBatch(header *protocol.BatchHeader) string {
	return fmt.Sprintf("batch %d of channel %d (source height %d)", header.BatchIndex, header.StreamID, header.SourceHeight)
}

func describePacket(header *protocol.BatchHeader, index int) string {
	return fmt.Sprintf("sequence %d in %s", header.FirstSequence+uint64(index), describeBatch(header))
}

func (l *ledgerAudit) scanPackets(header *protocol.BatchHeader, body []byte, visit func(index int, packet protocol.Packet)) {
	err := header.ScanPackets(body, func(index int, packet protocol.Packet, _ []byte) { visit(index, packet) })
	if err != nil {
		l.reportf(PromiseOneOutcome, "%s has malformed packets: %v", describeBatch(header), err)
	}
}

// checkSent runs on the source.
func (l *ledgerAudit) checkSent(event *protocol.BatchSent) {
	header := &event.Batch
	channel := l.getChannel(header.StreamID)
	isConsecutive := header.BatchIndex == channel.nextBatchIndex && header.FirstSequence == channel.nextSentSequence
	if !isConsecutive && (channel.hasSent || !l.isPruned()) {
		l.reportf(PromiseOneOutcome, "%s starts at sequence %d, expected batch %d at sequence %d",
			describeBatch(header), header.FirstSequence, channel.nextBatchIndex, channel.nextSentSequence)
	}
	channel.hasSent = true
	channel.nextBatchIndex, channel.nextSentSequence = header.BatchIndex+1, header.FirstSequence+uint64(header.PacketCount)
	l.scanPackets(header, event.Packets, func(_ int, packet protocol.Packet) { l.moveTokens(packet.Denom, &packet, outbound) })
	l.batches[header.BatchID] = &batchAudit{BatchSent: event, settled: protocol.NewBitmap(header.PacketCount)}
	l.SentPackets += header.PacketCount
	l.PendingPackets += header.PacketCount
}

// checkReceived runs on the destination.
func (l *ledgerAudit) checkReceived(event *protocol.BatchReceived) {
	header, source := &event.Batch, l.counterparty
	settled := l.matchReceivedBatch(event)
	l.scanPackets(header, event.Packets, func(index int, packet protocol.Packet) {
		if !event.Credited.IsSet(index) {
			return
		}
		source.CreditedPackets++
		l.moveTokens(source.getOutboundRoute().ConvertDenom(packet.Denom), &packet, inbound)
		if settled.IsSet(index) {
			l.reportf(PromiseOneOutcome, "%s is credited after the source settled it", describePacket(header, index))
		}
		if l.LastHeight >= packet.TimeoutHeight {
			l.reportf(PromiseOneOutcome, "%s is credited although its timeout_height is %d", describePacket(header, index), packet.TimeoutHeight)
		}
		if header.Ordered {
			l.checkOrder(header, index)
		}
	})
}

// matchReceivedBatch compares event with what the source sent, records its credits, and returns the
// packets that the source has already settled.
func (l *ledgerAudit) matchReceivedBatch(event *protocol.BatchReceived) (settled protocol.Bitmap) {
	header, source := &event.Batch, l.counterparty
	batch := source.batches[header.BatchID]
	switch {
	case batch == nil && source.isPruned() && header.SourceHeight < source.FirstHeight:
	case batch == nil:
		l.reportf(PromiseOneOutcome, "%s is credited, but %s", describeBatch(header), source.explainAbsence(header))
	case batch.Batch != *header || !bytes.Equal(batch.Packets, event.Packets):
		l.reportf(PromiseOneOutcome, "%s differs from the batch that the source committed at height %d", describeBatch(header), batch.Batch.SourceHeight)
	case batch.receivedHeight != 0:
		l.reportf(PromiseOneOutcome, "%s is credited again after height %d", describeBatch(header), batch.receivedHeight)
	default:
		batch.receivedHeight, batch.credited = l.LastHeight, event.Credited
		return batch.settled
	}
	return nil
}

// explainAbsence says why the source l has no unsettled batch for header.
func (l *ledgerAudit) explainAbsence(header *protocol.BatchHeader) string {
	if header.BatchIndex < l.getChannel(header.StreamID).nextBatchIndex {
		return fmt.Sprintf("%s had settled all its packets by height %d", l.LedgerID, l.LastHeight)
	}
	return fmt.Sprintf("%s had not sent it by height %d", l.LedgerID, l.LastHeight)
}

// checkOrder runs on the destination, for each credited packet of an ordered channel.
func (l *ledgerAudit) checkOrder(header *protocol.BatchHeader, index int) {
	channel, sequence := l.counterparty.getChannel(header.StreamID), header.FirstSequence+uint64(index)
	if sequence != channel.nextCreditedSequence && (channel.hasCredited || !l.isPruned()) {
		l.reportf(PromiseOrderedDelivery, "%s is credited, expected sequence %d", describePacket(header, index), channel.nextCreditedSequence)
	}
	channel.hasCredited, channel.nextCreditedSequence = true, sequence+1
}

// checkSettled runs on the source. It reports whether the refunded amounts are known.
func (l *ledgerAudit) checkSettled(event *protocol.BatchSettled) (isRecomputable bool) {
	header := &event.Batch
	acknowledgedCount, refundedCount := event.Acknowledged.Count(), event.Refunded.Count()
	l.AcknowledgedPackets += acknowledgedCount
	l.RefundedPackets += refundedCount
	batch := l.batches[header.BatchID]
	if batch == nil {
		if l.isPruned() && header.SourceHeight < l.FirstHeight {
			l.UncheckedPackets += acknowledgedCount + refundedCount
		} else {
			l.reportf(PromiseOneOutcome, "%s is settled, but %s", describeBatch(header), l.explainAbsence(header))
		}
		for index := range header.PacketCount {
			l.closeIfRefunded(event, index)
		}
		return refundedCount == 0
	}
	l.scanPackets(&batch.Batch, batch.Packets, func(index int, packet protocol.Packet) {
		if event.Acknowledged.IsSet(index) || event.Refunded.IsSet(index) {
			l.checkOutcome(event, batch, index)
		}
		if event.Refunded.IsSet(index) {
			l.checkRefund(event, index, &packet)
		}
	})
	if batch.settled.Count() == batch.Batch.PacketCount {
		delete(l.batches, header.BatchID)
	}
	return true
}

// checkOutcome checks that the packet at index is settled once, and as the destination decided.
func (l *ledgerAudit) checkOutcome(event *protocol.BatchSettled, batch *batchAudit, index int) {
	header, destination := &batch.Batch, l.counterparty
	if batch.settled.IsSet(index) {
		l.reportf(PromiseOneOutcome, "%s is settled twice", describePacket(header, index))
		return
	}
	batch.settled.Set(index)
	l.PendingPackets--
	switch isCredited := batch.credited.IsSet(index); {
	case batch.receivedHeight == 0 && destination.mayHavePrunedReceipt(header):
		l.UncheckedPackets++
	case isCredited && event.Refunded.IsSet(index):
		l.reportf(PromiseOneOutcome, "%s is refunded, but %s credited it at height %d", describePacket(header, index), destination.LedgerID, batch.receivedHeight)
	case !isCredited && event.Acknowledged.IsSet(index):
		l.reportf(PromiseOneOutcome, "%s is acknowledged, but %s had not credited it by height %d", describePacket(header, index), destination.LedgerID, destination.LastHeight)
	}
}

// mayHavePrunedReceipt reports whether the destination l can have received the batch below FirstHeight.
func (l *ledgerAudit) mayHavePrunedReceipt(header *protocol.BatchHeader) bool {
	isStartPending := l.LastHeight+1 < l.FirstHeight
	return l.isPruned() && (isStartPending || header.SourceHeight <= l.initialClientHeight)
}

// checkRefund checks that the packet's own timeout, or that of an earlier ordered packet, is proven.
func (l *ledgerAudit) checkRefund(event *protocol.BatchSettled, index int, packet *protocol.Packet) {
	header := &event.Batch
	provenHeight := min(event.ProofHeight, l.counterparty.LastHeight)
	if provenHeight < packet.TimeoutHeight && header.FirstSequence+uint64(index) < l.getChannel(header.StreamID).closedAt {
		l.reportf(PromiseOneOutcome, "%s is refunded with a proof of height %d, below its timeout_height %d",
			describePacket(header, index), provenHeight, packet.TimeoutHeight)
	}
	l.closeIfRefunded(event, index)
	l.moveTokens(packet.Denom, packet, inbound)
}

func (l *ledgerAudit) closeIfRefunded(event *protocol.BatchSettled, index int) {
	if event.Batch.Ordered && event.Refunded.IsSet(index) {
		channel := l.getChannel(event.Batch.StreamID)
		channel.closedAt = min(channel.closedAt, event.Batch.FirstSequence+uint64(index))
	}
}
