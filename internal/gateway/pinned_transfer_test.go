package gateway

import (
	"bytes"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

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
	options := Options{Network: d.file, Directory: t.TempDir(), Upstreams: []string{d.gateway.url}}
	g := startGateway(t, options)
	g.waitForCoverage(ctx, t, hasKestrelHeights(1, saved.Included.Height))
	g.stop()
	options.Retention = time.Second
	g = startGateway(t, options)
	g.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return ledger.GetLedgerId() != "kestrel" || ledger.GetRanges()[0].GetFirstHeight() > saved.Included.Height
	})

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
		return response.StatusCode != http.StatusServiceUnavailable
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
	// The timeout of an earlier packet could have refunded an ordered transfer in a pruned block.
	newRESTClient(t, g.url).getObject(http.StatusServiceUnavailable, "/v1/transactions/%s", ordered.ID())

	require.NoError(t, relayer.Start())
	for _, transfer := range []protocol.SignedTransaction{signed, ordered} {
		_, err = d.wallet.SubmitAndWait(ctx, transfer, client.WaitOptions{})
		require.NoError(t, err)
	}
}
