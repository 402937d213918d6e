package validator_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/lightclient"
)

// timeTolerance is longer than any test here, and far shorter than any skew.
const timeTolerance = 20 * time.Minute

var clockSkews = []time.Duration{3 * time.Hour, -5 * time.Hour}

// getVoteTime returns the latest header and the timestamp of the vote of node in it. Exactly the
// first three nodes must run.
func (c *cluster) getVoteTime(node *testNode) (*lightclient.Header, time.Time) {
	c.t.Helper()
	height := node.getHeight()
	waitForHeight(height, c.nodes[:3]...)
	header, err := c.ledger.GetHeader(c.t.Context(), height)
	require.NoError(c.t, err)
	votes := header.Commit.Votes
	index := slices.IndexFunc(votes, func(vote *lightclient.Vote) bool { return vote != nil && vote.Validator == node.key.Address() })
	require.NotEqual(c.t, -1, index)
	return header, votes[index].Timestamp
}

func TestFalseVoteTimesOfAMinorityChangeNoBlockTime(t *testing.T) {
	t.Parallel()
	for _, skew := range clockSkews {
		t.Run(skew.String(), func(t *testing.T) {
			c := createCluster(t, defaultCluster)
			c.nodes[0].hooks.VoteTimeSkew = skew
			startNodes(c.nodes[:3]...)
			waitForHeight(6, c.nodes[:3]...)
			header, voteTime := c.getVoteTime(c.nodes[0])
			require.WithinDuration(t, time.Now().Add(skew), voteTime, timeTolerance)
			require.WithinDuration(t, time.Now(), header.Time(), timeTolerance)
			require.WithinDuration(t, time.Now(), header.CommitTime(), timeTolerance)
			c.sendPayment()()
		})
	}
}

func TestValidatorWithAWrongClockVotesWithTheMedianTime(t *testing.T) {
	t.Parallel()
	for _, skew := range clockSkews {
		t.Run(skew.String(), func(t *testing.T) {
			c := createCluster(t, defaultCluster)
			c.nodes[0].hooks.Now = func() time.Time { return time.Now().Add(skew) }
			startNodes(c.nodes[:3]...)
			waitForHeight(3, c.nodes[:3]...)
			_, voteTime := c.getVoteTime(c.nodes[0])
			require.WithinDuration(t, time.Now(), voteTime, timeTolerance)
			require.InDelta(t, 0, c.nodes[0].getMetric("proofrelay_block_age_seconds"), timeTolerance.Seconds())
		})
	}
}

func TestLedgerContinuesAndReportsAStallAfterMostClocksWereWrong(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	running := c.nodes[:3]
	var currentSkew atomic.Int64
	for _, node := range running[1:] {
		node.hooks.Now = func() time.Time { return time.Now().Add(time.Duration(currentSkew.Load())) }
	}
	startNodes(running...)
	waitForHeight(1, running...)
	for _, skew := range []time.Duration{clockSkews[0], clockSkews[1], 0} {
		currentSkew.Store(int64(skew))
		require.Eventually(t, func() bool {
			offset := time.Duration(running[0].getMetric("proofrelay_clock_offset_seconds")) * time.Second
			return (offset - skew).Abs() < timeTolerance
		}, waitTimeout, pollInterval)
		waitForHeight(running[0].getHeight()+3, running...)
		c.sendPayment()()
	}
	header, _ := c.getVoteTime(running[0])
	require.Greater(t, time.Until(header.Time()), clockSkews[0]-timeTolerance, "block times never decrease")

	startNodes(c.nodes[3])
	waitForHeight(header.Height(), c.nodes[3])
	stopNodes(c.nodes[1:]...)
	require.Eventually(t, func() bool { return running[0].getMetric("proofrelay_block_age_seconds") > 1 }, waitTimeout, pollInterval, "block age")
}
