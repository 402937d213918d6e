package mempool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// addSequence returns signed, which is of the account at accountIndex, with the account sequence number.
func (c *cluster) addSequence(accountIndex int, signed []byte, number uint64) []byte {
	transaction, err := protocol.DecodeTransaction(signed)
	require.NoError(c.t, err)
	transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: 1}
	return transaction.Sign(ledgertest.DeriveAccountKey(accountIndex))
}

func (c *cluster) signCancel(identifier string, feeMultiple uint64) []byte {
	cancel := c.BuildCancel()
	cancel.Fee = protocol.NewAmount(feeMultiple * ledgertest.PaymentFee)
	return c.SignPayment(0, identifier, cancel)
}

// receiveFrom delivers one bundle from the peer with the given number to the first pool.
func (c *cluster) receiveFrom(peerNumber byte, transactions ...[]byte) {
	deliverBundle(c.pools[0], peer.ID{peerNumber}, protocol.EncodeBundle(transactions))
}

func TestReplacementExecutesInsteadOfItsPayment(t *testing.T) {
	// Each case pools transactions, and returns those that the next proposal must execute.
	for name, fillPool := range map[string]func(c *cluster) [][]byte{
		"cancel in the request of its payment": func(c *cluster) [][]byte {
			cancel := c.signCancel("17", 1)
			c.requireAccepted(c.pools[0], c.signPayment("17", 5, 100), cancel)
			return [][]byte{cancel}
		},
		"speed-up through a peer": func(c *cluster) [][]byte {
			speedUp := c.signPayment("17", 5, 1)
			c.requireAccepted(c.pools[0], c.signPayment("17", 5, 0))
			c.receiveFrom(1, speedUp)
			return [][]byte{speedUp}
		},
		"payment with a higher fee behind its cancel": func(c *cluster) [][]byte {
			cancel := c.signCancel("17", 1)
			c.receiveFrom(1, cancel)
			c.receiveFrom(2, c.signPayment("17", 5, 100))
			return [][]byte{cancel}
		},
		"cancel behind a speed-up": func(c *cluster) [][]byte {
			cancel := c.signCancel("17", 1)
			c.requireAccepted(c.pools[0], c.signPayment("17", 5, 0), c.signPayment("17", 5, 100))
			c.receiveFrom(1, cancel)
			return [][]byte{cancel}
		},
		"copy of the payment in an earlier round": func(c *cluster) [][]byte {
			payment, cancel := c.signPayment("17", 5, 0), c.signCancel("17", 1)
			c.deliverWithFee(c.pools[0], 3, 1)
			c.receiveFrom(1, payment)
			c.receiveFrom(2, payment, c.signTransfers(1, 1, 1)[0])
			c.receiveFrom(1, cancel)
			return [][]byte{cancel}
		},
		"cancel beside another sender's sequence": func(c *cluster) [][]byte {
			cancel, others := c.signCancel("17", 1), c.signSequencedWithFees(1, 1, 1)
			c.receiveFrom(1, c.signPayment("17", 5, 0))
			c.receiveFrom(2, others[0])
			c.receiveFrom(2, cancel, others[1])
			return append(others, cancel)
		},
		"sequenced cancel with a higher fee than its predecessor": func(c *cluster) [][]byte {
			chain, cancel := c.signSequenced(0, 2), c.addSequence(0, c.signCancel("17", 2), 1)
			c.receiveFrom(1, chain[0])
			c.receiveFrom(1, c.addSequence(0, c.signPayment("17", 5, 0), 1))
			c.requireAccepted(c.pools[0], cancel, chain[1])
			return append(chain, cancel)
		},
		"predecessor and successor in the payment's bundle": func(c *cluster) [][]byte {
			chain, cancel := c.signSequenced(0, 2), c.addSequence(0, c.signCancel("17", 1), 1)
			c.receiveFrom(1, chain[0], c.addSequence(0, c.signPayment("17", 5, 0), 1), chain[1])
			c.requireAccepted(c.pools[0], cancel)
			return append(chain, cancel)
		},
		"sequenced cancel that arrives before its predecessor": func(c *cluster) [][]byte {
			first, cancel := c.signSequenced(0)[0], c.addSequence(0, c.signCancel("17", 1), 1)
			c.receiveFrom(1, cancel)
			c.receiveFrom(2, first, c.addSequence(0, c.signPayment("17", 5, 0), 1))
			return [][]byte{first, cancel}
		},
		"sequenced cancel behind a payment of its ID without a sequence": func(c *cluster) [][]byte {
			cancel := c.addSequence(0, c.signCancel("17", 1), 0)
			c.receiveFrom(1, c.signPayment("17", 5, 0))
			c.receiveFrom(2, c.addSequence(0, c.signPayment("17", 5, 0), 0))
			c.receiveFrom(2, cancel)
			return [][]byte{cancel}
		},
		"payment whose funds another has reserved": func(c *cluster) [][]byte {
			cancel, other := c.signCancel("17", 4), c.signPayment("18", wholeBalance*2/3, 0)
			c.receiveFrom(1, other)
			c.receiveFrom(2, c.signPayment("17", wholeBalance*2/3, 3*ledgertest.PaymentFee), c.signWithFee(1, 1, 4)[0])
			c.receiveFrom(2, cancel)
			return [][]byte{cancel, other}
		},
		"payment and cancel whose funds another has reserved": func(c *cluster) [][]byte {
			cancel := c.signCancel("17", 4)
			c.receiveFrom(1, c.signTransfers(0, 1, wholeBalance)...)
			c.receiveFrom(2, c.signPayment("17", 5, 3*ledgertest.PaymentFee), c.signWithFee(1, 1, 4)[0])
			c.receiveFrom(2, cancel)
			return [][]byte{cancel}
		},
		"cancel beside one that the balance cannot pay": func(c *cluster) [][]byte {
			cancel := c.signCancel("17", 1)
			c.receiveFrom(1, c.signPayment("17", 5, 0))
			c.receiveFrom(1, cancel)
			c.receiveFrom(2, c.signCancel("17", wholeBalance))
			return [][]byte{cancel}
		},
		"bundles that cancel each other's payments": func(c *cluster) [][]byte {
			cancels := [][]byte{c.signCancel("17", 1), c.signCancel("18", 1)}
			c.receiveFrom(1, c.signPayment("17", 5, 0), cancels[1])
			c.receiveFrom(2, c.signPayment("18", 5, 0), cancels[0])
			return cancels
		},
	} {
		t.Run(name, func(t *testing.T) {
			for emptyBlockCount := range 2 {
				c := newCluster(t, 1, 0)
				expected := fillPool(c)
				for range emptyBlockCount {
					c.finalizeBlock()
				}
				c.finalizeProposal(c.pools[0])
				for index, transaction := range expected {
					require.True(t, c.hasExecuted(transaction), "transaction %d after %d empty blocks", index, emptyBlockCount)
				}
			}
		})
	}
}

func TestCancelThatABlockSkippedStillWinsInTheNext(t *testing.T) {
	c := newCluster(t, 1, 0)
	cancel := c.addSequence(0, c.signCancel("17", 1), 1)
	c.receiveFrom(1, c.signSequenced(0)[0], c.addSequence(0, c.signPayment("17", 5, 0), 1))
	c.receiveFrom(2, cancel, c.signTransfers(1, 1, 1)[0])
	require.Len(t, c.finalizeBlock(c.pools[0].ListCandidates()[1]).Skipped, 1)
	c.finalizeProposal(c.pools[0])
	require.True(t, c.hasExecuted(cancel))
}

func TestPoolRefusesASpeedUpOfACancelledPayment(t *testing.T) {
	c := newCluster(t, 1, 0)
	require.Equal(t, []protocol.Code{"", protocol.CodePaymentIDPending}, c.submit(c.pools[0], c.signCancel("17", 1), c.signPayment("17", 5, 100)))
}

func TestCheaperCancelLosesInACongestedLedger(t *testing.T) {
	c, pool := newSmallCluster(t)
	payment, equalCancel := c.signPayment("17", 5, ledgertest.PaymentFee), c.signCancel("18", 2)
	c.requireAccepted(pool, payment, c.signCancel("17", 1), c.signPayment("18", 5, ledgertest.PaymentFee), equalCancel)
	chargeLightSenders(pool, 200)
	c.finalizeProposal(pool)
	require.True(t, c.hasExecuted(payment))
	require.True(t, c.hasExecuted(equalCancel))
}

// Another validator's refusals show here only as a bucket that stays nearly empty.
func TestCheaperCancelLosesOnlyToALastingUseOfTheWholeRate(t *testing.T) {
	const rate = 1000
	for stepCount, isCancelExpected := range map[int]bool{0: true, 5: true, 15: false} {
		c, pool, advanceClock := newTimedCluster(t, rate, 0)
		cancel := c.signCancel("17", 1)
		c.requireAccepted(pool, c.signPayment("17", 5, ledgertest.PaymentFee), cancel)
		advanceClock(time.Second)
		chargeLightSenders(pool, rate*9/10)
		for range stepCount {
			advanceClock(100 * time.Millisecond)
			chargeLightSenders(pool, rate/10)
		}
		c.finalizeProposal(pool)
		require.Equal(t, isCancelExpected, c.hasExecuted(cancel), "after %d steps", stepCount)
	}
}
