package faultygateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/gateway/walletsocket"
)

type socketResponse = proofrelayv1.WalletResponse

// walletSocket serves a wallet's WebSocket with the equivalent Connect calls. Both interfaces therefore show the
// same faults, and a wallet costs one file descriptor instead of three.
type walletSocket struct {
	*proxy
	connection net.Conn
	// watches maps the ID of each running watch to its context.CancelFunc.
	watches sync.Map
}

func (p *proxy) serveWalletSocket(writer http.ResponseWriter, upgrade *http.Request) {
	connection, _, _, err := ws.UpgradeHTTP(upgrade, writer)
	if connection != nil {
		defer connection.Close()
	}
	if err != nil {
		return
	}
	ctx := upgrade.Context()
	socket := &walletSocket{proxy: p, connection: connection}
	if getTips := walletsocket.ParseTipsQuery(upgrade.URL.Query()); getTips != nil {
		socket.startRequest(ctx, &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: getTips}})
	}
	for {
		request := new(proofrelayv1.WalletRequest)
		if message, err := wsutil.ReadClientBinary(connection); err != nil || proto.Unmarshal(message, request) != nil {
			return
		}
		socket.startRequest(ctx, request)
	}
}

func (s *walletSocket) startRequest(ctx context.Context, request *proofrelayv1.WalletRequest) {
	requestID := request.GetRequestId()
	if request.GetCancel() != nil {
		if cancel, found := s.watches.Load(requestID); found {
			cancel.(context.CancelFunc)()
		}
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	s.watches.Store(requestID, cancel)
	go func() {
		defer cancel()
		defer s.watches.Delete(requestID)
		if err := s.answerRequest(ctx, request); err != nil && ctx.Err() == nil {
			delay, _ := client.GetRetryDelay(err)
			failure := &proofrelayv1.WalletError{Code: connect.CodeOf(err).String(), Message: err.Error(), RetryDelayMs: uint32(delay.Milliseconds())}
			_ = s.sendResponse(requestID, &socketResponse{Response: &proofrelayv1.WalletResponse_Error{Error: failure}})
		}
	}()
}

func (s *walletSocket) answerRequest(ctx context.Context, request *proofrelayv1.WalletRequest) error {
	response := new(socketResponse)
	switch {
	case request.GetWatch() != nil:
		return s.forwardWatch(ctx, request.GetWatch(), func(update *watchUpdate) error {
			if update.GetState() == proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED && update.GetReceipt() == nil && update.GetEvidence() == nil {
				return nil // A socket has no heartbeats.
			}
			return s.sendResponse(request.GetRequestId(), &socketResponse{
				HasMore: !isLastUpdate(request.GetWatch(), update), Response: &proofrelayv1.WalletResponse_Update{Update: update},
			})
		})
	case request.GetSubmit() != nil:
		result, err := s.submitTransaction(context.WithoutCancel(ctx), request.GetSubmit())
		if err != nil {
			return err
		}
		response.Response = &proofrelayv1.WalletResponse_SubmitResult{SubmitResult: result}
	case request.GetGetBalances() != nil:
		address := request.GetGetBalances().GetAddress()
		ledgerID := address[:max(strings.LastIndexByte(address, '1'), 0)]
		balances, err := s.newLedgerClient(ledgerID).GetBalances(ctx, connect.NewRequest(request.GetGetBalances()))
		if err != nil {
			return err
		}
		response.Response = &proofrelayv1.WalletResponse_Balances{Balances: balances.Msg}
	case request.GetListSetChanges() != nil:
		query := &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: request.GetListSetChanges().GetAfterHeight()}
		page, err := s.newLedgerClient(request.GetListSetChanges().GetLedgerId()).ListValidatorSetChanges(ctx, connect.NewRequest(query))
		if err != nil {
			return err
		}
		response.Response = &proofrelayv1.WalletResponse_SetChanges{SetChanges: page.Msg}
	case request.GetGetTips() == nil:
		return connect.NewError(connect.CodeInvalidArgument, errors.New("the request is of an unknown kind"))
	default:
		tips, err := s.getTips(ctx, request.GetGetTips())
		if err != nil {
			return err
		}
		response.Response = &proofrelayv1.WalletResponse_Tips{Tips: tips}
	}
	return s.sendResponse(request.GetRequestId(), response)
}

func isLastUpdate(request *watchRequest, update *watchUpdate) bool {
	switch update.GetState() {
	case proofrelayv1.TransactionState_TRANSACTION_STATE_UNSPECIFIED, proofrelayv1.TransactionState_TRANSACTION_STATE_UNKNOWN,
		proofrelayv1.TransactionState_TRANSACTION_STATE_PENDING:
		return false
	case proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED, proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED:
		return update.GetState() == request.GetUntil()
	default:
		return true
	}
}

func (p *proxy) newLedgerClient(ledgerID string) proofrelayv1connect.LedgerServiceClient {
	return proofrelayv1connect.NewLedgerServiceClient(&http.Client{Transport: p}, p.upstream.JoinPath(ledgerID).String())
}

func (p *proxy) submitTransaction(ctx context.Context, submission *proofrelayv1.SubmitTransaction) (*proofrelayv1.SubmitResult, error) {
	result := new(proofrelayv1.SubmitResult)
	if p.behavior == behaviorDrop {
		p.countAttempt()
		return result, nil
	}
	request := &proofrelayv1.SubmitTransactionsRequest{Transactions: [][]byte{submission.GetTransaction()}}
	response, err := p.newLedgerClient(submission.GetLedgerId()).SubmitTransactions(ctx, connect.NewRequest(request))
	if err == nil && len(response.Msg.GetResults()) > 0 {
		result = response.Msg.GetResults()[0]
	}
	return result, err
}

// sendResponse makes a single write, so that concurrent responses do not interleave.
func (s *walletSocket) sendResponse(requestID uint32, response *socketResponse) error {
	response.RequestId = requestID
	message, err := proto.Marshal(response)
	if err == nil {
		_, err = s.connection.Write(ws.MustCompileFrame(ws.NewBinaryFrame(message)))
	}
	return err
}
