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
