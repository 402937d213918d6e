package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRESTDoesNotRejectATransactionThatABlockAboveItsTipMayHaveExecuted(t *testing.T) {
	t.Parallel()
	payment := protocol.Payment{Denom: "uusd", Amount: protocol.NewAmount(1)}
	transaction := protocol.Transaction{LedgerID: "kestrel", ValidUntilHeight: 20, Operation: &protocol.Send{Payment: payment}}
	signed := transaction.Sign(protocol.GeneratePrivateKey())
	// The validators fail GetTransaction while lookupResponse is nil.
	var lookupResponse atomic.Pointer[transactionResponse]
	const submitPath, lookupPath = proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure, proofrelayv1connect.LedgerServiceGetTransactionProcedure
	handlers := map[string]http.Handler{
		submitPath: connect.NewUnaryHandlerSimple(submitPath,
			func(context.Context, *proofrelayv1.SubmitTransactionsRequest) (*proofrelayv1.SubmitTransactionsResponse, error) {
				rejection := &proofrelayv1.Rejection{Code: string(protocol.CodeWrongSequence), Field: "sequence"}
				return &proofrelayv1.SubmitTransactionsResponse{Results: []*proofrelayv1.SubmitResult{{Id: signed.ID().String(), Rejection: rejection}}}, nil
			}),
		lookupPath: connect.NewUnaryHandlerSimple(lookupPath,
			func(context.Context, *proofrelayv1.GetTransactionRequest) (*transactionResponse, error) {
				if response := lookupResponse.Load(); response != nil {
					return response, nil
				}
				return nil, connect.NewError(connect.CodeInternal, nil)
			}),
	}
	network := startFakeNetwork(t, smallBlocks, 10)
	network.setHeights(1, 10)
	urls := network.file.Ledgers[0].Endpoints
	for index := range urls {
		urls[index] = startInterceptingProxy(t, urls[index], func(writer http.ResponseWriter, request *http.Request) bool {
			handler, isIntercepted := handlers[request.URL.Path]
			if isIntercepted {
				handler.ServeHTTP(writer, request)
			}
			return isIntercepted
		})
	}
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(newTestContext(t), t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}))
	rest := newRESTClient(t, g.url)

	assert.Contains(t, rest.submitTransaction(http.StatusServiceUnavailable, signed)["message"], "too few endpoints")
	lookupResponse.Store(&transactionResponse{FirstHeight: 1, LastHeight: 10})
	assert.Equal(t, "wrong_sequence", rest.submitTransaction(http.StatusBadRequest, signed)["code"])
	lookupResponse.Store(&transactionResponse{Block: &proofrelayv1.BlockEvents{Height: 11}})
	assert.Contains(t, rest.submitTransaction(http.StatusServiceUnavailable, signed)["message"], "height 11")
}
