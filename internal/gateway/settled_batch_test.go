package gateway

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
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

func TestCopiedBatchOfAnArchiveExplainsTheRefundOfALostBlock(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network, complete := startRefundNetwork(ctx, t, false)
	// A gateway with a retention stores the batch without its block, as one of an earlier release did.
	expired := startGateway(t, Options{Network: network.file, Upstreams: []string{complete.url}, Retention: time.Millisecond})
	expired.waitForRefundStatement(ctx, t)
	prunedURL := startPrunedProxy(t, expired.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() <= refundedSourceHeight
	})
	var isRecovered atomic.Bool
	var refusalCount atomic.Int32
	upstreamURL := startFilteringProxy(t, prunedURL, func(path string) bool {
		return strings.HasSuffix(path, ".batch") && !isRecovered.Load() && refusalCount.Add(1) > 0
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{upstreamURL}, Registry: registry})
	g.waitForCoverage(ctx, t, hasKestrelHeights(refundHeight, refundHeight))
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		isRepeated := refusalCount.Load() >= 2
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(g.requestRefundStatement(ctx)), "the upstream may have the batch")
		require.Positive(t, waitForBackfillBlocks(ctx, t, registry))
		return isRepeated
	}))

	isRecovered.Store(true)
	waitForBackfill(ctx, t, registry)
	require.NoError(t, g.requestRefundStatement(ctx))
}

func (g *testGateway) waitForRefundStatement(ctx context.Context, t *testing.T) {
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return g.requestRefundStatement(ctx) == nil }))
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
		require.Equal(t, connect.CodeOutOfRange, g.requestHeader(ctx, refundedSourceHeight), "the block has expired")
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
	startGateway(t, Options{Network: network.file, Upstreams: []string{prunedURL}}).waitForRefundStatement(ctx, t)
}
