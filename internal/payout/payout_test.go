package payout

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestOnlyNonInclusionDiscardsATransaction(t *testing.T) {
	for _, status := range []client.Status{
		{State: client.StateUnknown},
		{State: client.StateUnknown, HistoryIncomplete: true},
		{State: client.StatePending},
		{State: client.StateSaved, Refundable: true},
		{State: client.StateUndetermined, Cause: client.ErrHistoryPruned},
		{State: client.StateUndetermined, Cause: client.ErrUnavailable},
		{State: client.StateRefunded},
	} {
		entry := &Entry{State: StateSigned, Transaction: []byte{1}}
		entry.applyStatus(&status, true, errors.New("rejected"))
		require.NotContains(t, []State{StateUnsigned, StatePaid}, entry.State, status.State)
		require.NotNil(t, entry.Transaction, status.State)
	}
}

func TestTransactionThatExpiredUnsubmittedIsReplaced(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	ledger := network.Kestrel
	receiver := protocol.Address{1}
	coin := protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(7)}
	withdrawals := []Withdrawal{{ID: "1", Receiver: protocol.FormatAddress(ledger.ID(), receiver), Coin: coin}}
	options := Options{
		Ledger:      ledger,
		Key:         network.LoadAccount(t, "alice"),
		JournalPath: filepath.Join(t.TempDir(), "journal"),
		OnProgress:  func([]*Entry, error) {},
	}

	// The first run stops between storing and submitting.
	stored, err := openJournal(options.JournalPath, ledger.Identity().NetworkID,
		protocol.FormatAddress(ledger.ID(), options.Key.Address()))
	require.NoError(t, err)
	interrupted := &payer{Options: options, journal: stored}
	interrupted.Validity = time.Millisecond
	interrupted.entries, err = stored.loadEntries(withdrawals)
	require.NoError(t, err)
	require.NoError(t, interrupted.signAndStore(t.Context()))
	_, err = Run(t.Context(), withdrawals, options)
	require.ErrorContains(t, err, "another process is using it")
	require.NoError(t, stored.database.Close())
	expired, err := client.NewReference(interrupted.entries[0].Transaction)
	require.NoError(t, err)
	_, err = ledger.WaitForBlock(t.Context(), expired.ValidUntilHeight)
	require.NoError(t, err)

	entries, err := Run(t.Context(), withdrawals, options)
	require.NoError(t, err)
	require.Equal(t, StatePaid, entries[0].State)
	require.NotEqual(t, expired.ID, entries[0].Transaction.ID())
	balances, err := ledger.GetBalances(t.Context(), receiver)
	require.NoError(t, err)
	require.Equal(t, []protocol.Coin{coin}, balances.Coins)
}
