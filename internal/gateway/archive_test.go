package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestGatewayCopiesRebuildsAndRepairsFromSegments(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const lastHeight = 300
	isComplete := isCurrentWith(eventlog.HeightRange{First: 1, Last: lastHeight})
	network := startFakeNetwork(t, smallBlocks, lastHeight)
	listed := startGateway(t, Options{Network: network.file})
	listed.waitForCoverage(ctx, t, isComplete)
	// From here on, old blocks come only from the listed gateway's segments.
	network.setHeights(lastHeight, lastHeight)
	var isArchiveDown atomic.Bool
	file := *network.file
	file.Gateways = []string{startFilteringProxy(t, listed.url, func(path string) bool {
		return isArchiveDown.Load() || !strings.Contains(path, "/archive/")
	})}
	options := Options{Network: &file, Directory: t.TempDir()}
	requireOldProof := func(g *testGateway) {
		require.Equal(t, lightclient.OutcomeAcknowledged, verifyTransferProof(t, &file, g.findTransfer(t, 0).GetStatus().GetProof()).Outcome)
	}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, isComplete)
	requireOldProof(g)
	g.stop()

	isArchiveDown.Store(true)
	require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, "kestrel", "index")))
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, isComplete)
	requireOldProof(g)
	g.stop()

	require.NoError(t, os.Truncate(filepath.Join(options.Directory, "kestrel/archive/segments/000000/000000000001.segment"), 100))
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	require.Equal(t, connect.CodeUnavailable, g.requestHeader(ctx, 1))
	isArchiveDown.Store(false)
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool { return g.requestHeader(ctx, 1) == 0 }))
	g.waitForCoverage(ctx, t, isComplete)
	requireOldProof(g)
}

func TestGatewayCopiesVersion4HistoryFromAMirrorByTheAccumulator(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	status := d.completeTransfer(ctx, t, d.wallet)
	// The mirror is a plain file server. The upstream serves no segment, and no block of Kestrel up to the settlement.
	mirror := httptest.NewServer(http.FileServer(http.Dir(filepath.Join(d.process.Directory(), "data", "kestrel", "archive"))))
	defer mirror.Close()
	upstreamURL := startPrunedProxy(t, startFilteringProxy(t, d.gateway.url, isSegmentDownload), func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() <= status.Settled.Height
	})
	file := *d.file
	file.Ledgers = slices.Clone(file.Ledgers)
	file.Ledgers[0].Archives = []string{mirror.URL}
	g := startGateway(t, Options{Network: &file, Upstreams: []string{upstreamURL}})
	g.waitForCoverage(ctx, t, hasAllHistory)
	response, err := g.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{Id: status.ID.String()}))
	require.NoError(t, err)
	require.Equal(t, lightclient.OutcomeAcknowledged, verifyTransferProof(t, d.file, response.Msg.GetStatus().GetProof()).Outcome)

	// Without the mirror, a gateway still copies the hashes of the blocks that it cannot get.
	gapped := startGateway(t, Options{Network: d.file, Upstreams: []string{upstreamURL}})
	source := archive.NewHTTPSource(gapped.url+"/kestrel"+archive.EndpointPath, gapped.httpClient)
	name, offset := layout.AccumulatorTree.LocateNode(0, 0)
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		encoded, _ := source.ReadRange(ctx, name, offset, protocol.HashSize)
		_, hasFirstLeaf := layout.DecodeNodes(encoded, 1)
		return hasFirstLeaf
	}))
	require.Equal(t, connect.CodeUnavailable, gapped.requestHeader(ctx, 1))
}

func TestGatewayCopiesABalanceSnapshotOfEachPeriod(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const lastHeight = 100_000_010
	network := startFakeNetwork(t, smallBlocks, 1)
	network.setHeights(lastHeight-5, lastHeight)
	directory := t.TempDir()
	mirrored, err := archivestore.Open(vfs.Default, directory, network.getKestrelIdentity())
	require.NoError(t, err)
	for _, height := range []uint64{lastHeight - 2, lastHeight - 1} {
		require.NoError(t, mirrored.PutBalances(height, func(output io.Writer) ([]byte, error) {
			return layout.WriteBalances(output, network.ledgers[0].signer.GetBlock(1).State.IndexedAccounts())
		}))
	}
	require.NoError(t, mirrored.Close())
	mirror := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer mirror.Close()
	network.file.Ledgers[0].Archives = []string{mirror.URL}

	g := startGateway(t, Options{Network: network.file})
	source := archive.NewHTTPSource(g.url+"/kestrel"+archive.EndpointPath, g.httpClient)
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		manifest, err := archive.ReadManifest(ctx, source, network.getKestrelIdentity())
		return err == nil && len(manifest.BalanceHeights) == 1
	}))
}
