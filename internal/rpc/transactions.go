package rpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/rpc/admission"
	"github.com/proofrelay/proofrelay/internal/store/history"
	"github.com/proofrelay/proofrelay/protocol"
)

// Mempool is the transaction pool behind the API.
type Mempool interface {
	// Submit admits transactions in order, and returns for each nil or its *protocol.Rejection. An
	// error refuses the whole request; it is retryable if it has a method RetryDelay() time.Duration.
	Submit(ctx context.Context, transactions [][]byte) (rejections []error, err error)
	// GetTransactionStatus reports whether a transaction is pooled, or why a recent block skipped it.
	GetTransactionStatus(id protocol.Hash) (pooled bool, lastFailure error)
	CountTransactions() int
}

type retryableError interface {
	error
	RetryDelay() time.Duration
}

func (s *ledgerService) SubmitTransactions(ctx context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest]) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	transactions := request.Msg.GetTransactions()
	if err := checkLimit("transactions", len(transactions), protocol.MaxBundleTransactions); err != nil {
		return nil, err
	}
	rejections, err := s.Mempool.Submit(ctx, transactions)
	if retryable, ok := errors.AsType[retryableError](err); ok {
		return nil, admission.NewRetryError(err, retryable.RetryDelay())
	}
	if err != nil {
		return nil, err
	}
	response := &proofrelayv1.SubmitTransactionsResponse{Results: make([]*proofrelayv1.SubmitResult, len(transactions))}
	for index, transaction := range transactions {
		response.Results[index] = &proofrelayv1.SubmitResult{Rejection: convertRejection(rejections[index])}
		if len(transaction) > protocol.SignatureSize {
			response.Results[index].Id = protocol.SignedTransaction(transaction).ID().String()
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
	pooled, lastFailure := s.Mempool.GetTransactionStatus(id)
	latest := s.Tip.Latest()
	execution, searched, err := s.Store.FindTransaction(id)
	if err != nil {
		return nil, err
	}
	searched.Last = min(searched.Last, latest.Height)
	response := &proofrelayv1.GetTransactionResponse{FirstHeight: searched.First, LastHeight: searched.Last}
	if execution != nil && searched.Contains(execution.Height) {
		response.Block, err = s.loadBlockEvents(ctx, execution.Height, func(eventIndex int, _ protocol.EventKind) bool {
			return slices.Contains(execution.EventIndexes, eventIndex)
		})
		return connect.NewResponse(response), err
	}
	response.Pooled, response.LastFailure = pooled, convertRejection(lastFailure)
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
