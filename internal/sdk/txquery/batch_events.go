package txquery

import (
	"context"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// BatchEvents is a verified GetBatchEvents response.
type BatchEvents struct {
	endpoint *remote.Endpoint
	// blocks is in ascending order. Each has at least one event, and only events of the batch's ID.
	blocks []*chain.Block
	// hasWholeHistory is the claim of a source's endpoint that it has every block since the batch's own.
	hasWholeHistory bool
	isTruncated     bool
}

// BuildBatchQuery selects the batch's delivery on the destination if incoming is set, and otherwise its settlements.
func BuildBatchQuery(b txstatus.Batch, incoming bool) *proofrelayv1.GetBatchEventsRequest {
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

// ApplyBatchEvents ignores the events of another batch with the same ID, which a fork can leave behind.
func ApplyBatchEvents(b txstatus.Batch, answer BatchEvents) {
	for _, block := range answer.blocks {
		milestone := txstatus.NewMilestone(block.Header)
		for _, event := range block.Events {
			switch event := event.(type) {
			case *protocol.BatchReceived:
				if event.Batch == txstatus.GetBatchHeader(b[0]) {
					milestone.FeeReceiver = event.FeeReceiver
					b.ApplyReceipt(event.Credited, milestone)
					b.RecordDeclines(event, block.Header)
				}
			case *protocol.BatchSettled:
				if event.Batch == txstatus.GetBatchHeader(b[0]) {
					milestone.FeeReceiver = event.FeeReceiver
					b.ApplySettlement(event, milestone)
				}
			}
		}
	}
}

// searchCredits applies the delivery of batch to this ledger, if one of the endpoints that action selects has it.
func searchCredits(ctx context.Context, l *chain.Ledger, batch txstatus.Batch, action remote.QuorumAction) (answered remote.EndpointSet, _ error) {
	answered = make(remote.EndpointSet)
	return answered, remote.SearchProof(ctx, l.Group, NewBatchEventsRequest(l, BuildBatchQuery(batch, true), 0), func(answer BatchEvents) remote.QuorumAction {
		ApplyBatchEvents(batch, answer)
		answered[answer.endpoint] = true
		if len(answer.blocks) > 0 {
			return remote.StopWaiting
		}
		return action
	})
}

// searchSettlements applies the settlements of batch. isHistoryComplete means that a quorum with every block
// since the batch's own has no settlement of its remaining transfers.
func searchSettlements(
	ctx context.Context, l *chain.Ledger, batch txstatus.Batch, action remote.QuorumAction,
) (isHistoryComplete bool, err error) {
	var isTruncated bool
	var complete trust.Tally
	isCounted := make(map[*remote.Endpoint]bool)
	send := NewBatchEventsRequest(l, BuildBatchQuery(batch, false), batch[0].Included.Height)
	err = remote.SearchProof(ctx, l.Group, send, func(answer BatchEvents) remote.QuorumAction {
		ApplyBatchEvents(batch, answer)
		isTruncated = isTruncated || answer.isTruncated
		if answer.hasWholeHistory && !isCounted[answer.endpoint] {
			isCounted[answer.endpoint] = true
			complete.Add(answer.endpoint.Party)
		}
		if !slices.ContainsFunc(batch, txstatus.IsUnsettled) {
			return remote.StopWaiting
		}
		if !answer.hasWholeHistory {
			action = remote.AwaitAllProcesses
		}
		return action
	})
	isHistoryComplete = l.HasQuorum(complete)
	if !isTruncated || len(batch) == 1 {
		return isHistoryComplete, err
	}
	for _, status := range batch {
		if err == nil && txstatus.IsUnsettled(status) {
			var isPacketHistoryComplete bool
			isPacketHistoryComplete, err = searchSettlements(ctx, l, txstatus.Batch{status}, action)
			isHistoryComplete = isHistoryComplete && (isPacketHistoryComplete || !txstatus.IsUnsettled(status))
		}
	}
	return isHistoryComplete, err
}

// NewBatchEventsRequest returns a request that verifies the answer to query. sourceHeight is the block that sent the batch.
func NewBatchEventsRequest(
	l *chain.Ledger, query *proofrelayv1.GetBatchEventsRequest, sourceHeight uint64,
) remote.Request[BatchEvents] {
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
	return func(ctx context.Context, endpoint *remote.Endpoint) (BatchEvents, error) {
		response, err := remote.GetBatchEventsMethod.CallAt(ctx, endpoint, query)
		if err != nil {
			return BatchEvents{}, err
		}
		answer := BatchEvents{
			endpoint:        endpoint,
			hasWholeHistory: hasSearched(response, sourceHeight+1, math.MaxUint64),
			// The server estimates a page's size, so half the limit leaves a margin for its error.
			isTruncated: len(response.GetBlocks()) >= apilimits.MaxBatchEventBlocks ||
				proto.Size(response) >= chain.LargePageSize,
		}
		for index, message := range response.GetBlocks() {
			block, err := l.VerifyBlock(ctx, endpoint, message)
			if err != nil {
				return BatchEvents{}, err
			}
			block.Events = slices.DeleteFunc(block.Events, isUnrelated)
			if len(block.Events) == 0 || (index > 0 && block.Height() <= answer.blocks[index-1].Height()) {
				return BatchEvents{}, fmt.Errorf("height %d is out of order or not about batch %d of stream %d",
					block.Height(), batchID.BatchIndex, batchID.StreamID)
			}
			answer.blocks = append(answer.blocks, block)
		}
		return answer, nil
	}
}
