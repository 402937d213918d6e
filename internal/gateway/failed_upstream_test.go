package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBlockOfVersion4ThatNobodyServesIsUnavailableAndNotPruned(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	signed, _ := d.signTransfer(t, client.TransferRequest{PaymentRequest: client.PaymentRequest{Validity: 5 * time.Second}})
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateAcknowledged, status.State)
	decoded, err := protocol.DecodeTransaction(signed)
	require.NoError(t, err)
	firstHeight := max(decoded.ValidUntilHeight, status.Settled.Height) + 1
	d.gateway.waitForCoverage(ctx, t, func(ledger *proofrelayv1.LedgerCoverage) bool {
		return hasAllHistory(ledger) && (ledger.GetLedgerId() != "kestrel" || ledger.GetRanges()[0].GetLastHeight() > firstHeight)
	})
	isPruned := func(query *proofrelayv1.GetBlockEventsRequest) bool { return query.GetFirstHeight() < firstHeight }
	upstreams := []string{startPrunedProxy(t, d.gateway.url, isPruned), startPrunedProxy(t, d.gateway.url, isPruned)}
	g := startGateway(t, Options{Network: d.file, Upstreams: upstreams})
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	g.waitForCoverage(ctx, t, hasKestrelHeights(firstHeight, firstHeight))

	reference, err := client.NewReference(signed)
	require.NoError(t, err)
	statementPath := "/v1/accounts/" + protocol.FormatAddress("kestrel", decoded.Sender()) + "/statement?first_height=1"
	for _, path := range []string{"/v1/ledgers/kestrel/blocks/1", "/v1/transactions/" + reference.String(), statementPath} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+path, nil)
		require.NoError(t, err)
		response, err := g.httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode, path)
	}
	wallet := d.openWallet(t, g.url)
	for _, queried := range []client.Reference{reference, {ID: reference.ID}} {
		if status, err = wallet.GetInclusion(ctx, queried); err == nil {
			err = status.Cause
		}
		assert.ErrorIs(t, err, client.ErrUnavailable, queried)
		assert.NotErrorIs(t, err, client.ErrHistoryPruned, queried)
	}
}
