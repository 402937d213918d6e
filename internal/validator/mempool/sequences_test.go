package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// signSequenced returns a transfer of account 0 for each account sequence of numbers.
func (c *cluster) signSequenced(numbers ...uint64) (transactions [][]byte) {
	for _, number := range numbers {
		transaction, err := protocol.DecodeTransaction(c.SignOperation(0, c.BuildTransfer(1)))
		require.NoError(c.t, err)
		transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: 1}
		transactions = append(transactions, transaction.Sign(ledgertest.DeriveAccountKey(0)))
	}
	return transactions
}

func TestConsecutiveSequencesExecuteInOneBlockAndAGapIsRefused(t *testing.T) {
	const wrong = protocol.CodeWrongSequence
	c := newCluster(t, 2, 0)
	request := c.signSequenced(0, 1, 1, 2, 4)
	for range 2 {
		require.Equal(t, []protocol.Code{"", "", wrong, "", wrong}, c.submit(c.pools[0], request...))
	}
	c.pools[0].flushBundles()
	c.waitForCount(c.pools[1], 3)
	require.Equal(t, 3, c.finalizeBlock(c.pools[1].ListCandidates()...).Counts.Transactions)
}

func TestSequencesKeepTheirOrderAcrossOriginsAndBlocks(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signTransfers(1, 1, 1)))
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signSequenced(0)))
	c.requireAccepted(pool, c.signSequenced(1)...)
	pool.flushBundles()
	c.finalizeBlock()
	require.Equal(t, 3, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
}

func TestSequenceInTheOpenBundlePrecedesItsSuccessorFromAPeer(t *testing.T) {
	for emptyBlockCount := range 2 {
		c := newCluster(t, 1, 0)
		pool := c.pools[0]
		c.requireAccepted(pool, c.signSequenced(0)...)
		deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(c.signSequenced(1)))
		c.requireAccepted(pool, c.signSequenced(2)...)
		for range emptyBlockCount {
			c.finalizeBlock()
		}
		require.Equal(t, 3, c.finalizeBlock(pool.ListCandidates()...).Counts.Transactions)
	}
}
