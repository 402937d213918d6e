package explorer

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	testTimeout      = 2 * time.Minute
	testPollInterval = 100 * time.Millisecond
)

// testExplorer is a running explorer.
type testExplorer struct {
	url        string
	stopServer func()
}

func startExplorer(t *testing.T, network *devnettest.Network) testExplorer {
	t.Helper()
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options := Options{Network: config, Backfill: DefaultBackfill, IndexSizeMiB: 1, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	ctx, cancel := context.WithCancel(t.Context())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, Serve(ctx, listener, options)) })
	t.Cleanup(server.Wait)
	return testExplorer{url: "http://" + listener.Addr().String(), stopServer: cancel}
}

func fetchJSON[T any](t require.TestingT, url string, expectedStatusCode int) (document T) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, expectedStatusCode, response.StatusCode)
	require.NoError(t, json.NewDecoder(response.Body).Decode(&document))
	return document
}

func (e testExplorer) waitForOverview(t *testing.T, checkOverview func(*assert.CollectT, overviewResponse)) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		checkOverview(collector, fetchJSON[overviewResponse](collector, e.url+"/api/overview", http.StatusOK))
	}, testTimeout, testPollInterval)
}

func formatReceiver(t *testing.T, network *devnettest.Network) string {
	return protocol.FormatAddress("osprey", network.LoadAccount(t, "bob").Address())
}

// saveTransfer transfers 1,000 uusd from alice to bob with a fee of 30, and returns the ID once it
// is saved. A timeoutHeight of 0 selects the default.
func saveTransfer(t *testing.T, network *devnettest.Network, memo string, timeoutHeight uint64) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	payment := client.PaymentRequest{Receiver: formatReceiver(t, network), Denom: "uusd", Amount: protocol.NewAmount(1000), Fee: protocol.NewAmount(30), Memo: memo}
	signed, err := network.Kestrel.SignTransfer(ctx, network.LoadAccount(t, "alice"), client.TransferRequest{PaymentRequest: payment, TimeoutHeight: timeoutHeight})
	require.NoError(t, err)
	_, err = network.Kestrel.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	return signed.ID().String()
}

// startValidators starts the validators that are not running, and no relayer.
func startValidators(t *testing.T, network *devnettest.Network) {
	t.Helper()
	for _, process := range network.ListProcesses(devnet.RoleValidator) {
		if !process.IsRunning() {
			require.NoError(t, process.Start())
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, network.WaitUntilReady(ctx))
}

func killLedger(t *testing.T, network *devnettest.Network, ledgerID string) {
	t.Helper()
	for _, process := range network.ListValidators(ledgerID) {
		require.NoError(t, process.Kill())
	}
}
