package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

var receiverText = protocol.FormatAddress("osprey", withdrawalReceiver)

func formatRequest(id, receiver, denom string) string {
	return fmt.Sprintf(`{"id": %q, "receiver": %q, "denom": %q, "amount": "1000"}`, id, receiver, denom)
}

// runUntilError returns nil once no withdrawal is open.
func (c *crashTest) runUntilError(e testExchange) error {
	for {
		open, err := loadOpenWithdrawals(e.db)
		if err != nil || len(open) == 0 {
			return err
		}
		if err := runRound(c.ctx, e.db, e.payer, open); err != nil {
			return err
		}
	}
}

func TestWithdrawalOfAnUnlistedDenomStaysOpen(t *testing.T) {
	c := startPayerTest(t)
	c.requests.WriteString(formatRequest("17", receiverText, "ueur"))
	contents := c.runRoundsUntil(c.openExchange(nil), func(open map[string]*withdrawal) bool {
		return open["17"] == nil || open["17"].Failure != ""
	})
	require.Empty(t, contents.Closed)
}

func TestLostDatabaseFindsThePaymentOfAReceiverWithSpaces(t *testing.T) {
	c := startPayerTest(t)
	c.requests.WriteString(formatRequest("17", receiverText+" ", "uusd"))
	require.Equal(t, map[string]int{outcomePaid: 1}, c.closeWithdrawals(c.openExchange(nil)))
	e := c.openExchange(nil)
	require.Equal(t, map[string]int{outcomePaid: 1}, c.closeWithdrawals(e))
	require.NoError(t, acceptRequests(c.ctx, e.db, strings.NewReader(formatRequest("17", strings.ToUpper(receiverText), "uusd")), nil))
	require.Len(t, c.collectPayments()["17"], 1)
}

func TestDatabaseRefusesAnotherLedger(t *testing.T) {
	c := startPayerTest(t)
	signed, err := c.Osprey.SignSend(c.ctx, c.payerOptions.Key,
		client.PaymentRequest{Receiver: receiverText, Denom: "uosp", Amount: protocol.NewAmount(1)})
	require.NoError(t, err)
	options := c.payerOptions
	// Release 0.2.0 stored no owner.
	for expected, putRecord := range map[string]func(store.Transaction) error{
		"is above height": func(tx store.Transaction) error {
			return cursors.Put(tx, depositCursorKey, client.Cursor{Height: 1_000_000})
		},
		`deposits of denom "uosp"`: func(tx store.Transaction) error { return credits.Put(tx, "uosp 7", protocol.NewAmount(1)) },
		"was signed by osprey1": func(tx store.Transaction) error {
			return store.Table[any](closedWithdrawals).Put(tx, "17", map[string]any{"transaction": signed})
		},
	} {
		options.Store = c.createDatabase(nil).db
		require.NoError(t, options.Store.Update(func(tx store.Transaction) error {
			require.NoError(t, cursors.Put(tx, depositCursorKey, client.Cursor{Height: 2}))
			return putRecord(tx)
		}))
		_, err := openPayer(c.ctx, options)
		require.ErrorContains(t, err, expected)
	}

	options.Store, options.Ledger = c.openExchange(nil).db, c.Osprey
	_, err = openPayer(c.ctx, options)
	require.ErrorContains(t, err, "store belongs to sender kestrel1")
}

func TestDatabaseIsUnchangedBeforeVersion4(t *testing.T) {
	c := startPayerTest(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version3 })
	e := c.createDatabase(nil)
	original, err := os.ReadFile(e.path)
	require.NoError(t, err)
	c.payerOptions.Store = e.db
	_, err = openPayer(c.ctx, c.payerOptions)
	require.ErrorIs(t, err, payout.ErrUpgradeRequired)
	current, err := os.ReadFile(e.path)
	require.NoError(t, err)
	require.Equal(t, original, current)
}

func TestNewDatabaseReadsTheBlocksOfAnyEndpoint(t *testing.T) { requireStartAtOldestBlock(t) }

func TestNewDatabaseDoesNotWaitForAStoppedValidator(t *testing.T) {
	stopped := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer stopped.Close()
	requireStartAtOldestBlock(t, stopped.URL)
}

func requireStartAtOldestBlock(t *testing.T, otherEndpoints ...string) {
	c := startPayerTest(t)
	oldestHeight := c.waitForBlocks(c.Kestrel, time.Second)
	c.addDeposits(c.Kestrel)
	quorumHeight := c.waitForDeposits()
	network, err := client.LoadNetwork(c.NetworkPath())
	require.NoError(t, err)
	network.Gateways, network.Ledgers[0].Endpoints = nil, otherEndpoints
	for _, firstHeight := range []uint64{quorumHeight, quorumHeight, quorumHeight, oldestHeight} {
		network.Ledgers[0].Endpoints = append(network.Ledgers[0].Endpoints, startPrunedProxy(t, c.Kestrel.ValidatorEndpoints()[0], firstHeight))
	}
	sdk, err := client.New(network, client.WithHTTPClient(http.DefaultClient))
	require.NoError(t, err)

	db := c.createDatabase(nil).db
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	results := make(chan error, 1)
	go func() { results <- creditDeposits(ctx, db, sdk.Ledgers()[0], c.hotWallet, oldestHeight) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		contents, err := buildReport[*withdrawal](db)
		require.NoError(t, err)
		require.Equal(t, client.Cursor{Height: oldestHeight}, contents.Start)
		require.Equal(t, c.expectedCredits, contents.Credits)
	}, time.Minute, 100*time.Millisecond)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
}

func TestReceiverOnTheWalletsLedgerStaysInvalid(t *testing.T) {
	c := startPayerTest(t)
	c.requests.WriteString(formatRequest("17", protocol.FormatAddress(c.Kestrel.ID(), withdrawalReceiver), "uusd"))
	require.Equal(t, map[string]int{"invalid receiver": 1}, c.closeWithdrawals(c.openExchange(nil)))
}

func TestAllZeroReceiverIsInvalid(t *testing.T) {
	c := startPayerTest(t)
	c.requests.WriteString(formatRequest("17", protocol.FormatAddress(c.Osprey.ID(), protocol.Address{}), "uusd"))
	const expectedOutcome = "invalid receiver: is the all-zero address, which no key controls, so its funds would be lost"
	require.Equal(t, map[string]int{expectedOutcome: 1}, c.closeWithdrawals(c.openExchange(nil)))
}
