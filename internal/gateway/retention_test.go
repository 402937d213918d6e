package gateway

import (
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/protocol"
)

// startExpiredGateway returns a gateway that has indexed each ledger up to its entry in heights, and then pruned that.
func (d *gatewayDevnet) startExpiredGateway(t *testing.T, heights map[string]uint64, upstreamURLs ...string) *testGateway {
	ctx := newTestContext(t)
	options := Options{Network: d.file, Directory: t.TempDir(), Upstreams: upstreamURLs}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return hasAllHistory(ledger) && ledger.GetRanges()[0].GetLastHeight() >= heights[ledger.GetLedgerId()]
	})
	g.stop()
	options.Retention = time.Second
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return ledger.GetCurrent() && ledger.GetRanges()[0].GetFirstHeight() > heights[ledger.GetLedgerId()]
	})
	return g
}

// startRelayerToOsprey runs a relayer whose uploads to Kestrel fail, until stop is called or the test ends.
func (d *gatewayDevnet) startRelayerToOsprey(t *testing.T) (stop func()) {
	network, err := client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	require.NoError(t, relayer.SelectEndpoints(network, []string{"validators"}))
	for index, url := range network.Ledgers[0].Endpoints {
		network.Ledgers[0].Endpoints[index] = startFilteringProxy(t, url, func(path string) bool { return strings.HasSuffix(path, "/SubmitRelay") })
	}
	feeReceivers := map[string]protocol.Address{"kestrel": deriveAddress(1), "osprey": deriveAddress(1)}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- relayer.Run(ctx, relayer.Options{Network: network, FeeReceivers: feeReceivers}) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-stopped)
	})
	t.Cleanup(stop)
	return stop
}

func TestUnsettledTransfersKeepTheirStatesBeyondTheRetention(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	d.limitInflow(t, 2500)
	settled := d.completeTransfer(ctx, t, d.wallet)
	require.NoError(t, d.ListProcesses(devnet.RoleRelayer)[0].Stop())
	stopRelayer := d.startRelayerToOsprey(t)
	credited, _ := d.signTransfer(t, client.TransferRequest{})
	_, err := d.wallet.SubmitAndWait(ctx, credited, client.WaitOptions{Until: client.StateCredited})
	require.NoError(t, err)
	declined, _ := d.signTransfer(t, client.TransferRequest{})
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, _ := d.wallet.SubmitAndWait(waitCtx, declined, client.WaitOptions{OnProgress: func(status *client.Status) {
		if status.Decline != nil {
			cancel()
		}
	}})
	require.NotNil(t, status.Decline)
	stopRelayer()
	saved, _ := d.signTransfer(t, client.TransferRequest{})
	_, err = d.wallet.SubmitAndWait(ctx, saved, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	// Every block of the three transfers is older than the retention before the gateway prunes.
	tip, err := d.wallet.Counterparty().WaitForBlock(ctx, 0)
	require.NoError(t, err)
	_, err = d.wallet.Counterparty().WaitForBlock(ctx, tip.Height()+3)
	require.NoError(t, err)

	g := d.startExpiredGateway(t, map[string]uint64{"kestrel": settled.Included.Height}, d.gateway.url)
	rest := newRESTClient(t, g.url)
	for _, transfer := range []struct {
		signed   protocol.SignedTransaction
		expected string
	}{{credited, "credited"}, {declined, "saved"}, {saved, "saved"}} {
		assert.Equal(t, transfer.expected, rest.getObject(http.StatusOK, "/v1/transactions/%s", transfer.signed.ID())["state"])
		assert.Equal(t, transfer.expected, rest.submitTransaction(http.StatusAccepted, transfer.signed)["state"])
		stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: transfer.signed.ID().String()})
		requireNextState(t, stream, strings.ToUpper(transfer.expected))
	}
}

func TestRetentionKeepsTheSingleOldBlockOfAnUnsettledTransfer(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	const savingHeight, lastHeight = 50, 600
	network := startFakeNetwork(t, smallBlocks, lastHeight)
	network.setHeights(lastHeight-20, lastHeight)
	options := Options{Network: network.file, Directory: t.TempDir(), Retention: time.Millisecond}
	// The export of an earlier release's database leaves such an archive, and no index.
	exported, err := archivestore.Open(vfs.Default, filepath.Join(options.Directory, "kestrel", "archive"), network.getKestrelIdentity())
	require.NoError(t, err)
	for height := uint64(1); height < lastHeight; height++ {
		if block := network.ledgers[0].getBlock(height); height == savingHeight || height >= 300 {
			require.NoError(t, exported.AppendEncoded(height, block.header, block.events))
		}
	}
	require.NoError(t, exported.Close())
	transferIndex := uint64((savingHeight - 1) * smallBlocks.batchesPerBlock * smallBlocks.packetsPerBatch)

	for range 2 {
		g := startGateway(t, options)
		g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
		g.waitForPrunedHeight(ctx, t, 300)
		require.Zero(t, g.requestHeader(ctx, savingHeight))
		_, err = g.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{Id: deriveTransferID(transferIndex).String()}))
		require.ErrorContains(t, err, "the transfer was saved at height 50")
		g.stop()
	}
}
