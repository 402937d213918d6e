//go:build knownbugs

package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugPayoutPaysOnBothLedgersAfterAFirstDeposit(t *testing.T) {
	l := startTwoLedgerTest(t)
	keyPath := filepath.Join(t.TempDir(), "carol.key")
	l.runCommand("keys new " + keyPath + " --unencrypted")
	key := devnettest.LoadKey(t, keyPath)
	fundKey := func(ledgerID, denom string) {
		l.runCommand("send " + protocol.FormatAddress(ledgerID, key.Address()) + " 100 " + denom + " --wait --key " + l.GetAccountKeyPath("alice"))
	}
	fundKey("osprey", "uosp")
	// A run without --ledger on another host signs this, and an endpoint withholds it.
	pending, err := l.Osprey.SignSend(t.Context(), key,
		client.PaymentRequest{ID: "1", Receiver: protocol.FormatAddress("osprey", protocol.Address{1}), Denom: "uosp", Amount: protocol.NewAmount(1)})
	require.NoError(t, err)

	fundKey("kestrel", "uusd")
	_, payoutErr := runPayoutRows(t, l.Network, t.TempDir(), formatPayoutRow("1", "kestrel"), "--key", keyPath)
	status, err := l.Osprey.SubmitAndWait(t.Context(), pending, client.WaitOptions{})
	require.False(t, payoutErr == nil && err == nil && status.State == client.StateExecuted, "BUG: both ledgers have paid id 1")
}
