//go:build knownbugs

package validator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugRebootedValidatorWaitsForRetiredPeers(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.validatorCount = 7
	c := startCluster(t, options)
	members := c.nodes[:4]
	node := members[0]
	waitForHeight(c.updateValidators(c.nodes, members)+3, members...)
	stopNodes(c.nodes[4:]...)
	c.requireVoting(members[1], node)
	stopNodes(members[3])

	require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, "set-lease")))
	startNodes(node)
	height := members[1].getHeight() + 3
	require.Eventually(t, func() bool { return node.getHeight() >= height }, waitTimeout, pollInterval,
		"BUG: the ledger is stalled with three of its four members running")
}
