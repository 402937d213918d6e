package client

import (
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// batchEvents is a verified GetBatchEvents response.
type batchEvents struct {
	endpoint *Endpoint
	// blocks is in ascending order. Each has at least one event, and only events of the batch's ID.
	blocks []*Block
	// hasWholeHistory is the claim of a source's endpoint that it has every block since the batch's own.
	hasWholeHistory bool
	isTruncated     bool
}

// buildQuery selects the batch's delivery on the destination if incoming is set, and otherwise its settlements.
func (b batchStatuses) buildQuery(incoming bool) *proofrelayv1.GetBatchEventsRequest {
	query := &proofrelayv1.GetBatchEventsRequest{
		StreamId:   b[0].StreamID,
		BatchIndex: b[0].BatchIndex,
		Incoming:   incoming,
	}
	if !incoming && len(b) == 1 {
		query.PacketIndex = new(uint32(b[0].PacketIndex))
	}
	return query
}

// applyEvents ignores the events of another batch with the same ID, which a fork can leave behind.
func (b batchStatuses) applyEvents(answer batchEvents) {
	for _, block := range answer.blocks {
		milestone := newMilestone(block.Header)
		for _, event := range block.Events {
			switch event := event.(type) {
			case *protocol.BatchReceived:
				if event.Batch == b[0].batch {
					milestone.FeeReceiver = event.FeeReceiver
					b.applyReceipt(event.Credited, milestone)
					b.recordDeclines(event, block.Header)
				}
			case *protocol.BatchSettled:
				if event.Batch == b[0].batch {
					milestone.FeeReceiver = event.FeeReceiver
					b.applySettlement(event, milestone)
				}
			}
		}
	}
}

// searchCredits applies the delivery of batch to this ledger, if one of the endpoints that action selects has it.
func (l *Ledger) searchCredits(ctx context.Context, batch batchStatuses, action quorumAction) (answered endpointSet, _ error) {
	answered = make(endpointSet)
	return answered, searchProof(ctx, l, l.newBatchEventsRequest(batch.buildQuery(true), 0), func(answer batchEvents) quorumAction {
		batch.applyEvents(answer)
		answered[answer.endpoint] = true
		if len(answer.blocks) > 0 {
			return stopWaiting
		}
		return action
	})
}

// searchSettlements applies the settlements of batch. isHistoryComplete means that a quorum with every block
// since the batch's own has no settlement of its remaining transfers.
func (l *Ledger) searchSettlements(
	ctx context.Context, batch batchStatuses, action quorumAction,
) (isHistoryComplete bool, err error) {
	var isTruncated bool
	var complete trust.Tally
	isCounted := make(map[*Endpoint]bool)
	send := l.newBatchEventsRequest(batch.buildQuery(false), batch[0].Included.Height)
	err = searchProof(ctx, l, send, func(answer batchEvents) quorumAction {
		batch.applyEvents(answer)
		isTruncated = isTruncated || answer.isTruncated
		if answer.hasWholeHistory && !isCounted[answer.endpoint] {
			isCounted[answer.endpoint] = true
			complete.Add(answer.endpoint.party)
		}
		if !slices.ContainsFunc(batch, isUnsettled) {
			return stopWaiting
		}
		if !answer.hasWholeHistory {
			action = awaitAllProcesses
		}
		return action
	})
	isHistoryComplete = l.isQuorum(complete)
	if !isTruncated || len(batch) == 1 {
		return isHistoryComplete, err
	}
	for _, status := range batch {
		if err == nil && isUnsettled(status) {
			var isPacketHistoryComplete bool
			isPacketHistoryComplete, err = l.searchSettlements(ctx, batchStatuses{status}, action)
			isHistoryComplete = isHistoryComplete && (isPacketHistoryComplete || !isUnsettled(status))
		}
	}
	return isHistoryComplete, err
}

func (l *Ledger) newBatchEventsRequest(
	query *proofrelayv1.GetBatchEventsRequest, sourceHeight uint64,
) request[batchEvents] {
	batchID := protocol.BatchID{StreamID: query.GetStreamId(), BatchIndex: query.GetBatchIndex()}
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
	return func(ctx context.Context, endpoint *Endpoint) (batchEvents, error) {
		response, err := getBatchEventsMethod.callAt(ctx, endpoint, query)
		if err != nil {
			return batchEvents{}, err
		}
		answer := batchEvents{
			endpoint:        endpoint,
			hasWholeHistory: hasSearched(response, sourceHeight+1, math.MaxUint64),
			// The server estimates a page's size, so half the limit leaves a margin for its error.
			isTruncated: len(response.GetBlocks()) >= apilimits.MaxBatchEventBlocks ||
				proto.Size(response) >= largePageSize,
		}
		for index, message := range response.GetBlocks() {
			block, err := l.verifyBlock(ctx, endpoint, message)
			if err != nil {
				return batchEvents{}, err
			}
			block.Events = slices.DeleteFunc(block.Events, isUnrelated)
			if len(block.Events) == 0 || (index > 0 && block.Height() <= answer.blocks[index-1].Height()) {
				return batchEvents{}, fmt.Errorf("height %d is out of order or not about batch %d of stream %d",
					block.Height(), batchID.BatchIndex, batchID.StreamID)
			}
			answer.blocks = append(answer.blocks, block)
		}
		return answer, nil
	}
}
