package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetSentBatch returns the batch id, which this ledger sent at sourceHeight, without that block. Validators have it until
// it is settled, and gateways as long as its settlements. If most endpoints lack it, the error is ErrHistoryPruned.
//
// A close marker may stand for a packet that is already settled, unless settlement, which may be nil, has that packet.
// The result either matches the PacketsRoot of settlement or of a quorum, or is the answer of a quorum.
func (l *Ledger) GetSentBatch(
	ctx context.Context, sourceHeight uint64, id protocol.BatchID, settlement *protocol.BatchSettled,
) (*protocol.BatchSent, error) {
	query := &proofrelayv1.GetSentBatchRequest{SourceHeight: sourceHeight, StreamId: id.StreamID, BatchIndex: id.BatchIndex}
	send := func(ctx context.Context, endpoint *Endpoint) (*protocol.BatchSent, error) {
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
	agreement := trust.Agreement[protocol.Hash]{Roster: l.roster}
	headerAgreement := trust.Agreement[protocol.BatchHeader]{Roster: l.roster}
	completeCopies := make(map[protocol.BatchHeader]*protocol.BatchSent)
	var answers []endpoints.Response[*Endpoint, *protocol.BatchSent]
	unavailable := &unavailableError{ledger: l}
	for answer := range endpoints.Ask(ctx, l.pool.ListInOrder(nil), defaultTiming, send) {
		if answer.Err != nil {
			unavailable.addFailure(answer.Endpoint, answer.Err)
			continue
		}
		hasQuorum := agreement.AddVote(answer.Endpoint.party, protocol.HashBytes(protocol.EncodeEvent(answer.Value).Body))
		if hasQuorum {
			return answer.Value, nil
		}
		answers = append(answers, answer)
		// Copies from before and after a partial settlement have the same header, but different packets.
		header := answer.Value.Batch
		if matchesPacketsRoot(answer.Value) {
			completeCopies[header] = answer.Value
		}
		isHeaderConfirmed := settlement != nil || headerAgreement.AddVote(answer.Endpoint.party, header)
		if isHeaderConfirmed && completeCopies[header] != nil {
			return completeCopies[header], nil
		}
		err := errors.New("no quorum confirms the batch")
		if settlement != nil {
			// Unlike those of a batch in flight, the copies of a settled one never come to agree.
			err = connect.NewError(connect.CodeOutOfRange, err)
		}
		unavailable.addFailure(answer.Endpoint, err)
	}
	if settlement == nil && len(answers) > 1 {
		if sent := l.reconcileCopies(ctx, id, answers); sent != nil {
			return sent, nil
		}
	}
	return nil, l.detectPruning(unavailable.selectError(ctx), sourceHeight)
}

// reconcileCopies returns the copy on which a quorum of answers agrees once each lacks every packet that is proven to be
// settled, or nil. No endpoint can erase a packet that way, because a settlement needs a verified block.
func (l *Ledger) reconcileCopies(
	ctx context.Context, id protocol.BatchID, answers []endpoints.Response[*Endpoint, *protocol.BatchSent],
) *protocol.BatchSent {
	var settlements []*protocol.BatchSettled
	query := &proofrelayv1.GetBatchEventsRequest{StreamId: id.StreamID, BatchIndex: id.BatchIndex}
	// A failure only leaves settlements out.
	_ = searchProof(ctx, l, l.newBatchEventsRequest(query, 0), func(answer batchEvents) quorumAction {
		for _, block := range answer.blocks {
			settlements = append(settlements, selectEvents[*protocol.BatchSettled](block)...)
		}
		return awaitAll
	})
	agreement := trust.Agreement[protocol.Hash]{Roster: l.roster}
	for _, answer := range answers {
		sent, err := statement.RemoveSettledPackets(answer.Value, settlements)
		if err == nil && agreement.AddVote(answer.Endpoint.party, protocol.HashBytes(protocol.EncodeEvent(sent).Body)) {
			return sent
		}
	}
	return nil
}

// downloadSettledBatch is GetSentBatch for a statement, whose rows never rest on the word of one party.
func (s *Statement) downloadSettledBatch(ctx context.Context, settlement *protocol.BatchSettled) (*protocol.BatchSent, error) {
	l := s.ledger
	sent, err := l.GetSentBatch(ctx, settlement.Batch.SourceHeight, settlement.Batch.BatchID, settlement)
	if err != nil || matchesPacketsRoot(sent) {
		return sent, err
	}
	if l.roster.CountParties() == 1 {
		return nil, fmt.Errorf("%w: the only listed party of ledger %s cannot prove the packets of height %d; list another operator",
			ErrHistoryPruned, l.ID(), sent.Batch.SourceHeight)
	}
	s.hasUnprovenBatch.Store(true)
	return sent, nil
}

func matchesPacketsRoot(sent *protocol.BatchSent) bool {
	root, err := sent.Batch.ComputePacketsRoot(sent.Packets)
	return err == nil && root == sent.Batch.PacketsRoot
}

func downloadSentBatch(ctx context.Context, endpoint *Endpoint, query *proofrelayv1.GetSentBatchRequest) (*protocol.BatchSent, error) {
	response, err := getSentBatchMethod.callAt(ctx, endpoint, query)
	if err != nil {
		return nil, err
	}
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, response.GetEventBody())
	if err != nil {
		return nil, err
	}
	return event.(*protocol.BatchSent), nil
}
