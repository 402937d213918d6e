package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// The last block of a refund network refunds a batch of refundedSourceHeight.
const refundedSourceHeight, refundHeight = 50, 400

// startRefundNetwork also returns a gateway with every block. Osprey has received the batch if isDelivered is set.
func startRefundNetwork(ctx context.Context, t *testing.T, isDelivered bool) (*fakeNetwork, *testGateway) {
	network := startFakeNetwork(t, syntheticShape{
		batchesPerBlock: 1, packetsPerBatch: 1, isTimedOut: !isDelivered, refundHeight: refundHeight, refundedSourceHeight: refundedSourceHeight,
	}, refundHeight)
	archive := startGateway(t, Options{Network: network.file})
	archive.waitForCoverage(ctx, t, hasAllHistory)
	return network, archive
}

func (g *testGateway) requestRefundStatement(ctx context.Context) error {
	_, err := g.GetStatement(ctx, connect.NewRequest(&proofrelayv1.GetStatementRequest{
		Address: protocol.FormatAddress("kestrel", deriveAddress(1)), FirstHeight: refundHeight, LastHeight: refundHeight,
	}))
	return err
}

func waitForBackfill(ctx context.Context, t *testing.T, registry *prometheus.Registry) {
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool { return sumBackfillBlocks(t, registry) == 0 }))
}

func TestBackfillBlocksIsZeroOnlyWhenRefundedBatchesAreCopied(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network, archive := startRefundNetwork(ctx, t, false)
	// The upstream has a gap around refundedSourceHeight, and refuses the first request for the batch.
	prunedURL := startPrunedProxy(t, archive.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() < refundHeight-10 && query.GetFirstHeight()+uint64(query.GetMaxBlocks()) > 11
	})
	listRanges := connect.NewUnaryHandlerSimple(proofrelayv1connect.GatewayServiceGetCoverageProcedure,
		func(context.Context, *proofrelayv1.GetCoverageRequest) (*proofrelayv1.GetCoverageResponse, error) {
			ranges := []*proofrelayv1.HeightRange{{FirstHeight: 1, LastHeight: 10}, {FirstHeight: refundHeight - 10, LastHeight: refundHeight}}
			return &proofrelayv1.GetCoverageResponse{Ledgers: []*proofrelayv1.LedgerCoverage{{LedgerId: "kestrel", Ranges: ranges}}}, nil
		})
	var hasRefused atomic.Bool
	upstreamURL := startInterceptingProxy(t, prunedURL, func(writer http.ResponseWriter, request *http.Request) bool {
		switch path := request.URL.Path; {
		case path == proofrelayv1connect.GatewayServiceGetCoverageProcedure:
			listRanges.ServeHTTP(writer, request)
		case strings.HasSuffix(path, proofrelayv1connect.LedgerServiceGetSentBatchProcedure) && !hasRefused.Swap(true):
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			return false
		}
		return true
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{upstreamURL}, Registry: registry})
	g.waitForCoverage(ctx, t, hasKestrelHeights(1, 10))
	require.NotEqual(t, connect.CodeOutOfRange, connect.CodeOf(g.requestRefundStatement(ctx)))
	waitForBackfill(ctx, t, registry)
	require.NoError(t, g.requestRefundStatement(ctx))
}

func TestGatewayWithRetentionCopiesTheRefundedBatchOfAnExpiredBlock(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network, archive := startRefundNetwork(ctx, t, false)
	for _, upstreams := range [][]string{nil, {archive.url}} {
		registry := prometheus.NewRegistry()
		g := startGateway(t, Options{Network: network.file, Upstreams: upstreams, Retention: time.Millisecond, Registry: registry})
		g.waitForCoverage(ctx, t, hasKestrelHeights(refundHeight, refundHeight))
		waitForBackfill(ctx, t, registry)
		_, err := g.getKestrelService().GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: refundedSourceHeight}))
		require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err), "the block has expired")
		require.NoError(t, g.requestRefundStatement(ctx), "upstreams are %v", upstreams)
	}
}

func TestDeliveryExplainsTheRefundOfAPrunedBatch(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network, archive := startRefundNetwork(ctx, t, true)
	prunedURL := startPrunedProxy(t, archive.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() <= refundedSourceHeight
	})
	upstreamURL := startInterceptingProxy(t, prunedURL, func(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
		if isAnswered = strings.HasSuffix(request.URL.Path, proofrelayv1connect.LedgerServiceGetSentBatchProcedure); isAnswered {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeOutOfRange, nil))
		}
		return isAnswered
	})
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{upstreamURL}})
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return g.requestRefundStatement(ctx) == nil }))
}
