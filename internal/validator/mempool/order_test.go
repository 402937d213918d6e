package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// newSmallCluster returns one pool of a ledger whose block holds 200 transactions. Its rate limits do not refill.
func newSmallCluster(t *testing.T) (*cluster, *Pool) {
	limits := protocol.NewDefaultLimits()
	limits.MaxTransactionsPerSecond = 100
	c := newClusterOf(t, ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel, 1, 0)
	return c, stopClock(c.pools[0])
}

// signWithFee returns count transfers of one account that pay feeMultiple times the minimum.
func (c *cluster) signWithFee(accountIndex, count int, feeMultiple uint64) (transactions [][]byte) {
	for range count {
		transfer := c.BuildTransfer(1)
		transfer.Fee = protocol.NewAmount(feeMultiple * ledgertest.MinimumFee)
		transactions = append(transactions, c.SignOperation(accountIndex, transfer))
	}
	return transactions
}

// signSequencedWithFees returns one transfer for each of feeMultiples, with account sequences from 0.
func (c *cluster) signSequencedWithFees(accountIndex int, feeMultiples ...uint64) (sequenced [][]byte) {
	for number, feeMultiple := range feeMultiples {
		transaction, err := protocol.DecodeTransaction(c.signWithFee(accountIndex, 1, feeMultiple)[0])
		require.NoError(c.t, err)
		transaction.Sequence = &protocol.AccountSequence{Number: uint64(number), ValidFromHeight: 1}
		sequenced = append(sequenced, transaction.Sign(ledgertest.DeriveAccountKey(accountIndex)))
	}
	return sequenced
}

// deliverWithFee pools bundleCount bundles of ten transfers from one peer.
func (c *cluster) deliverWithFee(pool *Pool, bundleCount int, feeMultiple uint64) {
	for range bundleCount {
		deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signWithFee(1, 10, feeMultiple)))
	}
}

func (c *cluster) countByFeeClass(bundles []*ledger.Bundle) map[protocol.FeeClass]int {
	counts := make(map[protocol.FeeClass]int)
	for _, bundle := range bundles {
		for index := range bundle.Transactions {
			counts[c.State().GetFeeClass(&bundle.Transactions[index])]++
		}
	}
	return counts
}

func estimateAfterFlush(pool *Pool) protocol.FeeClass {
	pool.flushBundles()
	return pool.EstimateFeeClass()
}

func listDigests(bundles []*ledger.Bundle) map[protocol.Hash]bool {
	digests := make(map[protocol.Hash]bool)
	for _, bundle := range bundles {
		digests[bundle.Reference.Digest] = true
	}
	return digests
}

func TestFullBlockTakesHigherFeesFirstAndSharesAQuarter(t *testing.T) {
	c, pool := newSmallCluster(t)
	require.Zero(t, estimateAfterFlush(pool))
	c.deliverWithFee(pool, 30, 1)
	require.EqualValues(t, 1, estimateAfterFlush(pool))
	c.deliverWithFee(pool, 30, 2)
	c.deliverWithFee(pool, 4, 10)
	pool.limits.now = func() time.Time { return time.Now().Add(time.Minute) } // Only the backlog remains.
	require.EqualValues(t, 2, estimateAfterFlush(pool))
	block := c.finalizeBlock(pool.ListCandidates()...)
	require.Equal(t, map[protocol.FeeClass]int{3: 40, 1: 110, 0: 50}, c.countByFeeClass(block.Block.Bundles))
}

func TestHighFeeCarriesNoLowFeeOfItsBundle(t *testing.T) {
	c, pool := newSmallCluster(t)
	first := c.signWithFee(1, 1, 1)
	mixed := append(c.signWithFee(1, 1, 100), c.signWithFee(1, 1, 1)...)
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(first))
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(mixed))
	require.Equal(t, slices.Concat(first, mixed), listPooled(pool))
}

func TestRequestIsBundledByFeeClass(t *testing.T) {
	c, pool := newSmallCluster(t)
	low, high := c.signWithFee(0, 2, 1), c.signWithFee(1, 2, 10)
	c.requireAccepted(pool, low[0], high[0], low[1], high[1])
	require.Equal(t, slices.Concat(high, low), listPooled(pool))
	require.Len(t, pool.ListCandidates(), 2)
}

func TestAccountSequencesStayInOrderAndLowerNoOtherSendersRank(t *testing.T) {
	c, pool := newSmallCluster(t)
	sequenced := c.signSequencedWithFees(0, 4, 1, 10)
	urgent := c.signWithFee(1, 1, 10)
	c.requireAccepted(pool, slices.Concat(sequenced, urgent)...)
	require.Equal(t, slices.Concat(urgent, sequenced), listPooled(pool))
}

func TestOverloadedPoolAdmitsAHigherFee(t *testing.T) {
	c, pool := newSmallCluster(t)
	chargeLightSenders(pool, 200)
	c.requireRefused(pool, "rate", c.signWithFee(0, 1, 1)...)
	require.Equal(t, []protocol.Code{protocol.CodeOverloaded, "", ""}, c.submit(pool, c.signWithFee(0, 1, 1)[0], c.signWithFee(0, 1, 10)[0], c.signWithFee(1, 1, 2)[0]))
	c.requireRefused(pool, "rate", c.signSequencedWithFees(2, 1, 10)...)
}

func TestHeavySenderOfTheLowestFeeCanStillPayMore(t *testing.T) {
	c, pool := newSmallCluster(t)
	c.requireAccepted(pool, c.signWithFee(0, 1000, 1)...)
	pool.flushBundles()
	require.Equal(t, []protocol.Code{protocol.CodeOverloaded, ""}, c.submit(pool, c.signWithFee(0, 1, 1)[0], c.signWithFee(0, 1, 10)[0]))
}

func TestFullPoolAdmitsAHigherFee(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := stopClock(c.pools[0])
	c.finalizeBlock()
	addPooledWeight(pool, int(pool.getRateLimit()*(pool.options.Schedule.BlockInterval+consensusAllowance).Seconds()))
	pool.options.Now = func() time.Time { return pool.options.Schedule.GetSlotTime(9) }
	c.requireRefused(pool, "capacity", c.signWithFee(0, 1, 1)...)
	c.requireAccepted(pool, c.signWithFee(0, 1, 2)...)
}

func TestDraftIsOvertakenByAHigherFeeThatDoesNotFit(t *testing.T) {
	c, pool := newSmallCluster(t)
	c.deliverWithFee(pool, 30, 1)
	drafted := listDigests(pool.ListCandidates()[:15])
	c.deliverWithFee(pool, 3, 10)
	require.False(t, pool.IsDraftOvertaken(drafted))
	c.deliverWithFee(pool, 3, 10)
	require.True(t, pool.IsDraftOvertaken(drafted))
}
