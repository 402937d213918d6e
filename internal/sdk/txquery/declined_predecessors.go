package txquery

import (
	"context"
	"fmt"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxScannedBatches bounds the unsettled batches whose deliveries ListDeclinedPredecessors reads.
const maxScannedBatches = 64

// ListDeclinedPredecessors returns version 1 packets before transfer in its ordered channel that the destination has
// taken without crediting them. If there is one, transfer can never be credited, and is refundable once that packet
// is. An empty result proves nothing: a delivery's block may be pruned.
func ListDeclinedPredecessors(ctx context.Context, l *chain.Ledger, transfer *txstatus.Status) ([]protocol.Packet, error) {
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
		delivery, err := findDelivery(ctx, l.Counterparty(), protocol.BatchID{StreamID: streamID, BatchIndex: index})
		if delivery == nil {
			return nil, err // Batches are delivered in order.
		}
		if delivery.Credited.Count() < delivery.Batch.PacketCount {
			return listUncreditedPackets(ctx, l, delivery, transfer.Sequence)
		}
	}
	return nil, nil
}

// findDelivery returns nil unless an endpoint proves that this ledger has received a batch with that id.
func findDelivery(ctx context.Context, l *chain.Ledger, id protocol.BatchID) (delivery *protocol.BatchReceived, _ error) {
	query := &proofrelayv1.GetBatchEventsRequest{StreamId: id.StreamID, BatchIndex: id.BatchIndex, Incoming: true}
	err := remote.SearchProof(ctx, l.Group, NewBatchEventsRequest(l, query, 0), func(answer BatchEvents) remote.QuorumAction {
		if len(answer.blocks) == 0 {
			return remote.AwaitQuorum
		}
		delivery = chain.SelectEvents[*protocol.BatchReceived](answer.blocks[0])[0]
		return remote.StopWaiting
	})
	return delivery, err
}

// listUncreditedPackets returns the packets below endSequence that delivery, a batch of this ledger, did not credit.
func listUncreditedPackets(
	ctx context.Context, l *chain.Ledger, delivery *protocol.BatchReceived, endSequence uint64,
) (uncredited []protocol.Packet, _ error) {
	sent, err := GetSentBatch(ctx, l, delivery.Batch.SourceHeight, delivery.Batch.BatchID, nil)
	if err != nil {
		return nil, err
	}
	if sent.Batch != delivery.Batch {
		return nil, fmt.Errorf("%s has received another batch %v than %s has sent", l.Counterparty().ID(), sent.Batch.BatchID, l.ID())
	}
	packets, err := sent.Batch.DecodePackets(sent.Packets)
	for index, packet := range packets {
		if !delivery.Credited.IsSet(index) && !packet.IsCloseMarker() && packet.Sequence < endSequence {
			uncredited = append(uncredited, packet)
		}
	}
	return uncredited, err
}
