package client

import (
	"context"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxScannedBatches bounds the unsettled batches whose deliveries ListDeclinedPredecessors reads.
const maxScannedBatches = 64

// ListDeclinedPredecessors returns version 1 packets before transfer in its ordered channel that the destination has
// taken without crediting them. If there is one, transfer can never be credited, and is refundable once that packet
// is. An empty result proves nothing: a delivery's block may be pruned.
func (l *Ledger) ListDeclinedPredecessors(ctx context.Context, transfer *Status) ([]protocol.Packet, error) {
	// The stream of a version 1 batch is its channel.
	streamID := transfer.ChannelID
	if !transfer.Ordered || protocol.IsSharedStream(streamID) {
		return nil, nil
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildSendStateKey(streamID))
	if entry.Value == nil {
		return nil, err
	}
	stream, err := protocol.DecodeSendState(entry.Value)
	if err != nil {
		return nil, err
	}
	for index := stream.SettledBelow; index < min(stream.NextBatchIndex, stream.SettledBelow+maxScannedBatches); index++ {
		delivery, err := l.counterparty.findDelivery(ctx, protocol.BatchID{StreamID: streamID, BatchIndex: index})
		if delivery == nil {
			return nil, err // Batches are delivered in order.
		}
		if delivery.Credited.Count() < delivery.Batch.PacketCount {
			return l.listUncreditedPackets(ctx, delivery, transfer.Sequence)
		}
	}
	return nil, nil
}

// findDelivery returns nil unless an endpoint proves that this ledger has received a batch with that id.
func (l *Ledger) findDelivery(ctx context.Context, id protocol.BatchID) (delivery *protocol.BatchReceived, _ error) {
	query := &proofrelayv1.GetBatchEventsRequest{StreamId: id.StreamID, BatchIndex: id.BatchIndex, Incoming: true}
	err := searchProof(ctx, l, l.newBatchEventsRequest(query, 0), func(answer batchEvents) quorumAction {
		if len(answer.blocks) == 0 {
			return awaitQuorum
		}
		delivery = selectEvents[*protocol.BatchReceived](answer.blocks[0])[0]
		return stopWaiting
	})
	return delivery, err
}

// listUncreditedPackets returns the packets below endSequence that delivery, a batch of this ledger, did not credit.
func (l *Ledger) listUncreditedPackets(
	ctx context.Context, delivery *protocol.BatchReceived, endSequence uint64,
) (uncredited []protocol.Packet, _ error) {
	sent, err := l.GetSentBatch(ctx, delivery.Batch.SourceHeight, delivery.Batch.BatchID, nil)
	if err != nil {
		return nil, err
	}
	if sent.Batch != delivery.Batch {
		return nil, fmt.Errorf("%s has received another batch %v than %s has sent", l.counterparty.ID(), sent.Batch.BatchID, l.ID())
	}
	packets, err := sent.Batch.DecodePackets(sent.Packets)
	for index, packet := range packets {
		if !delivery.Credited.IsSet(index) && !packet.IsCloseMarker() && packet.Sequence < endSequence {
			uncredited = append(uncredited, packet)
		}
	}
	return uncredited, err
}
