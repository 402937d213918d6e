package payout

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Nothing shows that release 0.2.0 has signed since the previous Payer.
func TestEachPayerOutlastsAnUnannouncedPayment(t *testing.T) {
	t.Parallel()
	t.Run("upgraded ledger", func(t *testing.T) {
		network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
		network.ExecuteProposal(t, "kestrel", "upgrade")
		testUnannouncedPayment(t, network, false)
	})
	t.Run("new ledger after an import", func(t *testing.T) { testUnannouncedPayment(t, startNetwork(t), true) })
}

func testUnannouncedPayment(t *testing.T, network *devnettest.Network, isImported bool) {
	for name, test := range map[string]struct{ isStoreLost, isOtherLedger bool }{
		"new store":                 {isStoreLost: true},
		"store that has waited":     {},
		"search of the other store": {isOtherLedger: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = 2 * shortValidity
			if isImported {
				p.importPaidRecord()
			}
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
				if isImported {
					p.importPaidRecord()
				}
			}
			p.withdrawals[0].Memo = "changed"
			p.runToState(StatePaid)
			require.False(t, p.executeTransaction(withheld), "the withheld payment executed after its replacement")
			p.requirePaymentCount(2)
		})
	}
}

// Only the paying ledger's store has an import, and both stores have waited before.
func TestSearchesOfTheOtherLedgerShareOneWait(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 2 * shortValidity
	paying := *p
	paying.Ledger, paying.storePath = network.Osprey, p.storePath+".osprey"
	paying.importPaidRecord()
	recordExpiry := func(payer *Payer) {
		var err error
		p.CounterpartyExpiry, err = payer.RecordCounterpartyExpiry(p.ctx)
		require.NoError(t, err)
	}
	requireNoWait := func(payer *Payer) { require.NoError(t, payer.CheckUnusedIDs(p.ctx, []string{"1"})) }
	p.usePayer(requireNoWait)
	paying.usePayer(recordExpiry)
	p.waitForNextWindow()
	p.usePayer(requireNoWait)

	reference, err := client.NewReference(p.signUnannounced()[0])
	require.NoError(t, err)
	paying.usePayer(recordExpiry)
	p.requireWaitForExpiry("1", reference)
}

func TestPaymentWhoseAnnouncementIsSkippedIsNoEvidenceOfRelease020(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = 2 * shortValidity
	id := p.runToState(StatePaid).TransactionID
	p.waitForNextWindow()
	requireNoWait := func(payer *Payer) { require.NoError(t, payer.CheckUnusedIDs(p.ctx, []string{"2"})) }

	require.NoError(t, os.Remove(p.storePath))
	var paymentHeight uint64
	p.usePayer(func(payer *Payer) {
		requireNoWait(payer)
		require.NoError(t, p.Store.View(func(tx store.Transaction) error {
			payments, err := paymentsTable.Scan(tx, "")
			for _, payment := range payments {
				if payment.TransactionID == id {
					paymentHeight = payment.Height
				}
			}
			return err
		}))
	})

	require.NoError(t, os.Remove(p.storePath))
	p.FirstHeight = paymentHeight
	p.runToState(StatePaid)
	p.usePayer(func(payer *Payer) {
		expiry, err := unannouncedExpiryTable.Read(p.Store, latestKey)
		require.NoError(t, err)
		require.NotZero(t, expiry.ObservedHeight)
		requireNoWait(payer)
	})
}
