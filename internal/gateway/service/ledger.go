package service

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/submit"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/protocol"
)

// Ledger implements proofrelay.v1.LedgerService.
type Ledger struct {
	*historyapi.Service
	ledger *mirror.Ledger
}

// NewLedger returns the service of ledger.
func NewLedger(ledger *mirror.Ledger) *Ledger {
	return &Ledger{Service: historyapi.New(historySource{Index: ledger.Index, ledger: ledger}), ledger: ledger}
}

// historySource implements historyapi.Source.
type historySource struct {
	*index.Index
	ledger *mirror.Ledger
}

func (s historySource) WatchHeight() (uint64, <-chan struct{}) {
	_, changed := s.ledger.WatchHeight()
	return s.ledger.Follower.GetIndexedHeight(), changed
}

func (s historySource) GetSignedHeader(height uint64) ([]byte, error) {
	return readIndexedBlock(s.ledger, height, s.Index.GetSignedHeader)
}

func (s historySource) ListEvents(height uint64) ([]eventlog.EventInfo, error) {
	return readIndexedBlock(s.ledger, height, s.Index.ListEvents)
}

// readIndexedBlock returns the result of read for height, or a retryable error if that block is pending.
func readIndexedBlock[T any](ledger *mirror.Ledger, height uint64, read func(height uint64) (T, error)) (value T, err error) {
	if err := ledger.CheckCopied(eventlog.HeightRange{First: height, Last: height}); err != nil {
		return value, err
	}
	return read(height)
}

func (s historySource) ListSetChangeHeaders(fromHeight uint64, limit int) (headers [][]byte, _ error) {
	changes := s.ledger.Follower.GetTip().SetChanges
	changes = changes[sort.Search(len(changes), func(index int) bool { return changes[index].Height() >= fromHeight }):]
	for _, change := range changes[:min(limit, len(changes))] {
		headers = append(headers, change.Encoded)
	}
	return headers, nil
}

func (s historySource) GetGenesisValidators() protocol.ValidatorSet {
	changes := s.ledger.Follower.GetTip().SetChanges
	if len(changes) == 0 {
		return nil
	}
	return s.ledger.Source.FindSigners(changes[:1], changes[0].ValidatorsHash())
}

// SubmitTransactions implements LedgerService.
func (s *Ledger) SubmitTransactions(
	ctx context.Context, request *connect.Request[proofrelayv1.SubmitTransactionsRequest],
) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
	transactions := request.Msg.GetTransactions()
	if err := apiserver.CheckLimit("transactions", len(transactions), protocol.MaxBundleTransactions); err != nil {
		return nil, err
	}
	const maxLengthPrefixSize = 3
	byteCount := 0
	for _, encoded := range transactions {
		byteCount += maxLengthPrefixSize + len(encoded)
	}
	if byteCount > protocol.MaxBundleSize {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "transactions", "",
			"%d bytes exceed the limit of %d", byteCount, protocol.MaxBundleSize)
	}
	submission := s.ledger.Submitter.Submit(caller.FromContext(ctx).Address, transactions)
	if err := submission.Wait(ctx); err != nil {
		return nil, err
	}
	isFinal := func(result submit.Result) bool { return result.RetryDelay == 0 }
	if len(transactions) > 0 && !slices.ContainsFunc(submission.Results, isFinal) {
		return nil, admission.NewRetryError(submission.Results[0].Rejection, submission.Results[0].RetryDelay)
	}
	response := &proofrelayv1.SubmitTransactionsResponse{Results: make([]*proofrelayv1.SubmitResult, len(transactions))}
	for index, result := range submission.Results {
		response.Results[index] = &proofrelayv1.SubmitResult{
			Rejection:    apiserver.ConvertRejection(result.Rejection),
			RetryAfterMs: uint32(result.RetryDelay.Milliseconds()),
		}
		if !result.ID.IsZero() {
			response.Results[index].Id = result.ID.String()
		}
	}
	return connect.NewResponse(response), nil
}

// GetTransaction implements LedgerService. It has room for the attestation of only one validator.
func (s *Ledger) GetTransaction(
	ctx context.Context, request *connect.Request[proofrelayv1.GetTransactionRequest],
) (*connect.Response[proofrelayv1.GetTransactionResponse], error) {
	reference, err := parseReference(request.Msg)
	if err != nil {
		return nil, err
	}
	// The pool is read first, so that a transaction that moves to a block meanwhile is seen in one of them.
	isPending, lastFailure := s.ledger.Submitter.GetStatus(reference.ID)
	response, err := s.Service.GetTransaction(ctx, request)
	if err != nil || response.Msg.GetBlock() != nil {
		return response, err
	}
	admission.EndRead(ctx)
	answer := response.Msg
	answer.LastFailure = apiserver.ConvertRejection(lastFailure)
	tip := s.ledger.Follower.GetTip()
	if !reference.HasExpired(tip.Height) {
		answer.Pooled = isPending
		return response, nil
	}
	attestations, err := s.ledger.Source.CollectNonInclusion(ctx, reference, tip.Header.Header)
	if len(attestations) > 0 {
		attestation := attestations[rand.IntN(len(attestations))]
		answer.FirstHeight = attestation.GetFirstHeight()
		answer.LastHeight = attestation.GetLastHeight()
		answer.NonInclusion = attestation.GetSignature()
	}
	if connect.CodeOf(err) == connect.CodeOutOfRange {
		// Like a validator without the window, it answers without an attestation. GetTransferProof gives the cause.
		return response, nil
	}
	return response, err
}

// referenceMessage is a request that names a transaction.
type referenceMessage interface {
	GetId() string
	GetFirstValidHeight() uint64
	GetValidUntilHeight() uint64
}

func parseReference(message referenceMessage) (upstream.Reference, error) {
	id, err := protocol.ParseHash("id", message.GetId())
	return upstream.Reference{
		ID:               id,
		FirstValidHeight: message.GetFirstValidHeight(),
		ValidUntilHeight: message.GetValidUntilHeight(),
	}, err
}

// GetBlock implements LedgerService.
func (s *Ledger) GetBlock(
	ctx context.Context, request *connect.Request[proofrelayv1.GetBlockRequest],
) (*connect.Response[proofrelayv1.GetBlockResponse], error) {
	if err := s.CheckHeight(request.Msg.GetHeight()); err != nil {
		return nil, err
	}
	// The reservation precedes the download, so that concurrent requests cannot exceed the memory budget.
	const reservedBytes = 256 << 10
	if err := admission.ReserveResponseBytes(ctx, reservedBytes); err != nil {
		return nil, err
	}
	block, err := s.ledger.Source.ForwardBlock(ctx, request.Msg, s.ledger.Source.GetTipHeight())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(block), admission.ReserveResponseBytes(ctx, int64(max(proto.Size(block)-reservedBytes, 0)))
}
