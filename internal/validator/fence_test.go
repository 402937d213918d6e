package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// Three validators are wiped, and the fourth fails after one of them has downloaded its blocks. No running peer has a
// record or a vote of that one's key.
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

	startNodes(running...)
	require.Eventually(t, func() bool {
		return node.log.containsText(string(signer.DecisionUnusable)) || node.log.containsText(string(signer.DecisionResumed))
	}, waitTimeout, pollInterval)
	require.False(t, node.log.containsText(string(signer.DecisionResumed)), "resumed from an empty signing state")
}
