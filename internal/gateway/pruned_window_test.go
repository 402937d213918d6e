package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

type transactionResponse = proofrelayv1.GetTransactionResponse

// setTransactionResponses makes Kestrel's validator i answer every GetTransaction with responses[i].
func (n *fakeNetwork) setTransactionResponses(t *testing.T, responses ...*transactionResponse) {
	const procedure = proofrelayv1connect.LedgerServiceGetTransactionProcedure
	urls := n.file.Ledgers[0].Endpoints
	for index, response := range responses {
		handler := connect.NewUnaryHandler(procedure,
			func(context.Context, *connect.Request[proofrelayv1.GetTransactionRequest]) (*connect.Response[transactionResponse], error) {
				return connect.NewResponse(response), nil
			})
		urls[index] = startInterceptingProxy(t, urls[index], func(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
			if isAnswered = request.URL.Path == procedure; isAnswered {
				handler.ServeHTTP(writer, request)
			}
			return isAnswered
		})
	}
}

// queryExpiredTransaction returns the error of GetTransferProof for a window that ends at height 3, once no backfill is pending.
func (g *testGateway) queryExpiredTransaction(ctx context.Context, t *testing.T, id protocol.Hash) (err error) {
	query := &proofrelayv1.GetTransferProofRequest{LedgerId: "kestrel", Id: id.String(), FirstValidHeight: 1, ValidUntilHeight: 3}
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		_, err = g.GetTransferProof(ctx, connect.NewRequest(query))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}))
	return err
}

// Clients take an error of GetTransaction for an outage, and learn of the pruning from GetTransferProof.
func TestGetTransactionSucceedsAfterValidatorsPruneTheWindow(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 10)
	pruned := &transactionResponse{FirstHeight: 5, LastHeight: 10}
	network.setTransactionResponses(t, pruned, pruned, pruned, pruned)
	g := startGateway(t, Options{Network: network.file})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}))

	id := protocol.Hash{1}
	query := &proofrelayv1.GetTransactionRequest{Id: id.String(), FirstValidHeight: 1, ValidUntilHeight: 3}
	response, err := g.getKestrelService().GetTransaction(ctx, connect.NewRequest(query))
	require.NoError(t, err)
	require.EqualValues(t, 10, response.Msg.GetLastHeight())
	require.Nil(t, response.Msg.GetNonInclusion())
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(g.queryExpiredTransaction(ctx, t, id)))
}

func TestTransactionThatOnlyValidatorsRetainIsOutOfRange(t *testing.T) {
	t.Parallel()
	executed := &transactionResponse{Block: &proofrelayv1.BlockEvents{Height: 1}}
	absent := &transactionResponse{FirstHeight: 1, LastHeight: 2}
	queryGateway := func(firstHeight uint64, responses ...*transactionResponse) error {
		ctx := newTestContext(t)
		network := startFakeNetwork(t, smallBlocks, 10)
		network.setHeights(firstHeight, 10)
		network.setTransactionResponses(t, responses...)
		g := startGateway(t, Options{Network: network.file})
		g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: firstHeight, Last: 10}))
		return g.queryExpiredTransaction(ctx, t, protocol.Hash{1})
	}
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(queryGateway(5, executed, executed, executed, executed)))
	require.NoError(t, queryGateway(5, executed, absent, absent, absent), "one validator is no quorum")
	require.NoError(t, queryGateway(1, executed, executed, executed, executed), "the block may have been indexed after the lookup")
}

func TestTransactionThatOnlyAnUpstreamGatewayRetainsIsOutOfRange(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 10)
	archive := startGateway(t, Options{Network: network.file})
	archive.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 10}))
	proxyURL := startPrunedProxy(t, archive.url, func(query *proofrelayv1.GetBlockEventsRequest) bool { return query.GetFirstHeight() < 5 })
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{proxyURL}})
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(g.queryExpiredTransaction(ctx, t, deriveTransferID(0))))
}
