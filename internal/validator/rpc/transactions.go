package rpc

import (
	"context"
	"errors"
	"net/netip"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/store/history"
	"github.com/proofrelay/proofrelay/protocol"
)

// Mempool is the part of *mempool.Pool that the API uses.
type Mempool interface {
	Submit(clientAddress netip.Addr, transactions [][]byte) ([]mempool.Result, error)
	GetStatus(id protocol.Hash) mempool.Status
	CountTransactions() int
}

func (s *ledgerService) SubmitTransactions(ctx context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest]) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	results, err := s.Mempool.Submit(caller.FromContext(ctx).Address, request.Msg.GetTransactions())
	if overload, ok := errors.AsType[*mempool.OverloadError](err); ok {
		return nil, admission.NewRetryError(err, overload.RetryAfter)
	}
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.SubmitTransactionsResponse{Results: make([]*proofrelayv1.SubmitResult, len(results))}
	for index, result := range results {
		response.Results[index] = &proofrelayv1.SubmitResult{Rejection: convertRejection(result.Rejection)}
		if !result.ID.IsZero() {
			response.Results[index].Id = result.ID.String()
		}
	}
	return connect.NewResponse(response), nil
}

func (s *ledgerService) GetTransaction(ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest]) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	id, err := protocol.ParseHash("id", request.Msg.GetId())
	if err != nil {
		return nil, err
	}
	// The pool is read first, so that a transaction that moves to a block meanwhile is seen in one of them.
	poolStatus := s.Mempool.GetStatus(id)
	latest := s.Tip.Latest()
	if err := s.indexLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	execution, searched, err := s.Store.FindTransaction(id)
	s.indexLookups.Release(1)
	if err != nil {
		return nil, err
	}
	searched.Last = min(searched.Last, latest.Height)
	response := &proofrelayv1.GetTransactionResponse{FirstHeight: searched.First, LastHeight: searched.Last}
	if execution != nil && searched.Contains(execution.Height) {
		response.Block, err = s.loadBlockEvents(ctx, execution.Height, func(eventIndex int, _ *history.EventInfo) bool {
			return slices.Contains(execution.EventIndexes, eventIndex)
		})
		return connect.NewResponse(response), err
	}
	response.Pooled, response.LastFailure = poolStatus.IsPooled, convertRejection(poolStatus.LastFailure)
	window := computeValidityWindow(request.Msg.GetValidUntilHeight(), latest.State.Parameters().MaxValidityBlocks)
	if searched.Contains(window.First) && searched.Contains(window.Last) {
		statement := protocol.NonInclusion{LedgerID: s.LedgerID, TransactionID: id, FirstHeight: searched.First, LastHeight: searched.Last}
		signature := s.PrivateKey.Sign(statement.GetSignedBytes())
		response.NonInclusion = &proofrelayv1.NonInclusion{PublicKey: s.PrivateKey.PublicKey().String(), Signature: signature[:]}
	}
	return connect.NewResponse(response), nil
}

// computeValidityWindow returns the heights that can execute a transaction with validUntilHeight.
func computeValidityWindow(validUntilHeight, maxValidityBlocks uint64) history.HeightRange {
	return history.HeightRange{First: max(validUntilHeight, maxValidityBlocks+1) - maxValidityBlocks, Last: validUntilHeight}
}
