//go:build knownbugs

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

// The first payment has the nonce that `payout` of release 0.2.0 derives from the row's id, and executes after the
// ledger has begun to accept payment IDs. See journal/reclassified-known-issues.md.
func TestKnownBugPayoutRepeatsALatePaymentOfRelease020(t *testing.T) {
	n := unpackArchive(t, "testdata/payments3.tar.gz")
	n.shortenPaymentIDDelay()
	n.runCommand("devnet up")
	carol := n.getAddress("carol.key", "kestrel")
	payRow := func(id string, amount uint64) error {
		n.writeFile(id+".csv", fmt.Sprintf("id,receiver,amount,denom\n%s,%s,%d,uusd\n", id, carol, amount))
		return n.newCommand(n.Executable, "payout", id+".csv", "--key", "devnet/keys/bob.key").Run()
	}
	require.NoError(t, payRow("first", 2))

	config, err := client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	sdk, err := client.New(config)
	require.NoError(t, err)
	defer sdk.Close()
	kestrel := sdk.Ledgers()[0]
	key := devnettest.LoadKey(t, filepath.Join(n.Directory, "keys", "bob.key"))
	signed, err := kestrel.SignSend(t.Context(), key, client.PaymentRequest{Receiver: carol, Denom: "uusd", Amount: protocol.NewAmount(3)})
	require.NoError(t, err)
	digest := protocol.HashBytes([]byte("proofrelay/payout-nonce/v1/late"))
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(t, err)
	transaction.Nonce = protocol.Nonce(digest[:])
	status, err := kestrel.SubmitAndWait(t.Context(), transaction.Sign(key), client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateExecuted, status.State)

	balance := n.runCommand("balance " + carol + " uusd")
	payoutErr := payRow("late", 3)
	require.Equal(t, balance, n.runCommand("balance "+carol+" uusd"), "BUG: payout repeated a payment of release 0.2.0, and returned %v", payoutErr)
}
