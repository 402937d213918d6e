package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// newTimedCluster returns one pool of a ledger with the given rate, and a function that advances the pool's clocks.
func newTimedCluster(t *testing.T, rate uint64, accountCount int) (c *cluster, pool *Pool, advanceClock func(time.Duration)) {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: rate, ChannelDepositMultiplier: 1}
	c = newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits, AccountCount: accountCount}).Kestrel, 1, 0)
	pool = c.pools[0]
	now := pool.options.Schedule.GetSlotTime(1)
	pool.options.Now = func() time.Time { return now }
	pool.limits.now = pool.options.Now
	pool.flushBundles()
	c.finalizeBlock()
	return c, pool, func(delay time.Duration) { now = now.Add(delay) }
}

func (c *cluster) signOpening(accountIndex int, feeMultiple uint64) []byte {
	return c.SignOperation(accountIndex, &protocol.OpenChannel{FeeDenom: "ukes", Fee: protocol.NewAmount(feeMultiple * ledgertest.MinimumFee)})
}

func (c *cluster) signOpenings(accountIndex, count int, feeMultiple uint64) (openings [][]byte) {
	for range count {
		openings = append(openings, c.signOpening(accountIndex, feeMultiple))
	}
	return openings
}

func TestUsedUpResourceRefusesOnlyItsOwnUsers(t *testing.T) {
	const firstOpener, openerCount = 8, 3000
	c, pool, advanceClock := newTimedCluster(t, 8000, firstOpener+openerCount)
	var openings [][]byte
	for index := range openerCount {
		openings = append(openings, c.signOpening(firstOpener+index, 1))
	}
	c.requireAccepted(pool, openings...) // A block has room for 1,000.
	require.Zero(t, estimateAfterFlush(pool))
	others := [][]byte{c.signTransfers(1, 1, 1)[0], c.signPayment("17", 5, 0)}
	require.Equal(t, []protocol.Code{"", "", protocol.CodeOverloaded}, c.submit(pool, others[0], others[1], c.signOpening(1, 1)))

	advanceClock(1500 * time.Millisecond)
	c.requireRefused(pool, "capacity", c.signOpening(2, 1))
	others = append(others, c.signOpening(2, 2))
	c.requireAccepted(pool, others[2])
	require.Equal(t, 2+1000, c.finalizeProposal(pool).Counts.Transactions)
	for index, transaction := range others {
		require.True(t, c.hasExecuted(transaction), "transaction %d", index)
	}
}

func TestBacklogOfOneResourceTakesNoRoomFromOthers(t *testing.T) {
	c, pool, advanceClock := newTimedCluster(t, 1000, 0)
	pool.limits.peerCapacity = 4000
	for peerNumber := range byte(5) { // A block has room for 2,000 transactions, and 125 openings.
		c.receiveFrom(1+peerNumber, c.signOpenings(0, 900, 1)...)
	}
	advanceClock(time.Minute) // The rates recover.
	c.requireAccepted(pool, c.signTransfers(1, 300, 1)...)
	pooledCount := pool.CountTransactions()
	c.receiveFrom(1, c.signTransfers(2, 1, 1)...)
	require.Equal(t, pooledCount+1, pool.CountTransactions(), "a peer's bundle was ignored")
	require.Zero(t, estimateAfterFlush(pool))
}

func TestOnlyOneRequestExceedsTheCapacityOfAResource(t *testing.T) {
	const requestSize = 2700 // Its weight exceeds the limit of every fee class.
	t.Run("ascending fee classes", func(t *testing.T) {
		c, pool, advanceClock := newTimedCluster(t, 20_000, 0)
		c.requireAccepted(pool, c.signOpenings(0, 4000, 1)...)
		advanceClock(1900 * time.Millisecond)
		c.requireRefused(pool, "capacity", c.signOpenings(1, requestSize, 2)...)
		c.requireAccepted(pool, c.signOpenings(2, 100, 2)...)
	})
	t.Run("concurrent requests", func(t *testing.T) {
		c, pool, _ := newTimedCluster(t, 20_000, 0)
		var requests []*submission
		for accountIndex := range 2 {
			encoded := c.signOpenings(accountIndex, requestSize, 1)
			request, err := newSubmission(testAddress, encoded)
			require.NoError(t, err)
			request.parseTransactions(c.State(), encoded)
			pool.screenTransactions(request)
			request.checkTransactions(c.State())
			requests = append(requests, request)
		}
		for _, request := range requests {
			require.Len(t, request.transactions, requestSize)
			pool.finishSubmission(request, slices.Repeat([]bool{true}, requestSize))
		}
		require.Equal(t, requestSize, pool.CountTransactions())
		_, err := requests[1].buildResults()
		require.ErrorContains(t, err, "capacity")
	})
}

func TestExcessOfAHeavySenderLeavesRoomForLightOnes(t *testing.T) {
	c, pool, advanceClock := newTimedCluster(t, 1000, 0)
	c.requireAccepted(pool, c.signOpenings(0, 3000, 8)...)
	pool.flushBundles()
	advanceClock(1500 * time.Millisecond)
	c.requireAccepted(pool, c.signOpening(1, 1))
}

func TestCommonTransactionsShareNoBundleWithScarcerOnes(t *testing.T) {
	c := newCluster(t, 1, 0)
	plain, payment, opening := c.signTransfers(1, 1, 1)[0], c.signPayment("17", 5, 0), c.signOpening(2, 1)
	c.requireAccepted(c.pools[0], opening, payment, plain)
	require.Len(t, c.pools[0].ListCandidates(), 3)
}

func TestDraftIsOvertakenByAHigherFeeForAUsedUpResource(t *testing.T) {
	c, pool, _ := newTimedCluster(t, 100, 0)
	var openings [][]byte
	for range 12 {
		openings = append(openings, c.signOpening(0, 1))
	}
	c.receiveFrom(1, slices.Concat(openings, c.signTransfers(0, 1, 1))...)
	drafted := listDigests(pool.ListCandidates())
	c.receiveFrom(2, c.signWithFee(1, 1, 8)...)
	require.False(t, pool.IsDraftOvertaken(drafted))
	c.receiveFrom(2, c.signOpening(1, 8))
	require.True(t, pool.IsDraftOvertaken(drafted))
}
