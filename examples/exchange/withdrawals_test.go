package main

import (
	"bytes"
	"io"
	"math"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout"
)

func startPayerTest(t *testing.T, edits ...func(*devnet.Options)) *crashTest {
	t.Parallel()
	return startCrashTest(t, "", append(edits, func(options *devnet.Options) { options.SetValidatorCount(1) })...)
}

// testExchange is the withdrawal half of the example, in the test's process.
type testExchange struct {
	path  string
	db    database
	payer *payout.Payer
}

// createDatabase returns an exchange without a payer. Its database starts as backup, which may be nil.
func (c *crashTest) createDatabase(backup []byte) (e testExchange) {
	e.path = filepath.Join(c.t.TempDir(), "exchange.db")
	require.NoError(c.t, os.WriteFile(e.path, backup, 0o600))
	var err error
	e.db, err = openDatabase(e.path, false)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, e.db.Close()) })
	return e
}

// restartExchange opens a payer with c.payerOptions, and passes every request of c.
func (c *crashTest) restartExchange(e testExchange) testExchange {
	c.payerOptions.Store = e.db
	var err error
	e.payer, err = openPayer(c.ctx, c.payerOptions)
	require.NoError(c.t, err)
	require.NoError(c.t, acceptRequests(c.ctx, e.db, bytes.NewReader(c.requests.Bytes()), nil))
	return e
}

func (c *crashTest) openExchange(backup []byte) testExchange {
	return c.restartExchange(c.createDatabase(backup))
}

// runRoundsUntil runs at least one round.
func (c *crashTest) runRoundsUntil(e testExchange, condition func(open map[string]*withdrawal) bool) report[*withdrawal] {
	for {
		open, err := loadOpenWithdrawals(e.db)
		require.NoError(c.t, err)
		require.NoError(c.t, runRound(c.ctx, e.db, e.payer, open))
		contents, err := buildReport[*withdrawal](e.db)
		require.NoError(c.t, err)
		if condition(contents.Open) {
			return contents
		}
	}
}

// closeWithdrawals runs rounds until no withdrawal is open, and counts the outcomes.
func (c *crashTest) closeWithdrawals(e testExchange) map[string]int {
	outcomeCounts := make(map[string]int)
	for _, closed := range c.runRoundsUntil(e, func(open map[string]*withdrawal) bool { return len(open) == 0 }).Closed {
		outcome, _, _ := strings.Cut(closed.Outcome, ` "`)
		outcomeCounts[outcome]++
	}
	return outcomeCounts
}

func TestLostOrRestoredDatabaseRepeatsNoWithdrawal(t *testing.T) {
	c := startPayerTest(t)
	c.payerOptions.Window.Validity = withdrawalValidity
	c.payerOptions.Key = devnettest.LoadKey(t, c.keyPath)
	c.addWithdrawals()
	original := c.openExchange(nil)
	c.runRoundsUntil(original, func(open map[string]*withdrawal) bool { return open["withdrawal 1"].Failure != "" })
	backup, err := os.ReadFile(original.path)
	require.NoError(t, err)

	// The backup lacks the payments of its unfunded withdrawals, and the later requests.
	c.addDeposits(c.Kestrel)
	c.addWithdrawals()
	expectedOutcomes := map[string]int{outcomePaid: 2 * paymentsPerRun}
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.restartExchange(original)))
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.openExchange(backup)))
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.openExchange(nil)))

	changedRequests := bytes.Replace(c.requests.Bytes(), []byte(`"amount":"1"`), []byte(`"amount":"2"`), 1)
	c.requests = *bytes.NewBuffer(changedRequests)
	c.requests.WriteString(`{"id": "x", "receiver": "osprey1a", "denom": "uusd", "amount": "1"}`)
	expectedOutcomes = map[string]int{outcomePaid: 2*paymentsPerRun - 1, "invalid receiver": 1}
	e := c.openExchange(nil)
	require.ErrorIs(t, c.runUntilError(e), payout.ErrReusedID)
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(e))
	require.Equal(t, c.expectedPayments, c.collectPayments())
}

func TestNewDatabaseNeedsNoEarlierBlocks(t *testing.T) {
	c := startPayerTest(t)
	c.payerOptions.Ledger = c.connectToPrunedKestrel(c.waitForBlocks(c.Kestrel, time.Second))
	c.addWithdrawals()
	require.Equal(t, map[string]int{outcomePaid: paymentsPerRun}, c.closeWithdrawals(c.openExchange(nil)))
}

// Signing would refuse each withdrawal, and the example would close it as invalid.
func TestInvalidDurationIsRefusedAtTheStart(t *testing.T) {
	c := startPayerTest(t)
	c.payerOptions.Store = c.createDatabase(nil).db
	for window, expected := range map[client.WindowOptions]string{
		{Validity: time.Hour}:       "validity",
		{Validity: -time.Second}:    "validity",
		{Timeout: 9999 * time.Hour}: "timeout",
		{Timeout: -time.Second}:     "timeout",
	} {
		c.payerOptions.Window = window
		_, err := openPayer(c.ctx, c.payerOptions)
		require.ErrorContains(t, err, expected)
	}
}

func TestNewWithdrawalInterruptsARound(t *testing.T) {
	c := startPayerTest(t)
	// Without a relayer, the rounds continue until one is interrupted.
	require.NoError(t, c.ListProcesses(devnet.RoleRelayer)[0].Kill())
	c.addWithdrawals()
	e := c.openExchange(nil)
	open, err := loadOpenWithdrawals(e.db)
	require.NoError(t, err)
	arrivals := make(chan struct{})
	close(arrivals)
	for isInterrupted := false; !isInterrupted; {
		isInterrupted, err = runInterruptibleRound(c.ctx, e.db, e.payer, open, arrivals)
		require.NoError(t, err)
	}
	require.NoError(t, c.ListProcesses(devnet.RoleRelayer)[0].Start())
	c.closeWithdrawals(e)
	require.Equal(t, c.expectedPayments, c.collectPayments())
}

// historyDenyingTransport makes one gateway claim that it searched no block for a batch's events.
type historyDenyingTransport struct {
	http.RoundTripper
	gatewayURL string
}

func (d historyDenyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || "http://"+request.URL.Host != d.gatewayURL ||
		path.Base(request.URL.Path) != "GetBatchEvents" {
		return response, err
	}
	_ = response.Body.Close()
	encoded, err := proto.Marshal(&proofrelayv1.GetBatchEventsResponse{FirstHeight: math.MaxInt64})
	response.Body = io.NopCloser(bytes.NewReader(encoded))
	return response, err
}

func TestOneOfTwoGatewaysCannotCloseAWithdrawal(t *testing.T) {
	c := startPayerTest(t, func(options *devnet.Options) { options.GatewayCount = 2 })
	relayer := c.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Kill())
	config, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(t, err)
	config.Ledgers[0].Endpoints = nil
	config.Ledgers[1].Endpoints = nil
	opened, err := client.New(config, client.WithTransportWrapper(func(honest http.RoundTripper) http.RoundTripper {
		return historyDenyingTransport{honest, config.Gateways[0]}
	}))
	require.NoError(t, err)
	defer opened.Close()

	c.payerOptions.Ledger = opened.Ledgers()[0]
	c.payerOptions.Window = client.WindowOptions{Validity: 2 * withdrawalValidity, Timeout: withdrawalTimeout}
	c.addWithdrawals()
	e := c.openExchange(nil)
	saved := c.runRoundsUntil(e, func(open map[string]*withdrawal) bool {
		for _, w := range open {
			if w.State != payout.StateSaved {
				return false
			}
		}
		return true
	})
	for _, w := range saved.Open {
		c.waitForTimeout(w)
	}
	require.Empty(t, c.runRoundsUntil(e, func(map[string]*withdrawal) bool { return true }).Closed)

	require.NoError(t, relayer.Start())
	c.payerOptions.Ledger = c.Kestrel
	require.Equal(t, map[string]int{"refunded": paymentsPerRun}, c.closeWithdrawals(c.openExchange(nil)))
	require.Equal(t, map[string]int{"refunded": paymentsPerRun}, c.closeWithdrawals(c.restartExchange(e)))
	require.Empty(t, c.collectPayments())
}
