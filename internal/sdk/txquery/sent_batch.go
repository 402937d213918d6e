package txquery

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetSentBatch returns the batch id, which this ledger sent at sourceHeight, without that block. Validators have it until
// it is settled, and gateways as long as its settlements. If most endpoints lack it, the error is ErrHistoryPruned.
//
// A close marker may stand for a packet that is already settled, unless settlement, which may be nil, has that packet.
// The result either matches the PacketsRoot of settlement or of a quorum, or is the answer of a quorum.
func GetSentBatch(
	ctx context.Context, l *chain.Ledger, sourceHeight uint64, id protocol.BatchID, settlement *protocol.BatchSettled,
) (*protocol.BatchSent, error) {
	query := &proofrelayv1.GetSentBatchRequest{SourceHeight: sourceHeight, StreamId: id.StreamID, BatchIndex: id.BatchIndex}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*protocol.BatchSent, error) {
		sent, err := downloadSentBatch(ctx, endpoint, query)
		switch {
		case err != nil:
			return nil, err
		case sent.Batch.BatchID != id || sent.Batch.SourceHeight != sourceHeight:
			return nil, fmt.Errorf("batch is %v of height %d, expected %v of height %d", sent.Batch.BatchID, sent.Batch.SourceHeight, id, sourceHeight)
		case settlement != nil && !statement.HasSettledPackets(settlement, sent):
			return nil, connect.NewError(connect.CodeOutOfRange, errors.New("the batch lacks packets of the settlement"))
		default:
			return sent, nil
		}
	}
	agreement := trust.Agreement[protocol.Hash]{Roster: l.Roster}
	headerAgreement := trust.Agreement[protocol.BatchHeader]{Roster: l.Roster}
	completeCopies := make(map[protocol.BatchHeader]*protocol.BatchSent)
	var answers []endpoints.Response[*remote.Endpoint, *protocol.BatchSent]
	unavailable := &remote.UnavailableError{Group: l.Group}
	for answer := range endpoints.Ask(ctx, l.Pool.ListInOrder(nil), remote.DefaultTiming, send) {
		if answer.Err != nil {
			unavailable.AddFailure(answer.Endpoint, answer.Err)
			continue
		}
		hasQuorum := agreement.AddVote(answer.Endpoint.Party, protocol.HashBytes(protocol.EncodeEvent(answer.Value).Body))
		if hasQuorum {
			return answer.Value, nil
		}
		answers = append(answers, answer)
		// Copies from before and after a partial settlement have the same header, but different packets.
		header := answer.Value.Batch
		if MatchesPacketsRoot(answer.Value) {
			completeCopies[header] = answer.Value
		}
		isHeaderConfirmed := settlement != nil || headerAgreement.AddVote(answer.Endpoint.Party, header)
		if isHeaderConfirmed && completeCopies[header] != nil {
			return completeCopies[header], nil
		}
		err := errors.New("no quorum confirms the batch")
		if settlement != nil {
			// Unlike those of a batch in flight, the copies of a settled one never come to agree.
			err = connect.NewError(connect.CodeOutOfRange, err)
		}
		unavailable.AddFailure(answer.Endpoint, err)
	}
	if settlement == nil && len(answers) > 1 {
		if sent := reconcileCopies(ctx, l, id, answers); sent != nil {
			return sent, nil
		}
	}
	return nil, l.DetectPruning(unavailable.SelectError(ctx), sourceHeight)
}

// reconcileCopies returns the copy on which a quorum of answers agrees once each lacks every packet that is proven to be
// settled, or nil. No endpoint can erase a packet that way, because a settlement needs a verified block.
func reconcileCopies(
	ctx context.Context, l *chain.Ledger, id protocol.BatchID, answers []endpoints.Response[*remote.Endpoint, *protocol.BatchSent],
) *protocol.BatchSent {
	var settlements []*protocol.BatchSettled
	query := &proofrelayv1.GetBatchEventsRequest{StreamId: id.StreamID, BatchIndex: id.BatchIndex}
	// A failure only leaves settlements out.
	_ = remote.SearchProof(ctx, l.Group, NewBatchEventsRequest(l, query, 0), func(answer BatchEvents) remote.QuorumAction {
		for _, block := range answer.blocks {
			settlements = append(settlements, chain.SelectEvents[*protocol.BatchSettled](block)...)
		}
		return remote.AwaitAll
	})
	agreement := trust.Agreement[protocol.Hash]{Roster: l.Roster}
	for _, answer := range answers {
		sent, err := statement.RemoveSettledPackets(answer.Value, settlements)
		if err == nil && agreement.AddVote(answer.Endpoint.Party, protocol.HashBytes(protocol.EncodeEvent(sent).Body)) {
			return sent
		}
	}
	return nil
}

// MatchesPacketsRoot reports whether the packets of sent are those that its header commits to.
func MatchesPacketsRoot(sent *protocol.BatchSent) bool {
	root, err := sent.Batch.ComputePacketsRoot(sent.Packets)
	return err == nil && root == sent.Batch.PacketsRoot
}

func downloadSentBatch(ctx context.Context, endpoint *remote.Endpoint, query *proofrelayv1.GetSentBatchRequest) (*protocol.BatchSent, error) {
	response, err := remote.GetSentBatchMethod.CallAt(ctx, endpoint, query)
	if err != nil {
		return nil, err
	}
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, response.GetEventBody())
	if err != nil {
		return nil, err
	}
	return event.(*protocol.BatchSent), nil
}
