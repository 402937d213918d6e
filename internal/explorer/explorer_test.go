package explorer

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/config"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

func (e testExplorer) waitForBacklog(t *testing.T, expectedCount float64) {
	t.Helper()
	e.waitForOverview(t, func(t *assert.CollectT, report overviewResponse) {
		backlog := report.Ledgers[0].Outbound.Backlog
		require.NotEmpty(t, backlog)
		assert.InDelta(t, expectedCount, backlog[len(backlog)-1][1], 0)
	})
}

func TestExplorerSurvivesOutagesAndAgreesWithTheLedgers(t *testing.T) {
	network := devnettest.Create(t)
	explorer := startExplorer(t, network)
	assert.Zero(t, fetchJSON[overviewResponse](t, explorer.url+"/api/overview", http.StatusOK).Ledgers[0].Height)
	fetchJSON[any](t, explorer.url+"/api/transactions/"+protocol.Hash{}.String(), http.StatusServiceUnavailable)

	startValidators(t, network)
	killLedger(t, network, "osprey")
	id := saveTransfer(t, network, "order 7", 0)
	explorer.waitForBacklog(t, 1)
	transactionURL, addressURL := explorer.url+"/api/transactions/"+id, explorer.url+"/api/addresses/"+formatReceiver(t, network)
	assert.Equal(t, client.StateSaved, fetchJSON[statusreport.Transaction](t, transactionURL, http.StatusOK).State)
	account := fetchJSON[addressResponse](t, addressURL, http.StatusOK)
	assert.Contains(t, account.BalancesError, "ledger osprey is unavailable")
	require.Len(t, account.Payments, 1)
	assert.Equal(t, id, account.Payments[0].ID.String())

	require.NoError(t, network.StartHost(""))
	explorer.waitForBacklog(t, 0)
	explorer.waitForOverview(t, func(collector *assert.CollectT, report overviewResponse) {
		moved := protocol.NewAmount(1010)
		assert.Contains(collector, report.Backing, overview.Backing{Ledger: "kestrel", Denom: "uusd", Escrowed: moved, Vouchers: moved, Verdict: overview.VerdictBacked})
		for _, ledger := range report.Ledgers {
			require.Len(collector, ledger.Relayers, 1)
			relayer := fetchJSON[addressResponse](collector, explorer.url+"/api/addresses/"+ledger.Relayers[0].Address, http.StatusOK)
			assert.Equal(collector, relayer.Balances, ledger.Relayers[0].Fees)
		}
	})
	assert.Equal(t, client.StateAcknowledged, fetchJSON[addressResponse](t, addressURL, http.StatusOK).Payments[0].State)
}

func TestExplorerStartsOnPrunedHistory(t *testing.T) {
	network := devnettest.Create(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.Ledgers[0].BlockInterval = 100 * time.Millisecond
		options.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
			validator.HistoryRetention.Duration = 2 * time.Second
		}
	})
	startValidators(t, network)
	saveTransfer(t, network, "pruned", 0)
	tip, err := network.Kestrel.GetTip(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := network.Kestrel.GetHeader(t.Context(), tip.Height())
		return errors.Is(err, client.ErrHistoryPruned)
	}, testTimeout, testPollInterval)

	explorer := startExplorer(t, network)
	explorer.waitForBacklog(t, 1)
	account := fetchJSON[addressResponse](t, explorer.url+"/api/addresses/"+formatReceiver(t, network), http.StatusOK)
	assert.Empty(t, account.Payments)
	assert.Greater(t, account.Coverage[0].FirstHeight, tip.Height())

	require.NoError(t, network.StartHost(""))
	explorer.waitForBacklog(t, 0)
}
