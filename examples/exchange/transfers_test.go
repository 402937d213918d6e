package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
)

func startPayerTest(t *testing.T) *crashTest {
	t.Parallel()
	return startCrashTest(t, "", func(options *devnet.Options) { options.SetValidatorCount(1) })
}

// openPayer returns a payer for Alice with every request of c. Its database starts as backup, which may be nil.
func (c *crashTest) openPayer(backup []byte) *payer {
	path := filepath.Join(c.t.TempDir(), "exchange.db")
	require.NoError(c.t, os.WriteFile(path, backup, 0o600))
	db, err := openDatabase(path)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, db.Close()) })
	require.NoError(c.t, initializeTransferCursor(db, 1))
	require.NoError(c.t, acceptRequests(c.ctx, db, bytes.NewReader(c.requests.Bytes())))
	return &payer{db: db, ledger: c.Kestrel, key: c.LoadAccount(c.t, "alice"), windowOptions: c.windowOptions}
}

// signWithoutSubmitting returns p's open withdrawals after a round that stops between storing and submitting.
func (c *crashTest) signWithoutSubmitting(p *payer) (withdrawals []*withdrawal) {
	contents, err := buildReport(p.db)
	require.NoError(c.t, err)
	for _, w := range contents.Open {
		withdrawals = append(withdrawals, w)
	}
	for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable); {
		err = p.signAndStore(c.ctx, withdrawals)
	}
	require.NoError(c.t, err)
	return withdrawals
}

// closeWithdrawals runs rounds until no withdrawal is open, and counts the outcomes.
func (c *crashTest) closeWithdrawals(p *payer) map[string]int {
	for {
		if err := p.runRound(c.ctx); !errors.Is(err, client.ErrUnavailable) {
			require.NoError(c.t, err)
		}
		contents, err := buildReport(p.db)
		require.NoError(c.t, err)
		if len(contents.Open) == 0 {
			outcomeCounts := make(map[string]int)
			for _, closed := range contents.Closed {
				outcome, _, _ := strings.Cut(closed.Outcome, ":")
				outcomeCounts[outcome]++
			}
			return outcomeCounts
		}
	}
}

func TestLostOrRestoredDatabaseRepeatsNoWithdrawal(t *testing.T) {
	c := startPayerTest(t)
	c.windowOptions.Validity = withdrawalValidity
	c.addWithdrawals()
	original := c.openPayer(nil)
	c.signWithoutSubmitting(original)
	backup, err := os.ReadFile(original.db.(boltDatabase).Path())
	require.NoError(t, err)

	// The backup lacks the replacements of its expired transactions, and the later requests.
	c.waitForBlocks(c.Kestrel, withdrawalValidity)
	c.addWithdrawals()
	require.NoError(t, acceptRequests(c.ctx, original.db, bytes.NewReader(c.requests.Bytes())))
	expectedOutcomes := map[string]int{outcomePaid: 2 * paymentsPerRun}
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(original))
	c.waitForBlocks(c.Kestrel, withdrawalValidity)
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.openPayer(backup)))
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.openPayer(nil)))

	changedRequests := bytes.Replace(c.requests.Bytes(), []byte(`"amount":"1"`), []byte(`"amount":"2"`), 1)
	c.requests = *bytes.NewBuffer(changedRequests)
	expectedOutcomes = map[string]int{outcomePaid: 2*paymentsPerRun - 1, "invalid id": 1}
	require.Equal(t, expectedOutcomes, c.closeWithdrawals(c.openPayer(nil)))
	require.Equal(t, c.expectedPayments, c.collectPayments())
}

func TestDelayedTransactionsOfALostDatabaseRepeatNoWithdrawal(t *testing.T) {
	c := startPayerTest(t)
	c.addWithdrawals()
	lost := c.openPayer(nil)
	delayed := c.signWithoutSubmitting(lost)
	c.waitForBlocks(c.Osprey, time.Second)
	require.Equal(t, map[string]int{outcomePaid: paymentsPerRun}, c.closeWithdrawals(c.openPayer(nil)))
	require.NotErrorIs(t, lost.submitUnsaved(c.ctx, delayed), client.ErrUnavailable)
	require.Equal(t, c.expectedPayments, c.collectPayments())
}

func TestNewDatabaseSignsNothingWithoutTheEarlierBlocks(t *testing.T) {
	c := startPayerTest(t)
	firstHeight := c.waitForBlocks(c.Kestrel, time.Second)
	pruned := c.connectToPrunedKestrel(firstHeight)
	c.windowOptions.Validity = withdrawalValidity
	c.waitForBlocks(c.Kestrel, withdrawalValidity)
	c.addWithdrawals()

	p := c.openPayer(nil)
	p.ledger = pruned
	err := p.payWithdrawals(c.ctx)
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	require.ErrorContains(t, err, "cannot be determined")

	require.NoError(t, initializeTransferCursor(p.db, firstHeight))
	require.Equal(t, map[string]int{outcomePaid: paymentsPerRun}, c.closeWithdrawals(p))
}
