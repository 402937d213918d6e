package walletsocket

import (
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
	"github.com/proofrelay/proofrelay/protocol"
)

// startRequest returns the error to answer with, or nil if request is or will be answered.
func (s *socket) startRequest(request *proofrelayv1.WalletRequest) error {
	requestID := request.GetRequestId()
	// A cancellation that frees capacity is never refused. The rate of its watch bounds its own.
	if request.GetCancel() != nil && s.cancelWatch(requestID) {
		return nil
	}
	if err := admission.AdmitMessage(s.ctx); err != nil {
		return err
	}
	switch body := request.GetRequest().(type) {
	case *proofrelayv1.WalletRequest_Cancel:
	case *proofrelayv1.WalletRequest_Watch:
		return s.startWatch(requestID, body.Watch)
	case *proofrelayv1.WalletRequest_GetTips:
		s.answerTips(requestID, body.GetTips)
	case *proofrelayv1.WalletRequest_Submit:
		answerRequest(s, requestID, body.Submit, s.submitTransaction)
	case *proofrelayv1.WalletRequest_GetBalances:
		answerRequest(s, requestID, body.GetBalances, s.getBalances)
	case *proofrelayv1.WalletRequest_ListSetChanges:
		answerRequest(s, requestID, body.ListSetChanges, s.listSetChanges)
	default:
		return protocol.Rejectf(protocol.CodeInvalidField, "request", "", "expected get_tips, watch, cancel, submit, get_balances or list_set_changes")
	}
	return nil
}

// answerRequest runs handle in the background if it can. Otherwise the socket's later requests wait, since refusing
// this one would fail a wallet that was accepted.
func answerRequest[Query any](s *socket, requestID uint32, query Query, handle func(Query) (*proofrelayv1.WalletResponse, error)) {
	sendAnswer := func() {
		response, err := handle(query)
		s.sendResult(requestID, response, err)
	}
	if s.runningCount.Load() >= maxSocketRequests || !s.backgroundRequests.TryAcquire(1) {
		sendAnswer()
		return
	}
	s.runningCount.Add(1)
	go func() {
		defer s.recoverPanic()
		defer s.backgroundRequests.Release(1)
		defer s.runningCount.Add(-1)
		sendAnswer()
	}()
}

// answerTips answers and writes on the reader's goroutine if that needs no validator. Waking another thread costs more
// than such an answer.
func (s *socket) answerTips(requestID uint32, query *proofrelayv1.GetTipsRequest) {
	if !s.Service.HasTips(query) {
		answerRequest(s, requestID, query, s.getTips)
		return
	}
	response, err := s.getTips(query)
	s.sendResult(requestID, response, err)
}

func (s *socket) getTips(query *proofrelayv1.GetTipsRequest) (*proofrelayv1.WalletResponse, error) {
	answer, err := s.Service.DescribeTips(s.ctx, query)
	if err != nil {
		return nil, err
	}
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Tips{Tips: answer}}, nil
}

func (s *socket) submitTransaction(query *proofrelayv1.SubmitTransaction) (*proofrelayv1.WalletResponse, error) {
	ledger, err := s.Ledgers.GetLedger(query.GetLedgerId())
	if err != nil {
		return nil, err
	}
	submission := &proofrelayv1.SubmitTransactionsRequest{Transactions: [][]byte{query.GetTransaction()}}
	answer, err := callLedger(s.ctx, ledger, (*service.Ledger).SubmitTransactions, submission)
	if err != nil {
		return nil, err
	}
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_SubmitResult{SubmitResult: answer.GetResults()[0]}}, nil
}

func (s *socket) getBalances(query *proofrelayv1.GetBalancesRequest) (*proofrelayv1.WalletResponse, error) {
	ledger, _, err := s.Ledgers.ParseAddress(query.GetAddress())
	if err != nil {
		return nil, err
	}
	answer, err := callLedger(s.ctx, ledger, (*service.Ledger).GetBalances, query)
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Balances{Balances: answer}}, err
}

// callLedger calls a method of LedgerService under the condition that its HTTP route has.
func callLedger[Query, Answer any](
	ctx context.Context,
	ledger *mirror.Ledger,
	method func(*service.Ledger, context.Context, *connect.Request[Query]) (*connect.Response[Answer], error),
	query *Query,
) (*Answer, error) {
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	answer, err := method(service.NewLedger(ledger), ctx, connect.NewRequest(query))
	if err != nil {
		return nil, err
	}
	return answer.Msg, nil
}
