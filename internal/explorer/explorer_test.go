package explorer

import (
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/internal/validator/config"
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

func configureShortHistory(options *devnet.Options) {
	options.SetValidatorCount(1)
	options.Ledgers[0].BlockInterval = 100 * time.Millisecond
	options.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
		validator.HistoryRetention.Duration = 2 * time.Second
	}
}

// waitUntilNextBlocksArePruned returns a pruned height above the tip at the time of the call.
func waitUntilNextBlocksArePruned(t *testing.T, ledger *client.Ledger) uint64 {
	t.Helper()
	tip, err := ledger.GetTip(t.Context())
	require.NoError(t, err)
	height := tip.Height() + 10
	require.Eventually(t, func() bool {
		_, err := ledger.GetHeader(t.Context(), height)
		return errors.Is(err, client.ErrHistoryPruned)
	}, testTimeout, testPollInterval)
	return height
}

func TestExplorerStartsOnPrunedHistory(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, configureShortHistory)
	startValidators(t, network)
	saveTransfer(t, network, "pruned", 0)
	prunedHeight := waitUntilNextBlocksArePruned(t, network.Kestrel)

	explorer := startExplorer(t, network)
	explorer.waitForBacklog(t, 1)
	account := fetchJSON[addressResponse](t, explorer.url+"/api/addresses/"+formatReceiver(t, network), http.StatusOK)
	assert.Empty(t, account.Payments)
	assert.Greater(t, account.Coverage[0].FirstHeight, prunedHeight)

	require.NoError(t, network.StartHost(""))
	explorer.waitForBacklog(t, 0)
}

func TestPausedExplorerSkipsBlocksThatWerePruned(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, configureShortHistory, func(options *devnet.Options) { options.HasExplorer = true })
	process := network.ListProcesses(devnet.RoleExplorer)[0]
	explorer := testExplorer{url: "http://" + process.APIAddress}
	explorer.waitForBacklog(t, 0)

	require.NoError(t, process.Signal(syscall.SIGSTOP))
	saveTransfer(t, network, "pruned", 0)
	prunedHeight := waitUntilNextBlocksArePruned(t, network.Kestrel)
	require.NoError(t, process.Signal(syscall.SIGCONT))
	explorer.waitForOverview(t, func(t *assert.CollectT, report overviewResponse) {
		assert.Greater(t, report.Ledgers[0].FirstHeight, prunedHeight)
		assert.Greater(t, report.Latest.Coverage[0].FirstHeight, prunedHeight)
	})
	explorer.waitForBacklog(t, 0)
}
