package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// restoreSnapshotAfter commits a proposal of candidates, and gives pool only the resulting state.
func (c *cluster) restoreSnapshotAfter(pool *Pool, candidates ...*ledger.Bundle) {
	block, _ := c.CommitProposal(&ledger.Block{Bundles: candidates}, ledger.ProposalOptions{})
	pool.options.Tip.Publish(&chain.PublishedBlock{Height: c.Height(), State: block.State})
}

func TestRestoredValidatorKeepsTheOrderOfItsOwnRequest(t *testing.T) {
	for name, validityBlocks := range map[string]uint64{"successor in the replay set": 10, "successor expired from it": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			successor := protocol.Transaction{NetworkID: c.GetSigningNetworkID(), LedgerID: c.Parameters.LedgerID, ValidUntilHeight: c.Height() + validityBlocks, Operation: c.BuildTransfer(1)}
			pool := c.pools[0]
			request := append(c.signTransfers(0, 1, 1), successor.Sign(ledgertest.DeriveAccountKey(1)))
			c.requireAccepted(pool, request...)
			c.restoreSnapshotAfter(pool, c.buildCompetingBundle(), pool.ListCandidates()[0])
			require.Empty(t, listPooled(pool))

			c.requireAccepted(pool, request[0])
			require.Equal(t, request[:1], listPooled(pool))
		})
	}
}

func TestRestoredValidatorKeepsTheOrderOfALaggingPeersRequest(t *testing.T) {
	c := newCluster(t, 2, 0)
	lagging := c.pools[0]
	restored := c.pools[1]
	request := append(c.signTransfers(0, 1, 1), c.signTransfers(1, 1, 1)...)
	c.requireAccepted(lagging, request...)
	c.restoreSnapshotAfter(restored, c.buildCompetingBundle(), c.BuildBundle(request[0], request[1]))
	lagging.flushBundles()
	c.waitForCount(restored, len(request))
	require.Empty(t, listPooled(restored))
}

func TestExecutedTransactionExcludesOnlyItsPredecessorsInTheRequest(t *testing.T) {
	c := newCluster(t, 2, 0)
	transfers := c.signTransfers(0, 6, 1)
	for _, request := range [][][]byte{transfers[:2], transfers[2:5], transfers[5:]} {
		c.requireAccepted(c.pools[0], request...)
	}
	c.pools[0].flushBundles()
	c.waitForCount(c.pools[1], len(transfers))
	c.finalizeBlock(c.BuildBundle(transfers[3]))
	for _, pool := range c.pools {
		require.Equal(t, [][]byte{transfers[0], transfers[1], transfers[4], transfers[5]}, listPooled(pool))
	}
	require.Equal(t, 4, c.finalizeBlock(c.pools[1].ListCandidates()...).Counts.Transactions)
	for _, pool := range c.pools {
		require.Empty(t, listPooled(pool))
		require.Zero(t, pool.CountTransactions())
	}
}

func TestOvertakenTransactionExcludesNoLaterRequestOfTheOpenBundle(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	transfers := c.signTransfers(0, 3, 1)
	c.requireAccepted(pool, transfers[:2]...)
	c.finalizeBlock(c.BuildBundle(transfers[1]))
	c.requireAccepted(pool, transfers[2])
	require.Equal(t, transfers[2:], listPooled(pool))
}

// receiveExpiredRequest gives c.pools[1] a request with an expired transaction between the two of ordered. That
// pool cannot tell whether the expired one was executed.
func (c *cluster) receiveExpiredRequest() (ordered [][]byte, unrelated []byte) {
	ordered = c.signTransfers(0, 2, 1)
	unrelated = c.signTransfers(1, 1, 1)[0]
	expiring := protocol.Transaction{
		NetworkID: c.GetSigningNetworkID(), LedgerID: c.Parameters.LedgerID,
		ValidUntilHeight: c.Height() + 1, Operation: c.BuildTransfer(1),
	}
	request := [][]byte{ordered[0], expiring.Sign(ledgertest.DeriveAccountKey(1)), ordered[1], unrelated}
	c.requireAccepted(c.pools[0], request...)
	c.restoreSnapshotAfter(c.pools[1])
	c.pools[0].flushBundles()
	c.waitForCount(c.pools[1], len(request))
	return ordered, unrelated
}

func TestResubmissionKeepsASendersOrderAroundAnExpiredTransaction(t *testing.T) {
	c := newCluster(t, 2, 0)
	ordered, unrelated := c.receiveExpiredRequest()
	require.Equal(t, [][]byte{unrelated}, listPooled(c.pools[1]))

	c.requireAccepted(c.pools[1], ordered[0], ordered[1], unrelated)
	require.Equal(t, [][]byte{ordered[0], ordered[1], unrelated}, listPooled(c.pools[1]))
}

func TestSuccessorIsProposedOnceItsOvertakenPredecessorIsExecuted(t *testing.T) {
	c := newCluster(t, 2, 0)
	ordered, unrelated := c.receiveExpiredRequest()
	c.restoreSnapshotAfter(c.pools[1], c.BuildBundle(ordered[0]))
	require.Equal(t, [][]byte{ordered[1], unrelated}, listPooled(c.pools[1]))
}
