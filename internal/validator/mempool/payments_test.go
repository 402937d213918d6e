package mempool

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// signPayment returns a transfer of account 0 with a payment ID, whose fee exceeds the minimum by extraFee.
func (c *cluster) signPayment(identifier string, amount, extraFee uint64) []byte {
	transfer := c.BuildPayment(amount)
	transfer.Fee = protocol.NewAmount(ledgertest.PaymentFee + extraFee)
	return c.SignPayment(0, identifier, transfer)
}

func getSenderFailures(pool *Pool) int {
	pool.lockAtTip()
	defer pool.mutex.Unlock()
	return pool.limits.senderFailures.GetWeight(ledgertest.DeriveAccountKey(0).Address())
}

func TestPoolAdmitsOneReplacementOfAPaymentPerBlock(t *testing.T) {
	const pending = protocol.CodePaymentIDPending
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	first := c.signPayment("17", 5, 0)
	require.Equal(t, []protocol.Code{"", "", pending, ""},
		c.submit(pool, first, first, c.signPayment("17", 5, 0), c.SignPayment(1, "17", c.BuildPayment(5))))
	require.Equal(t, []protocol.Code{pending}, c.submit(pool, corruptSignature(c.signPayment("17", 6, 0))), "a loser must cost no verification")
	require.Equal(t, []protocol.Code{"", pending, pending},
		c.submit(pool, c.signPayment("17", 5, 1), c.signPayment("17", 5, 2), c.SignPayment(0, "17", c.BuildCancel())))

	c.finalizeBlock()
	cancel := c.SignPayment(0, "17", c.BuildCancel())
	require.Equal(t, []protocol.Code{pending, ""}, c.submit(pool, c.signPayment("17", 5, 1), cancel))

	require.Len(t, c.finalizeProposal(pool).PaymentRecords, 2)
	require.Equal(t, []protocol.Code{"", protocol.CodePaymentIDUsed}, c.submit(pool, cancel, first))
	require.Zero(t, getSenderFailures(pool))
}

func TestReplacementReservesOnlyItsAdditionalCost(t *testing.T) {
	const amount = ledgertest.InitialBalance - ledgertest.PaymentFee - 1
	c := newCluster(t, 1, 0)
	require.Equal(t, []protocol.Code{"", protocol.CodeInsufficientFunds, ""},
		c.submit(c.pools[0], c.signPayment("17", amount, 0), c.signPayment("17", amount, 2), c.signPayment("17", amount, 1)))

	// A cheap replacement frees nothing, because the payment may still execute.
	c = newCluster(t, 1, 0)
	require.Equal(t, []protocol.Code{"", "", protocol.CodeInsufficientFunds},
		c.submit(c.pools[0], c.signPayment("17", amount, 0), c.SignPayment(0, "17", c.BuildCancel()), c.signPayment("18", 1, 0)))
}

func TestReplacementSharesTheAccountSequenceOfItsPayment(t *testing.T) {
	c := newCluster(t, 1, 0)
	signSequenced := func(identifier string, number, extraFee uint64) []byte {
		transaction, err := protocol.DecodeTransaction(c.signPayment(identifier, 5, extraFee))
		require.NoError(t, err)
		transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: 1}
		return transaction.Sign(ledgertest.DeriveAccountKey(0))
	}
	require.Equal(t, []protocol.Code{"", "", protocol.CodePaymentIDPending, "", ""}, c.submit(c.pools[0],
		signSequenced("a", 0, 0), signSequenced("b", 1, 0), signSequenced("a", 2, 1), signSequenced("a", 0, 1), signSequenced("c", 2, 0)))
	require.Len(t, c.finalizeBlock(c.pools[0].ListCandidates()...).PaymentRecords, 3)
}

func TestOnlyFurtherLosersOfAPaymentAreCharged(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	c.requireAccepted(pool, c.signPayment("17", 5, 0))
	loser := c.signPayment("17", 5, 0)
	for _, origin := range []peer.ID{{1}, {2}} {
		deliverBundle(pool, origin, protocol.EncodeBundle(append(c.signTransfers(1, 1, 1), loser)))
	}
	require.Zero(t, getSenderFailures(pool))
	deliverBundle(pool, peer.ID{3}, protocol.EncodeBundle([][]byte{c.signPayment("17", 5, 0)}))
	require.Equal(t, 1, getSenderFailures(pool))
}

func TestRaceOverEveryPaymentDelaysNoOtherSender(t *testing.T) {
	const requestCount, paymentsPerRequest = 8, 1000
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	for request := range requestCount {
		for _, origin := range []peer.ID{{1}, {2}} {
			bundled := c.signTransfers(1, 1, 1)
			for index := range paymentsPerRequest {
				bundled = append(bundled, c.signPayment(strconv.Itoa(request*paymentsPerRequest+index), 1, 0))
			}
			deliverBundle(pool, origin, protocol.EncodeBundle(bundled))
		}
	}
	block := c.finalizeBlock(pool.ListCandidates()...)
	require.Len(t, block.PaymentRecords, requestCount*paymentsPerRequest)
	require.Equal(t, requestCount*(paymentsPerRequest+2), block.Counts.Transactions)
	require.Zero(t, getSenderFailures(pool))
	require.Empty(t, pool.ListCandidates())
}

func TestLosersOfARaceUseNoCapacity(t *testing.T) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 500
	c := newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel, 1, 0)
	pool := c.pools[0]
	pool.options.Now = func() time.Time { return pool.options.Schedule.GetSlotTime(1) }
	// Only the clock of the rate limits advances, so that the capacity is the only limit.
	now := time.Now()
	pool.limits.now = func() time.Time { return now }
	c.finalizeBlock()
	signPayments := func(firstIndex int) (bundled [][]byte) {
		for index := range 200 {
			bundled = append(bundled, c.signPayment(strconv.Itoa(firstIndex+index), 1, 0))
		}
		return bundled
	}
	// A block holds 1,000 transactions. The 200 losers beside the 300 payments would leave no room for the second request.
	first := signPayments(0)
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(first))
	deliverBundle(pool, peer.ID{2}, protocol.EncodeBundle(signPayments(100)))
	deliverBundle(pool, peer.ID{3}, protocol.EncodeBundle(first[:100]))
	for _, count := range []int{440, 260} {
		now = now.Add(time.Minute)
		c.requireAccepted(pool, c.signTransfers(1, count, 1)...)
		pool.flushBundles()
		c.finalizeBlock() // The next iteration uses rebuilt reservations.
	}
	now = now.Add(time.Minute)
	c.requireRefused(pool, "capacity", c.signTransfers(1, 300, 1)...)

	require.Equal(t, 1000, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
	require.Empty(t, pool.ListCandidates())
	require.Zero(t, pool.usage)
}

// A validator of the previous release cannot decode such a bundle, and bans the peer from which it has fetched one.
func TestPoolDoesNotRelayABundleOfALaterVersion(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{Version: protocol.Version3})
	c := newClusterOf(t, pair.Kestrel, 1, 0)
	pool := c.pools[0]
	body := protocol.EncodeBundle(append(c.signTransfers(1, 3, 1), c.signPayment("17", 5, 0)))
	digest := protocol.NewBodyReference(body).Digest
	deliverBundle(pool, peer.ID{1}, body)
	require.Nil(t, pool.findBody(digest))

	// The peer may be honest and a block ahead, so it is not banned, and the same bundle is accepted after the upgrade.
	pair.Upgrade()
	c.publishState()
	deliverBundle(pool, peer.ID{1}, body)
	require.Equal(t, body, pool.findBody(digest))
}
