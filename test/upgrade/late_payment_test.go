package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// payRow runs payout for one row.
func (n *oldNetwork) payRow(keyPath, receiver, id string, amount uint64) error {
	n.writeFile(id+".csv", fmt.Sprintf("id,receiver,amount,denom\n%s,%s,%d,uusd\n", id, receiver, amount))
	return n.newCommand(n.Executable, "payout", id+".csv", "--key", keyPath).Run()
}

// payRowAsRelease020 sends amount without a payment ID, and with the nonce that payout of release 0.2.0 derives from id.
func (n *oldNetwork) payRowAsRelease020(t *testing.T, keyPath, receiver, id string, amount uint64) {
	config, err := client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	sdk, err := client.New(config)
	require.NoError(t, err)
	defer sdk.Close()
	kestrel := sdk.Ledgers()[0]
	key := devnettest.LoadKey(t, filepath.Join(n.workDirectory, keyPath))
	signed, err := kestrel.SignSend(t.Context(), key, client.PaymentRequest{Receiver: receiver, Denom: "uusd", Amount: protocol.NewAmount(amount)})
	require.NoError(t, err)
	digest := protocol.HashBytes([]byte("proofrelay/payout-nonce/v1/" + id))
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(t, err)
	transaction.Nonce = protocol.Nonce(digest[:])
	status, err := kestrel.SubmitAndWait(t.Context(), transaction.Sign(key), client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateExecuted, status.State)
}

// See journal/bugs/late-payment-of-release-0.2.0-is-paid-again.md.
func TestLatePaymentOfRelease020IsNotRepeated(t *testing.T) {
	const keyPath = "devnet/keys/bob.key"
	n := unpackArchive(t, "testdata/payments3.tar.gz")
	n.shortenPaymentIDDelay()
	n.runCommand("devnet up")
	carol := n.getAddress("carol.key", "kestrel")
	require.NoError(t, n.payRow(keyPath, carol, "first", 2)) // This waits until the ledger accepts payment IDs.
	n.payRowAsRelease020(t, keyPath, carol, "late", 3)

	balance := n.runCommand("balance " + carol + " uusd")
	require.NoError(t, n.payRow(keyPath, carol, "late", 3))
	require.Equal(t, balance, n.runCommand("balance "+carol+" uusd"))
	// A payment without an ID may also be one by hand, which says nothing about a row.
	require.NoError(t, n.payRow(keyPath, carol, "equal", 3))
	require.NotEqual(t, balance, n.runCommand("balance "+carol+" uusd"))
}
