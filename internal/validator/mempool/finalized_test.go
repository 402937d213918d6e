package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildCompetingBundle empties account 0 for the rest of its block, and funds it again for the next.
func (c *cluster) buildCompetingBundle() *ledger.Bundle {
	refill := &protocol.Send{Payment: c.BuildTransfer(1000).Payment}
	refill.Receiver = ledgertest.DeriveAccountKey(0).PublicKey().Address()
	return c.BuildBundle(c.SignOperation(0, c.BuildTransfer(wholeBalance)), c.SignOperation(2, refill))
}

func TestFailedTransactionIsNotProposedAfterTheRestOfItsRequest(t *testing.T) {
	for name, failureCount := range map[string]int{"included bundle": 1, "repacked bundle": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			pool := c.pools[0]
			request := append(c.signTransfers(0, failureCount, 1), c.signTransfers(1, 1, 1)...)
			c.requireAccepted(pool, request...)
			require.Equal(t, 3, c.finalizeBlock(c.buildCompetingBundle(), pool.ListCandidates()[0]).Counts.Transactions)
			require.Zero(t, len(pool.ListCandidates()), "bundles after the block")

			deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(request))
			require.Zero(t, len(pool.ListCandidates()), "bundles after a lagging peer sent it again")

			c.requireAccepted(pool, request...)
			require.Equal(t, failureCount, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
		})
	}
}

func TestProposerCannotEvictABundleByIncludingPartOfIt(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	request := c.signTransfers(0, 5, 1)
	c.requireAccepted(pool, request...)
	c.finalizeBlock(c.BuildBundle(request[0]))
	require.Equal(t, 4, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
}
