//go:build knownbugs

package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
