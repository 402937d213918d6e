package service

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// PastProofs is the LedgerService of a gateway that is not current. It serves indexed blocks, which stay true, and
// never waits. The latest height, and the absence of anything, are left to an endpoint that is current.
type PastProofs struct{ *Ledger }

func newNotCurrentError() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("the gateway is not current with the ledger, and serves only indexed blocks"))
}

// requireProof returns response only if hasProof accepts it.
func requireProof[T any](response *connect.Response[T], err error, hasProof func(*T) bool) (*connect.Response[T], error) {
	if err == nil && !hasProof(response.Msg) {
		return nil, newNotCurrentError()
	}
	return response, err
}

// GetHeader implements LedgerService.
func (s PastProofs) GetHeader(
	ctx context.Context, request *connect.Request[proofrelayv1.GetHeaderRequest],
) (*connect.Response[proofrelayv1.GetHeaderResponse], error) {
	if request.Msg.GetHeight() == 0 {
		return nil, newNotCurrentError()
	}
	return s.Service.GetHeader(ctx, request)
}

// GetBlockEvents implements LedgerService.
func (s PastProofs) GetBlockEvents(
	ctx context.Context, request *connect.Request[proofrelayv1.GetBlockEventsRequest],
) (*connect.Response[proofrelayv1.GetBlockEventsResponse], error) {
	request.Msg.WaitMs = 0
	response, err := s.Service.GetBlockEvents(ctx, request)
	return requireProof(response, err, func(answer *proofrelayv1.GetBlockEventsResponse) bool { return len(answer.GetBlocks()) > 0 })
}

// GetTransaction implements LedgerService.
func (s PastProofs) GetTransaction(
	ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest],
) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	request.Msg.WaitMs = 0
	response, err := s.Service.GetTransaction(ctx, request)
	return requireProof(response, err, func(answer *proofrelayv1.GetTransactionResponse) bool { return answer.GetBlock() != nil })
}

// GetBatchEvents implements LedgerService.
func (s PastProofs) GetBatchEvents(
	ctx context.Context, request *connect.Request[proofrelayv1.GetBatchEventsRequest],
) (*connect.Response[proofrelayv1.GetBatchEventsResponse], error) {
	request.Msg.WaitMs = 0
	response, err := s.Service.GetBatchEvents(ctx, request)
	return requireProof(response, err, func(answer *proofrelayv1.GetBatchEventsResponse) bool { return len(answer.GetBlocks()) > 0 })
}
