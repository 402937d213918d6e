package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOutageBeyondTheRetentionKeepsOnlyAnUnsettledTransfer(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	saved, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	options := Options{Network: d.file, Directory: t.TempDir(), Upstreams: []string{d.gateway.url}}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, hasKestrelHeights(1, saved.Included.Height))
	manifest, err := archive.ReadManifest(ctx, archive.NewHTTPSource(g.url+"/kestrel"+archive.EndpointPath, g.httpClient),
		protocol.LedgerIdentity{NetworkID: d.file.NetworkID, LedgerID: "kestrel"})
	require.NoError(t, err)
	require.NotZero(t, manifest.AccumulatorFirstHeight, "blocks that are copied before the archive has this height keep their votes")
	options.Retention = time.Millisecond
	// restartAfterOutage returns the height that Kestrel has at the restart.
	restartAfterOutage := func() uint64 {
		tip, err := d.wallet.WaitForBlock(ctx, 0)
		require.NoError(t, err)
		tip, err = d.wallet.WaitForBlock(ctx, tip.Height()+5)
		require.NoError(t, err)
		g = startGateway(t, options)
		return tip.Height()
	}

	g.stop()
	restartHeight := restartAfterOutage()
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		ranges := ledger.GetRanges()
		return ledger.GetCurrent() && (ledger.GetLedgerId() != "kestrel" || len(ranges) == 1 && ranges[0].GetLastHeight() > restartHeight+3)
	})
	require.Equal(t, "saved", newRESTClient(t, g.url).getObject(http.StatusOK, "/v1/transactions/%s", signed.ID())["state"])

	g.stop()
	require.NoError(t, relayer.Start())
	_, err = d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	restartAfterOutage()
	g.waitForPrunedHeight(ctx, t, saved.Included.Height)
}
