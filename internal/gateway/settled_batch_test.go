package gateway

import (
	"context"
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
	upstreamURL := startPrunedProxy(t, expired.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() <= refundedSourceHeight
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{upstreamURL}, Registry: registry})
	g.waitForCoverage(ctx, t, hasKestrelHeights(refundHeight, refundHeight))
	require.NotEqual(t, connect.CodeOutOfRange, connect.CodeOf(g.requestRefundStatement(ctx)))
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
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{archive.url}, Retention: time.Millisecond})
	g.waitForRefundStatement(ctx, t)
	_, err := g.getKestrelService().GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: refundedSourceHeight}))
	require.Equal(t, connect.CodeOutOfRange, connect.CodeOf(err), "the block has expired")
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
