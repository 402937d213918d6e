package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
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

// pinCreditedTransfer returns an unsettled transfer, and a gateway that has pruned the block that credited it.
func (d *gatewayDevnet) pinCreditedTransfer(t *testing.T) (protocol.SignedTransaction, *testGateway) {
	ctx := newTestContext(t)
	require.NoError(t, d.ListProcesses(devnet.RoleRelayer)[0].Stop())
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	stopRelayer := d.startRelayerToOsprey(t)
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateCredited})
	require.NoError(t, err)
	require.Equal(t, client.StateCredited, status.State)
	stopRelayer()
	return signed, d.startExpiredGateway(t, map[string]uint64{"kestrel": status.Included.Height, "osprey": status.Credited.Height}, d.gateway.url)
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

func TestTransferDeclinedInAPrunedBlockIsSaved(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	d.limitInflow(t, 1500)
	d.completeTransfer(ctx, t, d.wallet)
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, _ := d.wallet.SubmitAndWait(waitCtx, signed, client.WaitOptions{OnProgress: func(status *client.Status) {
		if status.Decline != nil {
			cancel()
		}
	}})
	require.NotNil(t, status.Decline)
	g := d.startExpiredGateway(t, map[string]uint64{"kestrel": status.Included.Height, "osprey": status.Decline.Height}, d.gateway.url)
	rest := newRESTClient(t, g.url)

	assert.Equal(t, "saved", rest.getObject(http.StatusOK, "/v1/transactions/%s", signed.ID())["state"])
	assert.Equal(t, "saved", rest.submitTransaction(http.StatusAccepted, signed)["state"])
	requireNextState(t, g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: signed.ID().String()}), "SAVED")
}

func TestPinnedTransferOfUnknownStateIsNeitherSavedNorPruned(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	signed, g := d.pinCreditedTransfer(t)
	rest := newRESTClient(t, g.url)

	rest.getObject(http.StatusServiceUnavailable, "/v1/transactions/%s", signed.ID())
	assert.Equal(t, "undetermined", rest.submitTransaction(http.StatusAccepted, signed)["state"])
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: signed.ID().String()})
	assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(readStreamEnd(t, stream)))
	_, err := d.openWallet(t, g.url).GetInclusion(ctx, client.Reference{ID: signed.ID()})
	assert.ErrorIs(t, err, client.ErrUnavailable)
}

func (d *gatewayDevnet) testResubmissionOfAPinnedTransfer(t *testing.T) {
	ctx := newTestContext(t)
	opening, err := d.wallet.SignOperation(ctx, d.alice, &protocol.OpenChannel{Ordered: true, FeeDenom: "uusd", Fee: protocol.NewAmount(1000)}, 0)
	require.NoError(t, err)
	opened, err := d.wallet.SubmitAndWait(ctx, opening, client.WaitOptions{})
	require.NoError(t, err)
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	ordered, _ := d.signTransfer(t, client.TransferRequest{ChannelID: opened.ChannelID})
	_, err = d.wallet.SubmitAndWait(ctx, ordered, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	saved, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	var refusesStateProofs atomic.Bool
	upstreamURL := startFilteringProxy(t, d.gateway.url, func(path string) bool {
		return refusesStateProofs.Load() && strings.HasSuffix(path, "/GetStateProof")
	})
	g := d.startExpiredGateway(t, map[string]uint64{"kestrel": saved.Included.Height}, upstreamURL)

	body, err := json.Marshal(map[string][]byte{"transaction": signed})
	require.NoError(t, err)
	var answer struct {
		State string `json:"state"`
		Proof []byte `json:"proof"`
	}
	require.NoError(t, poll.WaitUntil(ctx, 100*time.Millisecond, func() bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.url+"/v1/transactions", bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := g.httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.NoError(t, response.Body.Close())
		return response.StatusCode != http.StatusServiceUnavailable && answer.State != "undetermined"
	}))
	require.Equal(t, "saved", answer.State)
	require.Equal(t, signed.ID(), verifyTransferProof(t, d.file, answer.Proof).Transaction.ID)

	require.NoError(t, poll.WaitUntil(ctx, 100*time.Millisecond, func() bool {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+"/v1/transactions/"+signed.ID().String(), http.NoBody)
		require.NoError(t, err)
		response, err := g.httpClient.Do(request)
		require.NoError(t, err)
		answer.State = ""
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.NoError(t, response.Body.Close())
		return response.StatusCode != http.StatusServiceUnavailable
	}))
	require.Equal(t, "saved", answer.State)
	complete, err := client.NewReference(signed)
	require.NoError(t, err)
	for _, reference := range []client.Reference{{ID: signed.ID()}, complete} {
		status, err := d.openWallet(t, g.url).GetInclusion(ctx, reference)
		require.NoError(t, err)
		require.Equal(t, client.StateSaved, status.State)
	}
	// Only a proof that the channel is open rules out that an earlier packet's timeout refunded the ordered transfer in a pruned block.
	rest := newRESTClient(t, g.url)
	refusesStateProofs.Store(true)
	rest.getObject(http.StatusServiceUnavailable, "/v1/transactions/%s", ordered.ID())
	refusesStateProofs.Store(false)
	require.NoError(t, poll.WaitUntil(ctx, 100*time.Millisecond, func() bool {
		_, err := d.openWallet(t, g.url).GetInclusion(ctx, client.Reference{ID: ordered.ID()})
		return err == nil
	}))
	require.Equal(t, "saved", rest.getObject(http.StatusOK, "/v1/transactions/%s", ordered.ID())["state"])
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: ordered.ID().String()})
	requireNextState(t, stream, "SAVED")

	require.NoError(t, relayer.Start())
	for _, transfer := range []protocol.SignedTransaction{signed, ordered} {
		_, err = d.wallet.SubmitAndWait(ctx, transfer, client.WaitOptions{})
		require.NoError(t, err)
	}
}
