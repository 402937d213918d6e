package activity

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// segmentOverhead bounds the bytes of a segment's struct and of its entries in a source.
const segmentOverhead = 320

// segment is one batch of transfers, or the sends of one event. Only the contents of its bitmaps
// change, under Index.mutex.
type segment struct {
	kind    protocol.OperationKind
	batchID protocol.BatchID
	height  uint64
	time    time.Time
	// packets holds one encoded packet for each of transactionIDs.
	packets        []byte
	transactionIDs []protocol.Hash

	credited, acknowledged, refunded protocol.Bitmap
}

// buildSegments copies the payments out of block, so that they do not retain its buffers.
func buildSegments(block *client.Block) (segments []*segment) {
	batches := make(map[protocol.BatchID]*segment)
	for _, event := range block.Events {
		switch event := event.(type) {
		case *protocol.BatchSent:
			batch := newBatchSegment(event)
			batches[batch.batchID], segments = batch, append(segments, batch)
		case *protocol.SendsExecuted:
			segments = append(segments, newSendSegment(event))
		}
	}
	for _, event := range block.Events {
		if included, ok := event.(*protocol.TransactionsIncluded); ok {
			assignTransactionIDs(batches, included)
		}
	}
	commitTime := block.Header.CommitTime().UTC()
	for _, built := range segments {
		built.height, built.time = block.Height(), commitTime
	}
	return segments
}

func newBatchSegment(event *protocol.BatchSent) *segment {
	packetCount := event.Batch.PacketCount
	return &segment{
		kind: protocol.OperationTransfer, batchID: event.Batch.BatchID,
		packets: slices.Clone(event.Packets), transactionIDs: make([]protocol.Hash, packetCount),
		credited: protocol.NewBitmap(packetCount), acknowledged: protocol.NewBitmap(packetCount), refunded: protocol.NewBitmap(packetCount),
	}
}

func newSendSegment(event *protocol.SendsExecuted) *segment {
	sends := &segment{kind: protocol.OperationSend}
	for _, send := range event.Sends {
		sends.packets = protocol.AppendPacket(sends.packets, &protocol.Packet{Sender: send.Sender, Payment: send.Payment})
		sends.transactionIDs = append(sends.transactionIDs, send.ID)
	}
	return sends
}

func assignTransactionIDs(batches map[protocol.BatchID]*segment, included *protocol.TransactionsIncluded) {
	for _, entry := range included.Transactions {
		if batch := batches[entry.BatchID]; entry.Kind == protocol.OperationTransfer && batch != nil && entry.PacketIndex < len(batch.transactionIDs) {
			batch.transactionIDs[entry.PacketIndex] = entry.ID
		}
	}
}

func (s *segment) getSize() int {
	return segmentOverhead + cap(s.packets) + protocol.HashSize*cap(s.transactionIDs) + 3*cap(s.credited)
}

func (s *segment) getState(packetIndex int) client.State {
	switch {
	case s.kind != protocol.OperationTransfer:
		return client.StateExecuted
	case s.refunded.IsSet(packetIndex):
		return client.StateRefunded
	case s.acknowledged.IsSet(packetIndex):
		return client.StateAcknowledged
	case s.credited.IsSet(packetIndex):
		return client.StateCredited
	default:
		return client.StateSaved
	}
}

func mergeBitmap(destination, added protocol.Bitmap) {
	for index := range min(len(destination), len(added)) {
		destination[index] |= added[index]
	}
}
