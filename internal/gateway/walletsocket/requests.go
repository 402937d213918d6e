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
	if canWait(request) {
		s.Service.YieldToResults()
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
		return s.answerBalances(requestID, body.GetBalances)
	case *proofrelayv1.WalletRequest_ListSetChanges:
		// It needs no validator, and the reader must see its response before it takes the next request.
		response, err := s.listSetChanges(body.ListSetChanges)
		s.sendResult(requestID, response, err)
	default:
		return protocol.Rejectf(protocol.CodeInvalidField, "request", "", "expected get_tips, watch, cancel, submit, get_balances or list_set_changes")
	}
	return nil
}

// canWait reports whether request starts a transfer or follows its result. The others may be on the way to a result.
func canWait(request *proofrelayv1.WalletRequest) bool {
	tips := request.GetGetTips()
	return len(request.GetWatch().GetTransaction()) > 0 || request.GetGetBalances() != nil ||
		(tips != nil && !tips.GetOmitProofs() && len(tips.GetChallenge()) == 0)
}

// runRequest calls start, which must arrange one call of finish. If too many requests are running, it waits for that
// call. The socket's later requests then wait too, since refusing this one would fail a wallet that was accepted.
func (s *socket) runRequest(start func(finish func())) {
	if s.runningCount.Load() >= maxSocketRequests || !s.backgroundRequests.TryAcquire(1) {
		finished := make(chan struct{})
		start(func() { close(finished) })
		<-finished
		return
	}
	s.runningCount.Add(1)
	start(func() {
		s.runningCount.Add(-1)
		s.backgroundRequests.Release(1)
	})
}

// answerRequest runs handle on a goroutine of its own.
func answerRequest[Query any](s *socket, requestID uint32, query Query, handle func(Query) (*proofrelayv1.WalletResponse, error)) {
	s.runRequest(func(finish func()) {
		go func() {
			defer s.recoverPanic()
			defer finish()
			response, err := handle(query)
			s.sendResult(requestID, response, err)
		}()
	})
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

// answerBalances needs no goroutine, because all wallets that one block credits ask at once.
func (s *socket) answerBalances(requestID uint32, query *proofrelayv1.GetBalancesRequest) error {
	ledger, address, err := s.Ledgers.ParseAddress(query.GetAddress())
	if err != nil {
		return err
	}
	if err := ledger.Follower.CheckCurrent(); err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	s.runRequest(func(finish func()) {
		ledger.RequestBalances(s.ctx, address, query.GetMinHeight(), func(balances mirror.Balances, err error) {
			defer s.recoverPanic()
			defer finish()
			response := new(proofrelayv1.WalletResponse)
			if err == nil {
				response.Response = &proofrelayv1.WalletResponse_Balances{Balances: service.DescribeBalances(balances)}
			}
			s.sendResult(requestID, response, err)
		})
	})
	return nil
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
