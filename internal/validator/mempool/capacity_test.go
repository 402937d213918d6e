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

func TestExcessOfAHeavySenderLeavesRoomForLightOnes(t *testing.T) {
	c, pool, advanceClock := newTimedCluster(t, 1000, 0)
	var openings [][]byte
	for range 3000 {
		openings = append(openings, c.signOpening(0, 8))
	}
	c.requireAccepted(pool, openings...)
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
