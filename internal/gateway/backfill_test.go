package gateway

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

func sumBackfillBlocks(t *testing.T, registry *prometheus.Registry) (blockCount float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "proofrelay_gateway_backfill_blocks" {
			for _, metric := range family.GetMetric() {
				blockCount += metric.GetGauge().GetValue()
			}
		}
	}
	return blockCount
}

// waitForBackfillBlocks returns the first result of sumBackfillBlocks that is a number, which needs the tips of both ledgers.
func waitForBackfillBlocks(ctx context.Context, t *testing.T, registry *prometheus.Registry) (blockCount float64) {
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool {
		blockCount = sumBackfillBlocks(t, registry)
		return !math.IsNaN(blockCount)
	}))
	return blockCount
}

// startFilteringProxy answers 503 to the requests for which isRefused returns true, and forwards the others.
func startFilteringProxy(t *testing.T, targetURL string, isRefused func(path string) bool) string {
	return startInterceptingProxy(t, targetURL, func(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
		if isAnswered = isRefused(request.URL.Path); isAnswered {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isAnswered
	})
}

// startInterceptingProxy forwards the requests for which tryAnswer returns false.
func startInterceptingProxy(t *testing.T, targetURL string, tryAnswer func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(targetURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !tryAnswer(writer, request) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// startGatewayWithGap returns a gateway whose ranges satisfy hasBothRanges.
func startGatewayWithGap(ctx context.Context, t *testing.T) (_ *testGateway, _ *fakeNetwork, hasBothRanges func(*proofrelayv1.LedgerCoverage) bool) {
	network := startFakeNetwork(t, smallBlocks, 40)
	options := Options{Network: network.file, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 40}))
	g.stop()
	network.setHeights(290, 300)
	g = startGateway(t, options)
	hasBothRanges = isCurrentWith(eventlog.HeightRange{First: 1, Last: 40}, eventlog.HeightRange{First: 290, Last: 300})
	g.waitForCoverage(ctx, t, hasBothRanges)
	return g, network, hasBothRanges
}

func TestBackfillBlocksIsZeroOnlyWhenEveryUpstreamRangeIsCopied(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	old, network, hasBothRanges := startGatewayWithGap(ctx, t)
	var isReachable, listsRanges atomic.Bool
	var refusedListingCount atomic.Int32
	proxyURL := startFilteringProxy(t, old.url, func(path string) bool {
		if strings.HasSuffix(path, layout.ManifestName) && !listsRanges.Load() {
			refusedListingCount.Add(1)
			return true
		}
		return !isReachable.Load()
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{proxyURL}, Registry: registry})
	g.waitForCoverage(ctx, t, func(*proofrelayv1.LedgerCoverage) bool { return true })
	require.True(t, math.IsNaN(sumBackfillBlocks(t, registry)), "the upstream has not answered")

	isReachable.Store(true)
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool {
		require.NotZero(t, sumBackfillBlocks(t, registry), "the upstream has not listed its ranges")
		return refusedListingCount.Load() > 4
	}))

	listsRanges.Store(true)
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool { return sumBackfillBlocks(t, registry) == 0 }))
	coverage, err := g.GetCoverage(ctx, connect.NewRequest(new(proofrelayv1.GetCoverageRequest)))
	require.NoError(t, err)
	for _, ledger := range coverage.Msg.GetLedgers() {
		ledger.Current = true // Only the ranges matter here.
		require.True(t, hasBothRanges(ledger), "coverage is %v", ledger)
	}
}

func TestGapIsOutOfRangeOnceEveryUpstreamHasAnsweredAndStaysSoAfterARestart(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	old, network, hasBothRanges := startGatewayWithGap(ctx, t)
	var isUp atomic.Bool
	var refusalCount atomic.Int32
	upstreams := []string{old.url, startFilteringProxy(t, old.url, func(string) bool { return false })}
	upstreams = append(upstreams, startFilteringProxy(t, old.url, func(path string) bool {
		if path == "/kestrel/archive/"+layout.ManifestName {
			refusalCount.Add(1)
		}
		return !isUp.Load()
	}))
	options := Options{Network: network.file, Upstreams: upstreams, Directory: t.TempDir()}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, hasBothRanges)
	lastCount := refusalCount.Load() + 2
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		require.Equal(t, connect.CodeUnavailable, g.requestHeader(ctx, 100), "the third upstream may have the block")
		return refusalCount.Load() >= lastCount
	}))
	isUp.Store(true)
	g.waitForPrunedHeight(ctx, t, 100)

	g.stop()
	isUp.Store(false)
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, hasBothRanges)
	require.Equal(t, connect.CodeOutOfRange, g.requestHeader(ctx, 100))
}

func TestStatementWithoutAStartSkipsNoPendingHeight(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	old, network, hasBothRanges := startGatewayWithGap(ctx, t)
	var isUp atomic.Bool
	upstreams := []string{old.url, startFilteringProxy(t, old.url, func(string) bool { return false })}
	upstreams = append(upstreams, startFilteringProxy(t, old.url, func(string) bool { return !isUp.Load() }))
	g := startGateway(t, Options{Network: network.file, Upstreams: upstreams})
	g.waitForCoverage(ctx, t, hasBothRanges)
	requestStatement := func(firstHeight uint64) error {
		query := &proofrelayv1.GetStatementRequest{Address: protocol.FormatAddress("kestrel", protocol.Address{1}), FirstHeight: firstHeight, LastHeight: 300}
		_, err := g.GetStatement(ctx, connect.NewRequest(query))
		return err
	}
	require.NoError(t, requestStatement(300))
	require.ErrorContains(t, requestStatement(0), "unavailable: the gateway is still copying heights 41 to 289")
	// The statement may start after a gap from before protocol version 4.
	isUp.Store(true)
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return requestStatement(0) == nil }))
}

// requestHeader returns the code of a request for Kestrel's header at height, which is 0 after success.
func (g *testGateway) requestHeader(ctx context.Context, height uint64) connect.Code {
	if _, err := g.getKestrelService().GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: height})); err != nil {
		return connect.CodeOf(err)
	}
	return 0
}

func TestRefusedBlockDownloadsOfAnArchiveKeepTheCopyIncomplete(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 40)
	archive := startGateway(t, Options{Network: network.file})
	archive.waitForCoverage(ctx, t, hasAllHistory)
	var isRecovered atomic.Bool
	var refusalCount atomic.Int32
	upstreams := []string{startFilteringProxy(t, archive.url, func(path string) bool {
		return isBlockDownload(path) && !isRecovered.Load() && refusalCount.Add(1) > 0
	})}
	isPruned := func(query *proofrelayv1.GetBlockEventsRequest) bool { return query.GetFirstHeight() < 30 }
	withoutSegments := startFilteringProxy(t, archive.url, isSegmentDownload)
	upstreams = append(upstreams, startPrunedProxy(t, withoutSegments, isPruned), startPrunedProxy(t, withoutSegments, isPruned))
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: upstreams, Registry: registry})
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return hasAllHistory(ledger) || (ledger.GetLedgerId() == "kestrel" && ledger.GetCurrent())
	})
	lastCount := refusalCount.Load() + 8
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		require.Equal(t, connect.CodeUnavailable, g.requestHeader(ctx, 1))
		require.Positive(t, waitForBackfillBlocks(ctx, t, registry))
		return refusalCount.Load() >= lastCount
	}))

	isRecovered.Store(true)
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool { return sumBackfillBlocks(t, registry) == 0 }))
	_, err := g.getKestrelService().GetHeader(ctx, connect.NewRequest(&proofrelayv1.GetHeaderRequest{Height: 1}))
	require.NoError(t, err)
}

func isSegmentDownload(path string) bool { return strings.Contains(path, "/archive/segments/") }

func isBlockDownload(path string) bool {
	return isSegmentDownload(path) || strings.HasSuffix(path, proofrelayv1connect.LedgerServiceGetBlockEventsProcedure)
}

// waitForPrunedHeight returns once Kestrel's height has expired, or is recorded as an old gap.
func (g *testGateway) waitForPrunedHeight(ctx context.Context, t *testing.T, height uint64) {
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return g.requestHeader(ctx, height) == connect.CodeOutOfRange }))
}

func TestRefusedBlockDownloadsOfAValidatorKeepTheCopyIncomplete(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 40)
	network.setHeights(30, 40)
	var isRecovered atomic.Bool
	var refusalCount atomic.Int32
	urls := network.file.Ledgers[0].Endpoints
	urls[0] = startFilteringProxy(t, urls[0], func(path string) bool {
		return path == proofrelayv1connect.LedgerServiceGetBlockEventsProcedure && !isRecovered.Load() && refusalCount.Add(1) > 0
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Registry: registry})
	g.waitForCoverage(ctx, t, isCurrentWith(eventlog.HeightRange{First: 30, Last: 40}))
	lastCount := refusalCount.Load() + 3
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool {
		require.Positive(t, waitForBackfillBlocks(ctx, t, registry), "the validator may have older blocks")
		return refusalCount.Load() >= lastCount
	}))

	sdk := network.openGatewayClient(t, g)

	_, err := sdk.Ledgers()[0].GetEncodedBlocks(ctx, nil, 1, 1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrHistoryPruned, "the validator may have older blocks")

	isRecovered.Store(true)
	waitForBackfill(ctx, t, registry)
	_, err = sdk.Ledgers()[0].GetEncodedBlocks(ctx, nil, 1, 1)
	require.ErrorIs(t, err, client.ErrHistoryPruned)
}

func TestUnlistedRangeOfAValidatorIsNoGapForAClient(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	network := startFakeNetwork(t, smallBlocks, 300)
	network.setHeights(290, 300)
	network.faults[0].lastConvertingHeight.Store(10)
	var isRecovered atomic.Bool
	urls := network.file.Ledgers[0].Endpoints
	urls[0] = startInterceptingProxy(t, urls[0], func(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
		if request.URL.Path != proofrelayv1connect.LedgerServiceGetBlockEventsProcedure {
			return false
		}
		var query proofrelayv1.GetBlockEventsRequest
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if isAnswered = proto.Unmarshal(body, &query) == nil && query.GetFirstHeight() <= 10 && !isRecovered.Load(); isAnswered {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isAnswered
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Registry: registry})
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	g.waitForPrunedHeight(ctx, t, 11)
	kestrel := network.openGatewayClient(t, g).Ledgers()[0]

	_, err := kestrel.GetEncodedBlocks(ctx, nil, 1, 1)
	require.ErrorIs(t, err, client.ErrUnavailable, "the validator has heights 1 to 10")
	require.NotErrorIs(t, err, client.ErrHistoryPruned)
	require.Positive(t, waitForBackfillBlocks(ctx, t, registry))

	isRecovered.Store(true)
	waitForBackfill(ctx, t, registry)
	_, err = kestrel.GetEncodedBlocks(ctx, nil, 1, 1)
	require.NoError(t, err)
	_, err = kestrel.GetEncodedBlocks(ctx, nil, 11, 1)
	require.ErrorIs(t, err, client.ErrHistoryPruned)
}

// openGatewayClient returns a client whose only endpoint is g.
func (n *fakeNetwork) openGatewayClient(t *testing.T, g *testGateway) *client.Client {
	file := *n.file
	file.Gateways, file.Ledgers = []string{g.url}, slices.Clone(file.Ledgers)
	for index := range file.Ledgers {
		file.Ledgers[index].Endpoints = nil
	}
	sdk, err := client.New(&file)
	require.NoError(t, err)
	t.Cleanup(func() { sdk.Close() })
	return sdk
}

func TestBackfillCopiesEveryRangeOfAFragmentedUpstream(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const lastHeight = 80
	network := startFakeNetwork(t, smallBlocks, lastHeight)
	old := startGateway(t, Options{Network: network.file})
	old.waitForCoverage(ctx, t, hasAllHistory)
	proxyURL := startPrunedProxy(t, old.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight()%2 == 1 || query.GetMaxBlocks() > 1
	})
	registry := prometheus.NewRegistry()
	g := startGateway(t, Options{Network: network.file, Upstreams: []string{proxyURL}, Registry: registry})
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return sumBackfillBlocks(t, registry) == 0 }))
	copied, err := g.GetCoverage(ctx, connect.NewRequest(new(proofrelayv1.GetCoverageRequest)))
	require.NoError(t, err)
	require.Len(t, copied.Msg.GetLedgers()[0].GetRanges(), lastHeight/2)
}

func TestFalseClaimOfAnArchiveHidesNoOlderSegment(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const tipHeight = 100_000_000
	network := startFakeNetwork(t, smallBlocks, 40)
	honest := startGateway(t, Options{Network: network.file})
	honest.waitForCoverage(ctx, t, hasAllHistory)
	network.setHeights(tipHeight, tipHeight)
	liarURL := startInterceptingProxy(t, honest.url, func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, layout.ManifestName) {
			http.NotFound(writer, request)
			return true
		}
		serveManifest(writer, request, &layout.Manifest{
			FormatVersion: layout.FormatVersion, NetworkID: network.file.NetworkID, LedgerID: strings.Split(request.URL.Path, "/")[1],
			Blocks: layout.Heights{{First: 1, Last: tipHeight}},
		})
		return true
	})
	file := *network.file
	file.Gateways = []string{liarURL, honest.url}
	startGateway(t, Options{Network: &file}).waitForCoverage(ctx, t, hasKestrelHeights(1, 40))
}
