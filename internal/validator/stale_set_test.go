package validator_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestWipedQuorumOfTheGenesisSetStartsNoSecondChain(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 1
	options.spareCount = 3
	c := startCluster(t, options)
	founder := c.nodes[0]
	waitForHeight(c.updateValidators(c.nodes[:1], c.nodes)+3, c.nodes...)
	c.requireVoting(c.nodes[1], founder)
	stopNodes(c.nodes...)

	founder.wipeData()
	founder.initializeState() // Even this mistake must not suffice.
	startNodes(founder)
	founder.waitForTipEvaluations()
	require.Zero(t, founder.getMetric("proofrelay_synced"))
	require.False(t, founder.log.containsText("signer: "))

	startNodes(c.nodes[1:]...)
	waitForLog(founder, signer.DecisionFencePassed)
	c.requireVoting(founder, c.nodes[1])
}

// The simulated suspension affects the whole process, so this test does not run in parallel.
func TestSuspendedValidatorLeavesConsensusUntilItsPeersConfirmTheSet(t *testing.T) {
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	c.requireVoting(node, c.nodes[3])
	stopNodes(c.nodes[1:]...)
	bootclock.SimulateSuspension(time.Minute)
	waitForLog(node, "too few peers confirm that the validator set is still current")
	require.Zero(t, node.getMetric("proofrelay_synced"))

	startNodes(c.nodes[1:3]...)
	waitForHeight(node.getHeight()+3, c.nodes[:3]...)
}

// freezeLeaseClock makes every later restart of n a quick one, however slow the machine is.
func (n *testNode) freezeLeaseClock() {
	n.options.ReadLeaseClock = func() time.Duration { return time.Hour }
}

func TestRestartedValidatorCatchesUpWithMostListedPeersAbsent(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.spareCount = 6
	c := createCluster(t, options)
	members := c.nodes[:4]
	node := members[0]
	node.freezeLeaseClock()
	allPeers := node.config.Peers
	for _, member := range members {
		member.config.Peers = selectPeers(member.config.Peers, members...)
	}
	startNodes(members...)
	waitForHeight(3, node)
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(node.config.DataDirectory, "set-lease"))
		return err == nil
	}, waitTimeout, pollInterval)
	c.requireVoting(members[1], node)

	node.config.Peers = allPeers
	startNodes(node)
	waitForHeight(members[1].getHeight(), node)
	c.requireVoting(node, members[1])
}

func TestQuickRestartDoesNotWaitForRetiredPeers(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 7
	c := createCluster(t, options)
	members := c.nodes[:4]
	node := members[0]
	node.freezeLeaseClock()
	startNodes(c.nodes...)
	waitForHeight(3, c.nodes...)
	waitForHeight(c.updateValidators(c.nodes, members)+3, members...)
	stopNodes(c.nodes[4:]...)
	c.requireVoting(members[1], node)
	stopNodes(members[3])

	startNodes(node)
	waitForHeight(members[1].getHeight()+3, node)
}

func TestRestoredDiskStartsNoSecondChainAfterItsRetiredPeersHaveReturned(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	waitForHeight(c.updateValidators(c.nodes, c.nodes[:1])+3, c.nodes...)
	stopNodes(node)
	backup := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.config.DataDirectory)))
	startNodes(node)
	waitForHeight(c.nodes[1].getHeight()+3, c.nodes...)
	returnHeight := c.executeGovernance(c.nodes[:1], &protocol.Governance{
		NetworkID: c.networkID, Sequence: 1, Action: protocol.ActionUpdateValidators, Validators: buildValidatorSet(t, c.nodes),
		ValidUntilHeight: proposalExpiryHeight,
	})
	waitForHeight(returnHeight+3, c.nodes...)
	c.requireVoting(c.nodes[1], node)
	stopNodes(c.nodes...)

	node.wipeData()
	require.NoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(backup)))
	startNodes(node)
	node.waitForTipEvaluations()
	require.Zero(t, node.getMetric("proofrelay_synced"))
	require.False(t, node.log.containsText("signer: "))
}
