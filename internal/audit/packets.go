package audit

import (
	"bytes"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// streamAudit follows one outgoing stream on both ledgers. In version 1, each channel is a stream.
type streamAudit struct {
	// With pruned history, nextSentIndex is known only once it is positive.
	nextSentIndex     uint64
	nextReceivedIndex uint64
	// firstSentIndex is that of the first batch of the checked blocks. Until one is sent, it is the lowest that the
	// received batches of pruned history leave.
	firstSentIndex uint64
	// hasPrunedRefund means that a checked block refunded a packet that was sent in pruned history.
	hasPrunedRefund bool
}

// batchAudit follows a batch from its commitment until every packet is settled and, in an ordered shared
// stream, the destination has taken it.
type batchAudit struct {
	*protocol.BatchSent
	// receivedHeight is 0 until the destination writes a receipt.
	receivedHeight uint64
	credited       protocol.Bitmap
	// settled has the bits of close markers set from the start, so any outcome of one is a violation.
	settled protocol.Bitmap
}

func (l *ledgerAudit) getStream(streamID uint64) *streamAudit {
	if l.streams[streamID] == nil {
		l.streams[streamID] = new(streamAudit)
	}
	return l.streams[streamID]
}

func (l *ledgerAudit) releaseIfFinished(batch *batchAudit) {
	awaitsReceipt := protocol.IsOrderedSharedStream(batch.Batch.StreamID) && batch.receivedHeight == 0
	if batch.settled.Count() == batch.Batch.PacketCount && !awaitsReceipt {
		delete(l.batches, batch.Batch.BatchID)
	}
}

func describeBatch(header *protocol.BatchHeader) string {
	return fmt.Sprintf("batch %d of stream %d (source height %d)", header.BatchIndex, header.StreamID, header.SourceHeight)
}

func describePacket(header *protocol.BatchHeader, packet *protocol.Packet) string {
	return fmt.Sprintf("sequence %d of channel %d in %s", packet.Sequence, packet.ChannelID, describeBatch(header))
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
	stream := l.getStream(header.StreamID)
	if header.BatchIndex != stream.nextSentIndex && (stream.nextSentIndex > 0 || !l.isPruned()) {
		l.reportf(PromiseOneOutcome, "%s is sent, expected batch %d", describeBatch(header), stream.nextSentIndex)
	}
	if protocol.IsSharedStream(header.StreamID) && header.Ordered != protocol.IsOrderedSharedStream(header.StreamID) {
		l.reportf(PromiseOrderedDelivery, "%s has ordered %t, unlike its stream", describeBatch(header), header.Ordered)
	}
	if stream.nextSentIndex == 0 {
		if header.BatchIndex < stream.firstSentIndex {
			l.reportf(PromiseOneOutcome, "%s is sent, but %s had already credited batch %d",
				describeBatch(header), l.counterparty.LedgerID, stream.firstSentIndex-1)
		}
		stream.firstSentIndex = header.BatchIndex
	}
	stream.nextSentIndex = header.BatchIndex + 1
	batch := &batchAudit{BatchSent: event, settled: protocol.NewBitmap(header.PacketCount)}
	l.batches[header.BatchID] = batch
	l.scanPackets(header, event.Packets, func(index int, packet protocol.Packet) {
		if packet.IsCloseMarker() {
			batch.settled.Set(index)
			l.checkMarker(header, &packet)
			return
		}
		l.checkSentSequence(header, &packet)
		l.moveTokens(packet.Denom, &packet, outbound)
		l.heldFees.addSentPacket(header.BatchID, index, &packet)
		l.SentPackets++
		l.PendingPackets++
	})
}

// checkReceived runs on the destination.
func (l *ledgerAudit) checkReceived(event *protocol.BatchReceived) {
	header := &event.Batch
	source := l.counterparty
	l.checkStreamOrder(header)
	settled := l.matchReceivedBatch(event)
	l.scanPackets(header, event.Packets, func(index int, packet protocol.Packet) {
		if !event.Credited.IsSet(index) {
			return
		}
		source.CreditedPackets++
		l.moveTokens(source.getOutboundRoute().ConvertDenom(packet.Denom), &packet, inbound)
		if settled.IsSet(index) {
			l.reportf(PromiseOneOutcome, "%s is credited after the source settled it", describePacket(header, &packet))
		}
		if l.LastHeight >= packet.TimeoutHeight {
			l.reportf(PromiseOneOutcome, "%s is credited although its timeout_height is %d", describePacket(header, &packet), packet.TimeoutHeight)
		}
		if header.Ordered {
			l.checkOrder(header, &packet)
		}
	})
}

// matchReceivedBatch compares event with what the source sent, records its credits, and returns the
// packets that the source has already settled.
func (l *ledgerAudit) matchReceivedBatch(event *protocol.BatchReceived) (settled protocol.Bitmap) {
	header := &event.Batch
	source := l.counterparty
	batch := source.batches[header.BatchID]
	switch {
	case batch == nil && source.mayHaveSentBeforeAudit(header):
		l.recordPrunedBatch(event)
	case batch == nil:
		l.reportf(PromiseOneOutcome, "%s is credited, but %s", describeBatch(header), source.explainAbsence(header))
	case batch.Batch != *header || !bytes.Equal(batch.Packets, event.Packets):
		l.reportf(PromiseOneOutcome, "%s differs from the batch that the source committed at height %d", describeBatch(header), batch.Batch.SourceHeight)
	case batch.receivedHeight != 0:
		l.reportf(PromiseOneOutcome, "%s is credited again after height %d", describeBatch(header), batch.receivedHeight)
	default:
		batch.receivedHeight = l.LastHeight
		batch.credited = event.Credited
		source.releaseIfFinished(batch)
		return batch.settled
	}
	return nil
}

// mayHaveSentBeforeAudit reports whether the source l can have sent the batch below FirstHeight. A forger chooses
// SourceHeight, so the index must also precede those of the checked blocks.
func (l *ledgerAudit) mayHaveSentBeforeAudit(header *protocol.BatchHeader) bool {
	stream := l.getStream(header.StreamID)
	return l.isPruned() && header.SourceHeight < l.FirstHeight && (stream.nextSentIndex == 0 || header.BatchIndex < stream.firstSentIndex)
}

// recordPrunedBatch runs on the destination, for a batch that cannot be compared with what the source sent.
func (l *ledgerAudit) recordPrunedBatch(event *protocol.BatchReceived) {
	header := &event.Batch
	source := l.counterparty
	if previous, isReceived := source.prunedBatches[header.BatchID]; isReceived {
		l.reportf(PromiseOneOutcome, "%s is credited again after height %d", describeBatch(header), previous.receivedHeight)
		return
	}
	source.prunedBatches[header.BatchID] = batchAudit{receivedHeight: l.LastHeight, credited: event.Credited}
	source.maxPrunedSourceHeight = max(source.maxPrunedSourceHeight, header.SourceHeight)
	source.UncheckedPackets += event.Credited.Count()
	if stream := source.getStream(header.StreamID); stream.nextSentIndex == 0 {
		stream.firstSentIndex = max(stream.firstSentIndex, header.BatchIndex+1)
	}
}

// explainAbsence says why the source l has no unsettled batch for header.
func (l *ledgerAudit) explainAbsence(header *protocol.BatchHeader) string {
	if header.BatchIndex < l.getStream(header.StreamID).nextSentIndex {
		return fmt.Sprintf("%s had settled all its packets by height %d", l.LedgerID, l.LastHeight)
	}
	return fmt.Sprintf("%s had not sent it by height %d", l.LedgerID, l.LastHeight)
}

// checkStreamOrder runs on the destination. An ordered shared stream may pass over a batch only if all its
// packets are settled, which happens in the stream of an earlier epoch.
func (l *ledgerAudit) checkStreamOrder(header *protocol.BatchHeader) {
	if !protocol.IsOrderedSharedStream(header.StreamID) {
		return
	}
	stream := l.counterparty.getStream(header.StreamID)
	previous := l.counterparty.batches[protocol.BatchID{StreamID: header.StreamID, BatchIndex: header.BatchIndex - 1}]
	skipsPrevious := previous != nil && previous.receivedHeight == 0 &&
		previous.settled.Count() < previous.Batch.PacketCount && !l.mayHavePrunedReceipt(&previous.Batch)
	if header.BatchIndex < stream.nextReceivedIndex || skipsPrevious {
		l.reportf(PromiseOrderedDelivery, "%s is received, expected batch %d", describeBatch(header), stream.nextReceivedIndex)
	}
	stream.nextReceivedIndex = header.BatchIndex + 1
}
