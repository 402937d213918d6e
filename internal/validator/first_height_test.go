package validator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// isolateVotes keeps the votes of node from all peers, while its peer mesh works. It redirects both
// directions to a node that the test never starts.
func (c *cluster) isolateVotes(node, absent *testNode) (restore func()) {
	address := node.config.ConsensusAddress
	peers := slices.Clone(node.config.Peers)
	node.config.ConsensusAddress = absent.config.MetricsAddress
	for index := range node.config.Peers {
		node.config.Peers[index].ConsensusAddress = absent.config.ConsensusAddress
	}
	return func() {
		node.config.ConsensusAddress = address
		node.config.Peers = peers
	}
}

// startWithUnseenFirstVote starts three of four validators, and returns once the first has cast a vote at height 1 that
// no peer receives.
func startWithUnseenFirstVote(t *testing.T) (c *cluster, restoreVotes func()) {
	options := defaultCluster
	options.spareCount = 1
	c = createCluster(t, options)
	restoreVotes = c.isolateVotes(c.nodes[0], c.nodes[4])
	startNodes(c.nodes[:3]...)
	c.nodes[0].waitForVote(1)
	return c, restoreVotes
}

// waitForVote waits until the signing state of n holds a vote at height.
func (n *testNode) waitForVote(height uint64) {
	n.t.Helper()
	copyPath := filepath.Join(n.t.TempDir(), "signing-state")
	require.EventuallyWithT(n.t, func(t *assert.CollectT) {
		contents, err := os.ReadFile(filepath.Join(n.config.DataDirectory, "signing-state"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(copyPath, contents, 0o600))
		state, err := signer.Open(copyPath, nil, func(error) {})
		require.NoError(t, err)
		defer state.Close()
		require.EqualValues(t, height, state.LatestVote().GetHeight())
	}, waitTimeout, pollInterval)
}

// requireRefusalAfterWipe restarts n with an empty disk on which the operator has repeated `validator init`, and checks the signer's decision.
func (n *testNode) requireRefusalAfterWipe() {
	n.t.Helper()
	stopNodes(n)
	n.wipeData()
	n.initializeState()
	startNodes(n)
	require.Eventually(n.t, func() bool {
		return n.log.containsText(string(signer.DecisionUnusable)) || n.log.containsText(string(signer.DecisionResumed))
	}, waitTimeout, pollInterval)
	stopNodes(n)
	require.False(n.t, n.log.containsText(string(signer.DecisionResumed)), "resumed from an empty signing state")
}

// setGenesisPower changes the power of node in a genesis set of the first four nodes.
func (c *cluster) setGenesisPower(node *testNode, power uint64) {
	validators := buildValidatorSet(c.t, c.nodes[:4])
	for index := range validators {
		if validators[index].PublicKey == node.key.PublicKey() {
			validators[index].Power = power
		}
	}
	c.connectClient(node.config.GenesisFile, validators)
}

func TestLedgerStartsWithAValidatorAbsent(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	// A data directory that never met a quorum may be discarded.
	startNodes(c.nodes[:2]...)
	require.Eventually(t, func() bool { return c.nodes[0].getMetric("proofrelay_peers_connected") == 1 }, waitTimeout, pollInterval)
	c.nodes[0].waitForTipEvaluations()
	require.False(t, c.nodes[0].isReady(), "two of four validators are not a quorum")
	stopNodes(c.nodes[0])
	c.nodes[0].wipeData()
	c.nodes[0].initializeState()
	startNodes(c.nodes[0], c.nodes[2])
	waitForHeight(3, c.nodes[:3]...)
}

// One validator has a quorum of the power, and the others receive none of its votes.
func TestSmallValidatorsDownloadTheFirstBlocksFromOnePeer(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.spareCount = 1
	c := createCluster(t, options)
	large := c.nodes[0]
	small := c.nodes[1:4]
	c.setGenesisPower(large, 1000)
	c.isolateVotes(large, c.nodes[4])
	smallAreSynced := make(chan struct{})
	large.hooks.OnEngineStart = func(func() *ledger.State, func(*ledger.Bundle), *peer.Mesh) {
		select {
		case <-smallAreSynced:
		case <-t.Context().Done():
		}
	}
	startNodes(c.nodes[:4]...)
	for _, node := range small {
		require.Eventually(t, func() bool { return node.getMetric("proofrelay_synced") == 1 }, waitTimeout, pollInterval)
	}
	close(smallAreSynced)
	for _, node := range small {
		require.Eventually(t, func() bool { return node.getHeight() >= 3 }, waitTimeout, pollInterval)
	}
}

// Of the two witnesses of the first signing state, one is down and one has lost its record.
func TestWipedValidatorIsNotNewAlthoughNoPeerContradictsIt(t *testing.T) {
	t.Parallel()
	c, restoreVotes := startWithUnseenFirstVote(t)
	node := c.nodes[0]
	stopNodes(c.nodes[:3]...)
	restoreVotes()
	node.wipeData()
	require.NoError(t, os.Remove(filepath.Join(c.nodes[2].config.DataDirectory, "peer-signing-states")))

	startNodes(node, c.nodes[2], c.nodes[3])
	require.Eventually(t, func() bool { return node.getMetric("proofrelay_peers_connected") == 2 }, waitTimeout, pollInterval)
	node.waitForTipEvaluations()
	require.False(t, node.log.containsText("signer: "))
	require.Zero(t, c.nodes[3].getMetric("proofrelay_synced"), "the wiped validator has confirmed height 0 to a peer")

	startNodes(c.nodes[1])
	waitForLog(node, signer.DecisionFencePassed)
}

func TestNewNetworkWithoutSigningStatesNamesTheStep(t *testing.T) {
	t.Parallel()
	c := createCluster(t, clusterOptions{validatorCount: 1, blockInterval: 300 * time.Millisecond})
	node := c.nodes[0]
	node.wipeData()
	startNodes(node)
	waitForLog(node, "proofrelay validator init --config "+node.config.Path)
	node.waitForTipEvaluations()
	require.Zero(t, node.getHeight())
	require.ErrorContains(t, signer.Initialize(node.config.DataDirectory), "stop the validator first")

	stopNodes(node)
	node.initializeState()
	startNodes(node)
	waitForHeight(1, node)
}

// The holder of a retired key with a quorum of the genesis power starts a second chain. It reaches one validator that
// has never had a block and one that has lost its disk. The only peer with the real chain is down.
func TestRetiredGenesisKeyDoesNotForkAWipedValidator(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	retired := c.nodes[0]
	honest := c.nodes[1:3]
	c.setGenesisPower(retired, 1000)
	retired.config.Peers = nil
	honest[1].wipeData()
	startFork := make(chan struct{})
	retired.hooks.OnEngineStart = func(func() *ledger.State, func(*ledger.Bundle), *peer.Mesh) {
		select {
		case <-startFork:
		case <-t.Context().Done():
		}
	}
	requireEmptyChains := func() {
		for _, node := range honest {
			require.Eventually(t, func() bool { return node.getMetric("proofrelay_peers_connected") == 2 }, waitTimeout, pollInterval)
			node.waitForTipEvaluations()
			require.Zero(t, node.getMetric("proofrelay_synced"))
			require.Zero(t, node.getHeight())
		}
	}
	startNodes(c.nodes[:3]...)
	requireEmptyChains()
	close(startFork)
	waitForHeight(3, retired)
	requireEmptyChains()
}

// The small validators have initialized their signing states, but first start after the large one has made blocks.
func TestSmallValidatorsThatMissedTheGenesisCatchUp(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	large := c.nodes[0]
	c.setGenesisPower(large, 1000)
	large.config.Peers = nil
	startNodes(large)
	waitForHeight(3, large)
	startNodes(c.nodes[1:]...)
	waitForHeight(3, c.nodes...)
}

func TestValidatorWipedAtHeightOneDoesNotSignAgain(t *testing.T) {
	t.Parallel()
	c, restoreVotes := startWithUnseenFirstVote(t)
	node := c.nodes[0]
	// The peers' records must survive a restart.
	stopNodes(c.nodes[:3]...)
	startNodes(c.nodes[1:3]...)
	node.requireRefusalAfterWipe()

	restoreVotes()
	startNodes(node, c.nodes[3])
	waitForLog(node, signer.DecisionFencePassed)
	c.requireVoting(node, c.nodes[1])
}

func TestNewValidatorWipedAtItsFirstHeightDoesNotSignAgain(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 2
	options.spareCount = 2
	c := createCluster(t, options)
	members := c.nodes[:2]
	node := c.nodes[2]
	for _, member := range members {
		member.config.Peers = selectPeers(member.config.Peers, c.nodes[:3]...)
	}
	startNodes(members...)
	waitForHeight(1, members...)
	firstHeight := c.updateValidators(members, c.nodes[:3]) + 2
	waitForHeight(firstHeight-1, members...)

	// The ledger needs all three, so the new validator signs at its first start.
	c.isolateVotes(node, c.nodes[3])
	startNodes(node)
	node.waitForVote(firstHeight)
	node.requireRefusalAfterWipe()
}

func TestLateFirstStartEndsAStall(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	startNodes(c.nodes[:3]...)
	waitForHeight(3, c.nodes[:3]...)
	stopNodes(c.nodes[2])
	// The wiped validator must keep waiting, although its signing state is as empty as that of the late one.
	c.nodes[2].wipeData()
	startNodes(c.nodes[2:]...)
	waitForLog(c.nodes[3], signer.DecisionResumed)
	waitForLog(c.nodes[2], signer.DecisionFencePassed)
	c.requireVoting(c.nodes[3], c.nodes[0])
}

// The two peers in the wiped validator's quorum have lost their records of its first signing state, but not its votes.
func TestWipedValidatorIsNotNewAfterItsPeersLostTheirRecords(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	c.requireVoting(c.nodes[0], c.nodes[3])
	stopNodes(c.nodes...)
	for _, node := range c.nodes[1:3] {
		require.NoError(t, os.Remove(filepath.Join(node.config.DataDirectory, "peer-signing-states")))
	}
	startNodes(c.nodes[1:3]...)
	c.nodes[0].requireRefusalAfterWipe()
}
