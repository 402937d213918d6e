package service

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
)

// GetPayments implements LedgerService. A gateway has no index of payment IDs, so it forwards the validators' answers.
func (s *Ledger) GetPayments(
	ctx context.Context, request *connect.Request[proofrelayv1.GetPaymentsRequest],
) (*connect.Response[proofrelayv1.GetPaymentsResponse], error) {
	sender, ids, err := apiserver.ParsePaymentQuery(request.Msg.GetSender(), request.Msg.GetPaymentIds())
	if err != nil {
		return nil, err
	}
	minHeight := request.Msg.GetMinHeight()
	if _, err := s.WaitForHeight(ctx, minHeight, request.Msg.GetWaitMs()); err != nil {
		return nil, err
	}
	tip := s.ledger.Source.GetTipHeader()
	if tip == nil || tip.Height() < minHeight {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("min_height %d is not finalized on this endpoint", minHeight))
	}
	// The reservation precedes the download, so that concurrent requests cannot exceed the memory budget.
	if err := admission.ReserveResponseBytes(ctx, int64(len(ids)*upstream.PaymentLookupBytes)); err != nil {
		return nil, err
	}
	answer, err := s.ledger.Source.CollectPaymentLookups(ctx, sender, ids, tip.Header)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetPaymentsResponse{Lookups: answer.Lookups}), nil
}

// GetPaymentEvents implements LedgerService.
func (s PastProofs) GetPaymentEvents(
	ctx context.Context, request *connect.Request[proofrelayv1.GetPaymentEventsRequest],
) (*connect.Response[proofrelayv1.GetPaymentEventsResponse], error) {
	response, err := s.Service.GetPaymentEvents(ctx, request)
	return requireProof(response, err, func(answer *proofrelayv1.GetPaymentEventsResponse) bool { return len(answer.GetBlocks()) > 0 })
}
