//go:build knownbugs

package payout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// Release 0.2.0 signs, without an announcement, after the wait of a Payer has ended. See journal/unannounced-payment-is-repeated.md.
func TestKnownBugUnannouncedPaymentOfAChangedRowIsRepeated(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 10 * shortValidity
	p.importPaidRecord()
	p.usePayer(func(payer *Payer) {
		require.ErrorIs(t, payer.CheckUnusedIDs(p.ctx, nil), client.ErrUnavailable)
		withheld := p.signUnannounced()[0]

		p.withdrawals[0].Memo = "changed"
		entries, err := payer.Pay(p.ctx, p.withdrawals, nil)
		require.NoError(t, err)
		require.Equal(t, StatePaid, entries[0].State)
		require.False(t, p.executeTransaction(withheld), "BUG: an unannounced pending payment executed after its edited row was paid")
	})
}

// Release 0.2.0 has signed on a ledger that began with version 3, and the store has imported none of its records.
func TestKnownBugNewLedgerRepeatsAnUnannouncedPayment(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 10 * shortValidity
	withheld := p.signUnannounced()[0]

	p.withdrawals[0].Memo = "changed"
	p.runToState(StatePaid)
	require.False(t, p.executeTransaction(withheld), "BUG: an unannounced pending payment executed after its edited row was paid on a new ledger")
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
