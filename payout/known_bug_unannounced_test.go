//go:build knownbugs

package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// The first run signs without an executed announcement, as release 0.2.0 does, on a ledger that began with version 3.
// See journal/unannounced-payment-is-repeated.md.
func TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	withheld, _ := p.signRound()
	require.NoError(t, os.Remove(p.storePath))

	p.withdrawals[0].Memo = "changed"
	p.runToState(StatePaid)
	require.False(t, p.executeTransaction(withheld), "BUG: an unannounced pending payment executed after its edited row was paid")
}

// Release 0.2.0 has signed before the start of a Payer with IsMemoID, on a ledger that began with version 3.
func TestKnownBugMemoIDPayerRepeatsAnUnannouncedPayment(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.IsMemoID, p.Window.Validity = true, 10*shortValidity
	p.withdrawals[0].Memo = p.withdrawals[0].ID
	withheld := p.signUnannounced()[0]

	p.withdrawals[0].Amount = protocol.NewAmount(8)
	p.runToState(StatePaid)
	require.False(t, p.executeTransaction(withheld), "BUG: an unannounced pending payment executed after its edited withdrawal was paid")
}
