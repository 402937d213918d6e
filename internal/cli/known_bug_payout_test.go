//go:build knownbugs

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// See journal/payout-default-ledger.md.
func TestKnownBugPayoutWithLedgerFlagPaysOnBothLedgers(t *testing.T) {
	l := startTwoLedgerTest(t)
	// A run with --ledger osprey on another host signs this, and an endpoint withholds it.
	pending, err := l.Osprey.SignSend(t.Context(), l.LoadAccount(t, "alice"),
		client.PaymentRequest{ID: "1", Receiver: protocol.FormatAddress("osprey", protocol.Address{1}), Denom: "uosp", Amount: protocol.NewAmount(1)})
	require.NoError(t, err)

	_, payoutErr := runPayoutRows(t, l.Network, t.TempDir(), formatPayoutRow("1", "kestrel"), "--ledger", "kestrel")
	status, err := l.Osprey.SubmitAndWait(t.Context(), pending, client.WaitOptions{})
	require.False(t, payoutErr == nil && err == nil && status.State == client.StateExecuted, "BUG: both ledgers have paid id 1")
}
