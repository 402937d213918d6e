package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// The key has voted, but neither in its peers' latest commits nor at the undecided height.
func TestRestoredCopyFromBeforeTheFirstVoteDoesNotResume(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	node := c.nodes[0]
	statePath := filepath.Join(node.config.DataDirectory, "signing-state")
	startNodes(node)
	node.waitForTipEvaluations()
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)
	startNodes(c.nodes[1:3]...)
	waitForHeight(3, c.nodes[:3]...)
	startNodes(c.nodes[3])
	waitForHeight(3, c.nodes[3])
	c.requireVoting(c.nodes[3], node)
	stopNodes(c.nodes...)

	// As after a snapshot, the validator reaches the tip without executing a block that has its vote.
	node.wipeData()
	require.NoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(c.nodes[3].config.DataDirectory)))
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))
	startNodes(c.nodes[:3]...)
	require.Eventually(t, func() bool {
		return node.log.containsText(string(signer.DecisionUnusable)) || node.log.containsText(string(signer.DecisionResumed))
	}, waitTimeout, pollInterval)
	require.False(t, node.log.containsText(string(signer.DecisionResumed)), "resumed from a stale signing state")
}

// Three validators are wiped, and the fourth fails after one of them has downloaded its blocks. Their operators repeat
// `validator init`. No running peer has a record or a vote of that one's key.
func TestValidatorIsNotNewIfItsOwnBlocksHaveItsVote(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	running := c.nodes[:3]
	startNodes(running...)
	waitForHeight(3, running...)
	stopNodes(running...)
	node := running[0]
	require.NoError(t, os.Remove(filepath.Join(node.config.DataDirectory, "signing-state")))
	running[1].wipeData()
	running[2].wipeData()
	for _, wiped := range running {
		wiped.initializeState()
	}

	startNodes(running...)
	require.Eventually(t, func() bool {
		return node.log.containsText(string(signer.DecisionUnusable)) || node.log.containsText(string(signer.DecisionResumed))
	}, waitTimeout, pollInterval)
	require.False(t, node.log.containsText(string(signer.DecisionResumed)), "resumed from an empty signing state")
}
