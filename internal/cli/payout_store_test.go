package cli

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPayoutSearchesTheOtherLedgerForASignedRow(t *testing.T) {
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	key, directory := network.LoadAccount(t, "alice"), t.TempDir()
	receiver := protocol.FormatAddress("kestrel", protocol.Address{1})
	output, err := runPayoutRows(t, network, directory, "17,"+protocol.FormatAddress("osprey", protocol.Address{1})+",7,uosp\n")
	require.NoError(t, err, output)

	for name, validity := range map[string]time.Duration{"expired": time.Second, "valid": client.DefaultValidity} {
		coin := protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(7)}
		signed, err := network.Kestrel.SignSend(t.Context(), key,
			client.PaymentRequest{Receiver: receiver, Denom: coin.Denom, Amount: coin.Amount, Validity: validity})
		require.NoError(t, err)
		storePath := filepath.Join(directory, name+".db")
		file, err := store.OpenFile(storePath)
		require.NoError(t, err)
		payer, err := payout.Open(payout.Options{Ledger: network.Kestrel, Key: key, Store: file})
		require.NoError(t, err)
		withdrawal := payout.Withdrawal{ID: "17", Receiver: receiver, Coin: coin}
		require.NoError(t, payer.Import([]payout.Entry{{Withdrawal: withdrawal, State: payout.StateSigned, Transaction: signed}}, nil))
		require.NoError(t, file.Close())
		if name == "expired" {
			reference, err := client.NewReference(signed)
			require.NoError(t, err)
			_, err = network.Kestrel.WaitForBlock(t.Context(), reference.ValidUntilHeight)
			require.NoError(t, err)
		}

		output, err := runPayoutRows(t, network, directory, "17,"+receiver+",7,uusd\n", "--store", storePath)
		require.EqualError(t, err, "exit status 3", "%s: %s", name, output)
		require.Contains(t, output, `id "17": is paid on ledger osprey as 7 uosp`)
	}
}

func TestPayoutDoesNotWaitOnANewNetwork(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	directory := t.TempDir()
	for _, row := range []string{formatPayoutRow("17", "kestrel"), formatPayoutRow("18", "kestrel"), formatPayoutRow("19", "osprey")} {
		output, err := runPayoutRows(t, network, directory, row)
		require.NoError(t, err, output)
		require.NotContains(t, output, payout.ErrUnannouncedPayments.Error())
	}
}

func TestPayoutWaitsOnlyIfItMaySign(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, func(options *devnet.Options) { options.SetValidatorCount(1) })
	row := formatPayoutRow("17", "kestrel")
	output, err := runPayoutRows(t, network, t.TempDir(), row)
	require.NoError(t, err, output)

	// On this network, only a run after an import waits.
	createJournalDirectory := func() string {
		directory := t.TempDir()
		receiver, coin := protocol.FormatAddress("kestrel", protocol.Address{2}), protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(1)}
		signed, err := network.Kestrel.SignSend(t.Context(), network.LoadAccount(t, "alice"),
			client.PaymentRequest{Receiver: receiver, Denom: coin.Denom, Amount: coin.Amount})
		require.NoError(t, err)
		writeJournal(t, network, filepath.Join(directory, "rows.csv.journal"), map[string]payout.Entry{
			"16": {Withdrawal: payout.Withdrawal{ID: "16", Receiver: receiver, Coin: coin}, State: payout.StateSigned, Transaction: signed},
		})
		return directory
	}
	for rows, expected := range map[string]string{
		row: "1 of them by earlier runs",
		formatPayoutRow("999999999999990", "kestrel"): "total of the unpaid rows",
	} {
		output, _ := runPayoutRows(t, network, createJournalDirectory(), rows)
		require.Contains(t, output, expected)
		require.NotContains(t, output, "may be pending")
	}

	command := newPayoutRowsCommand(t, network, createJournalDirectory(), formatPayoutRow("18", "kestrel"))
	startUntilLine(t, command, "may be pending")
	require.NoError(t, command.Process.Kill())
	_ = command.Wait()
}
