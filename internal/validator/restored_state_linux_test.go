package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

func TestBackupOfARunningValidatorDoesNotResumeAfterAnUnseenVote(t *testing.T) {
	t.Parallel()
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system has no birth times")
	}
	require.False(t, resumesFromBackup(t, func(node *testNode) {
		node.wipeData()
		require.NoError(t, os.Mkdir(node.config.DataDirectory, 0o755))
	}))
}

// resumesFromBackup restores a signing state that lacks a vote which no peer has received.
func resumesFromBackup(t *testing.T, prepareRestore func(*testNode)) bool {
	options := defaultCluster
	options.spareCount = 1
	c := createCluster(t, options)
	node := c.nodes[0]
	c.isolateVotes(node, c.nodes[4])
	statePath := filepath.Join(node.config.DataDirectory, "signing-state")
	startNodes(node)
	node.waitForTipEvaluations()
	backup, err := os.ReadFile(statePath)
	require.NoError(t, err)
	startNodes(c.nodes[1:3]...)
	node.waitForVote(1)
	stopNodes(node)

	prepareRestore(node)
	require.NoError(t, os.WriteFile(statePath, backup, 0o600))
	startNodes(node)
	hasResumed := func() bool { return node.log.containsText(string(signer.DecisionResumed)) }
	require.Eventually(t, func() bool { return hasResumed() || node.log.containsText(string(signer.DecisionUnusable)) }, waitTimeout, pollInterval)
	return hasResumed()
}
