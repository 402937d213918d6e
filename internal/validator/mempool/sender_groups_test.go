package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// deliverRequest delivers a bundle with one request, of the transactions at indexes, and returns those.
func (c *cluster) deliverRequest(sender peer.ID, transactions [][]byte, indexes ...int) (delivered [][]byte) {
	var signed []protocol.SignedTransaction
	for _, index := range indexes {
		signed = append(signed, transactions[index])
		delivered = append(delivered, transactions[index])
	}
	sent := new(entry)
	sent.setBundle(c.State().Limits(), c.BuildBundle(signed...))
	sent.recordRequest(0)
	deliverMessage(c.pools[0], sender, sent.encodeMessage())
	return delivered
}

func TestOnlyTheFirstSubsetOfAHedgedRequestIsProposed(t *testing.T) {
	for name, test := range map[string]struct {
		first, second  []int
		nextBlockCount int
	}{
		"first lacks the middle":  {first: []int{0, 2}, second: []int{0, 1, 2}},
		"second lacks the middle": {first: []int{0, 1, 2}, second: []int{0, 2}},
		"second is only the last": {first: []int{0, 1, 2}, second: []int{2}},
		"first lacks the last":    {first: []int{0, 1}, second: []int{0, 1, 2}, nextBlockCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			transfers := c.signTransfers(0, 3, 1)
			expected := c.deliverRequest(peer.ID{1}, transfers, test.first...)
			c.deliverRequest(peer.ID{2}, transfers, test.second...)
			require.Equal(t, expected, listPooled(c.pools[0]))
			c.finalizeBlock(c.pools[0].ListCandidates()...)
			require.Len(t, listPooled(c.pools[0]), test.nextBlockCount)
		})
	}
}

func TestConflictingGroupExcludesNoOtherSender(t *testing.T) {
	for name, failedWeight := range map[string]int{"whole bundle": 0, "trimmed bundle": maxPooledFailedWeight} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 0)
			transfers := append(c.signTransfers(0, 4, 1), c.signTransfers(1, 1, 1)...)
			expected := c.deliverRequest(peer.ID{1}, transfers, 0, 2, 3)
			c.pools[0].getOrigin(peer.ID{2}).failedWeight = failedWeight
			c.deliverRequest(peer.ID{2}, transfers, 4, 0, 1, 2, 3)
			require.Equal(t, append(expected, transfers[4]), listPooled(c.pools[0]))
		})
	}
}

func TestIdenticalGroupIsNotRepacked(t *testing.T) {
	c := newCluster(t, 1, 0)
	transfers := append(c.signTransfers(0, 2, 1), c.signTransfers(1, 1, 1)...)
	first := c.deliverRequest(peer.ID{1}, transfers, 0, 1)
	second := c.deliverRequest(peer.ID{2}, transfers, 0, 1, 2)
	require.Equal(t, append(first, second...), listPooled(c.pools[0]))
}

func TestKeepSenderOrderRefusesTheRestOfAGroup(t *testing.T) {
	c := newCluster(t, 1, 0)
	pool := c.pools[0]
	transfers := append(c.signTransfers(1, 1, 1), c.signTransfers(0, 3, 1)...)
	submitOrdered := func() (codes []protocol.Code) {
		results, err := pool.SubmitWithConditions(testAddress, transfers, Conditions{KeepSenderOrder: true})
		require.NoError(t, err)
		for _, result := range results {
			codes = append(codes, protocol.GetRejectionCode(result.Rejection))
		}
		return codes
	}
	c.deliverRequest(peer.ID{1}, transfers, 2)
	require.Equal(t, []protocol.Code{"", protocol.CodeOverloaded, "", protocol.CodeOverloaded}, submitOrdered())
	c.finalizeBlock(pool.ListCandidates()...)
	require.Equal(t, []protocol.Code{"", protocol.CodeOverloaded, "", ""}, submitOrdered())
	require.Equal(t, transfers[3:], listPooled(pool))
}
