//go:build knownbugs

package upgrade

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// See journal/bugs/programs-without-claims-repeat-an-id.md.
func TestKnownBugPendingRowOfRelease040IsPaidAgain(t *testing.T) {
	t.Parallel()
	n := devnettest.Start(t)
	key := n.LoadAccount(t, "alice")
	request := client.PaymentRequest{ID: "inv-7", Receiver: protocol.FormatAddress("kestrel", protocol.Address{1}), Denom: "uusd", Amount: protocol.NewAmount(1)}
	// That release signs this for the row INV-7, and an endpoint withholds it.
	pending, err := n.Kestrel.SignSend(t.Context(), key, request)
	require.NoError(t, err)

	request.ID = "INV-7"
	paid, err := n.Kestrel.Pay(t.Context(), key.Signer(), client.TransferRequest{PaymentRequest: request}, client.WaitOptions{})
	require.NoError(t, err)
	status, err := n.Kestrel.SubmitAndWait(t.Context(), pending, client.WaitOptions{})
	require.False(t, err == nil && status.State == client.StateExecuted && status.ID != paid.ID, "BUG: both spellings of INV-7 are paid")
}

// See journal/bugs/programs-without-claims-repeat-an-id.md.
func TestKnownBugSDKRepeatsARowOfRelease030(t *testing.T) {
	n := unpackArchive(t, "testdata/payments3.tar.gz")
	n.shortenPaymentIDDelay()
	n.runCommand("devnet up")
	carol := n.getAddress("carol.key", "kestrel")
	n.runCommand("payout signed.csv --key devnet/keys/bob.key") // This waits until the ledger accepts payment IDs.
	balance := n.runCommand("balance " + carol + " uusd")

	// The program needs the build flags of the network, which shorten the delay of payment IDs.
	program := filepath.Join(t.TempDir(), "sdkpay")
	output, err := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"build", "-o", program}, n.buildFlags, []string{"./testdata/sdkpay"})...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	output, err = n.newCommand(program, n.NetworkPath(), "devnet/keys/bob.key", "7", carol).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, balance, n.runCommand("balance "+carol+" uusd"), "BUG: Ledger.Pay has repeated row 7")
}

// See journal/bugs/late-payment-of-release-0.2.0-is-paid-again.md.
func TestKnownBugLatePaymentOfANewKeyIsRepeated(t *testing.T) {
	n := unpackArchive(t, "testdata/payments3.tar.gz")
	n.shortenPaymentIDDelay()
	n.runCommand("devnet up")
	carol := n.getAddress("carol.key", "kestrel")
	n.runCommand("keys new new.key --unencrypted")
	require.NoError(t, n.payRow("devnet/keys/bob.key", n.getAddress("new.key", "kestrel"), "funds", 1000))
	n.payRowAsRelease020(t, "new.key", carol, "late", 3)

	balance := n.runCommand("balance " + carol + " uusd")
	require.NoError(t, n.payRow("new.key", carol, "late", 3))
	require.Equal(t, balance, n.runCommand("balance "+carol+" uusd"), "BUG: payout repeated a payment of release 0.2.0")
}
