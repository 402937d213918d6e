package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxBatchEventBlocks is the length at which a validator truncates a GetBatchEvents response.
const maxBatchEventBlocks = 64

// batchStatuses holds one or more included transfers of the same batch.
type batchStatuses []*Status

func groupByBatch(transfers []*Status) map[protocol.BatchID]batchStatuses {
	batches := make(map[protocol.BatchID]batchStatuses)
	for _, status := range transfers {
		batches[status.BatchID] = append(batches[status.BatchID], status)
	}
	return batches
}

func isSaved(status *Status) bool     { return status.State == StateSaved }
func isUnsettled(status *Status) bool { return !status.State.IsFinal() }

// refreshBatch advances saved or credited transfers in place. It reads the destination first: a
// receipt is pruned only after settlement, so a credit that the first step misses for that reason is
// seen by the second.
func (l *Ledger) refreshBatch(ctx context.Context, batch batchStatuses) error {
	if batch[0].Credited.Height == 0 {
		if err := l.counterparty.addCredits(ctx, batch); err != nil && !errors.Is(err, ErrUnavailable) {
			return err
		}
	}
	err := l.addSettlements(ctx, batch)
	if err == nil && batch[0].Ordered && slices.ContainsFunc(batch, isSaved) {
		err = l.addChannelClosure(ctx, batch)
	}
	// A proven credit stands while the source is unreachable.
	if err != nil && (slices.ContainsFunc(batch, isSaved) || !errors.Is(err, ErrUnavailable)) {
		return err
	}
	for _, status := range batch {
		if !isSaved(status) {
			status.DestinationHeight, status.Refundable = 0, false
		}
	}
	return nil
}

func (l *Ledger) addCredits(ctx context.Context, batch batchStatuses) error {
	query := &proofrelayv1.GetBatchEventsRequest{ChannelId: batch[0].ChannelID, BatchIndex: batch[0].BatchIndex, Incoming: true}
	_, err := searchBatchEvents(ctx, l, query, func(milestone Milestone, received *protocol.BatchReceived) bool {
		milestone.FeeReceiver = received.FeeReceiver
		for _, status := range batch {
			if received.Credited.IsSet(status.PacketIndex) {
				status.State, status.Credited = StateCredited, milestone
			}
		}
		return true
	})
	if err != nil || !slices.ContainsFunc(batch, isSaved) {
		return err
	}
	// The receipt outlives the event if history is pruned before the batch is settled.
	receipt, err := l.GetStateEntry(ctx, protocol.BuildReceiptKey(batch[0].BatchID))
	if err != nil {
		return err
	}
	for _, status := range batch {
		if protocol.Bitmap(receipt.Value).IsSet(status.PacketIndex) {
			status.State = StateCredited
		}
		status.DestinationHeight, status.Refundable = receipt.Height, receipt.Height >= status.Packet.TimeoutHeight
	}
	return nil
}

func (l *Ledger) addSettlements(ctx context.Context, batch batchStatuses) error {
	query := &proofrelayv1.GetBatchEventsRequest{ChannelId: batch[0].ChannelID, BatchIndex: batch[0].BatchIndex}
	if len(batch) == 1 {
		query.PacketIndex = new(uint32(batch[0].PacketIndex))
	}
	isTruncated, err := searchBatchEvents(ctx, l, query, func(milestone Milestone, settled *protocol.BatchSettled) bool {
		milestone.FeeReceiver = settled.FeeReceiver
		for _, status := range batch {
			if settled.Acknowledged.IsSet(status.PacketIndex) {
				status.State, status.Settled = StateAcknowledged, milestone
			} else if settled.Refunded.IsSet(status.PacketIndex) {
				status.State, status.Settled = StateRefunded, milestone
			}
		}
		return !slices.ContainsFunc(batch, isUnsettled)
	})
	if !isTruncated || len(batch) == 1 {
		return err
	}
	for _, status := range batch {
		if err == nil && isUnsettled(status) {
			err = l.addSettlements(ctx, batchStatuses{status})
		}
	}
	return err
}

// addChannelClosure marks the transfers that follow a refunded packet of their ordered channel.
func (l *Ledger) addChannelClosure(ctx context.Context, batch batchStatuses) error {
	entry, err := l.GetStateEntry(ctx, protocol.BuildSendStateKey(batch[0].ChannelID))
	if err != nil || entry.Value == nil {
		return err
	}
	sendState, err := protocol.DecodeSendState(entry.Value)
	if err != nil {
		return err
	}
	for _, status := range batch {
		status.Refundable = status.Refundable || status.Sequence >= sendState.ClosedAt
	}
	return nil
}

// searchBatchEvents passes verified events of the batch that query names to visit, possibly more than
// once, until visit returns true or a quorum has answered. isTruncated is set if a response was full.
func searchBatchEvents[E protocol.Event](ctx context.Context, l *Ledger, query *proofrelayv1.GetBatchEventsRequest, visit func(Milestone, E) (done bool)) (isTruncated bool, err error) {
	err = searchProof(ctx, l, l.newBatchEventsRequest(query), func(blocks []*Block) quorumAction {
		isTruncated = isTruncated || len(blocks) >= maxBatchEventBlocks
		for _, block := range blocks {
			for _, event := range selectEvents[E](block) {
				if visit(newMilestone(block), event) {
					return stopWaiting
				}
			}
		}
		return awaitTwoThirds
	})
	return isTruncated, err
}

// newBatchEventsRequest returns a request for blocks in ascending order, each with at least one event
// and none that query does not select.
func (l *Ledger) newBatchEventsRequest(query *proofrelayv1.GetBatchEventsRequest) request[[]*Block] {
	batchID := protocol.BatchID{StreamID: query.GetChannelId(), BatchIndex: query.GetBatchIndex()}
	isUnrelated := func(event protocol.Event) bool {
		switch event := event.(type) {
		case *protocol.BatchReceived:
			return !query.GetIncoming() || event.Batch.BatchID != batchID
		case *protocol.BatchSettled:
			return query.GetIncoming() || event.Batch.BatchID != batchID
		default:
			return true
		}
	}
	return func(ctx context.Context, endpoint *Endpoint) (blocks []*Block, err error) {
		answer, err := endpoint.Service.GetBatchEvents(ctx, connect.NewRequest(query))
		if err != nil {
			return nil, err
		}
		for index, message := range answer.Msg.GetBlocks() {
			block, err := l.verifyBlock(ctx, endpoint, message)
			if err != nil {
				return nil, err
			}
			block.Events = slices.DeleteFunc(block.Events, isUnrelated)
			if len(block.Events) == 0 || (index > 0 && block.Height() <= blocks[index-1].Height()) {
				return nil, fmt.Errorf("height %d is out of order or not about batch %d of channel %d", block.Height(), batchID.BatchIndex, batchID.StreamID)
			}
			blocks = append(blocks, block)
		}
		return blocks, nil
	}
}
