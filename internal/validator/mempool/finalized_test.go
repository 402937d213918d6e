package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

func TestProposerCannotEvictABundleByIncludingPartOfIt(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	request := c.signTransfers(0, 5, 1)
	c.requireAccepted(pool, request...)
	c.finalizeBlock(c.BuildBundle(request[0]))
	require.Equal(t, 4, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
}

func TestTransactionIsProposedWhateverHappensToOthersOfItsRequest(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	request := slices.Concat(c.signTransfers(0, 2, 1), c.signTransfers(1, 1, 1), c.signTransfers(0, 1, 1))
	c.requireAccepted(pool, request...)
	c.finalizeBlock(c.BuildBundle(request[3]))
	require.Equal(t, 3, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
}

func TestOverlappingRequestsAtTwoValidatorsExecuteInOneBlock(t *testing.T) {
	c := newCluster(t, 2, 0)
	transfers := c.signTransfers(0, 3, 1)
	c.requireAccepted(c.pools[0], transfers[:2]...)
	c.requireAccepted(c.pools[1], transfers[1:]...)
	c.pools[1].flushBundles()
	c.waitForCount(c.pools[0], 4)
	require.Equal(t, 3, c.finalizeBlock(c.pools[0].ListCandidates()...).Counts.Transactions)
}

func TestIncludedBundleIsIgnoredIfItArrivesAfterItsBlock(t *testing.T) {
	c := newCluster(t, 1, 0)
	bundle := c.BuildBundle(c.signTransfers(0, 1, 1)[0])
	c.finalizeBlock(bundle)
	c.finalizeBlock()
	deliverBundle(c.pools[0], peer.ID{1}, bundle.Body)
	require.Zero(t, c.pools[0].options.Verifier.VerifiedCount())
}
