package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

// The ledger began with version 3, and nothing shows that release 0.2.0 has signed.
func TestEachPayerOutlastsAnUnannouncedPayment(t *testing.T) {
	network := startNetwork(t)
	for name, test := range map[string]struct{ isStoreLost, isOtherLedger bool }{
		"new store":                 {isStoreLost: true},
		"store that has waited":     {},
		"search of the other store": {isOtherLedger: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.skipsFirstWindow, p.Window.Validity = false, 2*shortValidity
			p.runToState(StatePaid)
			p.withdrawals = append(p.withdrawals, p.withdrawals[0])
			p.withdrawals[0].ID = "2"
			withheld := p.signUnannounced()[0]
			if test.isOtherLedger {
				reference, err := client.NewReference(withheld)
				require.NoError(t, err)
				p.requireWaitForExpiry("2", reference)
				return
			}
			if test.isStoreLost {
				require.NoError(t, os.Remove(p.storePath))
			}
			p.withdrawals[0].Memo = "changed"
			p.runToState(StatePaid)
			require.False(t, p.executeTransaction(withheld), "the withheld payment executed after its replacement")
			p.requirePaymentCount(2)
		})
	}
}

func TestSearchesOfTheOtherLedgerShareOneWait(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.skipsFirstWindow, p.Window.Validity = false, shortValidity
	paying := *p
	paying.Ledger, paying.storePath = network.Osprey, p.storePath+".osprey"
	paying.usePayer(func(payer *Payer) {
		var err error
		p.CounterpartyExpiry, err = payer.RecordCounterpartyExpiry(p.ctx)
		require.NoError(t, err)
	})
	p.waitForNextWindow()
	p.usePayer(func(payer *Payer) { require.NoError(t, payer.CheckUnusedIDs(p.ctx, []string{"1"})) })
}
