//go:build knownbugs && linux

package validator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// A rollback of the volume keeps the file's birth time, as a write in place does. See journal/bugs/restored-copy-signs-twice.md.
func TestKnownBugRestoredCopyResumesAfterAnUnseenVote(t *testing.T) {
	// The rollback also removes the consensus log, which has the later vote.
	deleteOtherFiles := func(node *testNode) {
		entries, err := os.ReadDir(node.config.DataDirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			if entry.Name() != "signing-state" {
				require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, entry.Name())))
			}
		}
	}
	require.False(t, resumesFromBackup(t, deleteOtherFiles),
		"BUG: a rolled-back signing state resumed signing at a height at which its key had already voted")
}

// TestSecondProcessWithOneKeyStopsBeforeItSigns is the control. See journal/bugs/undetectable-second-signer.md.
func TestKnownBugSecondProcessSignsAcrossAPartition(t *testing.T) {
	options := defaultCluster
	options.spareCount = 1
	c := createCluster(t, options)
	startNodes(c.nodes[:4]...)
	waitForHeight(3, c.nodes[:4]...)
	first, second := c.nodes[0], c.nodes[4]
	c.requireVoting(first, c.nodes[1])
	second.key = first.key
	second.config.KeyFile = first.config.KeyFile

	c.restartInPartition(c.nodes[1:])
	hasExited := func() bool { return len(first.result)+len(second.result) > 0 }
	require.Eventually(t, func() bool { return hasExited() || second.log.containsText(string(signer.DecisionFencePassed)) }, waitTimeout, pollInterval)
	if !hasExited() {
		c.requireVoting(second, c.nodes[1])
		t.Error("BUG: a second process votes with the key of a running validator, and neither exits")
	}
}

// restartInPartition moves nodes to new ports, where they reach only each other.
func (c *cluster) restartInPartition(nodes []*testNode) {
	stopNodes(nodes...)
	basePort, releasePorts, err := devnet.ReservePorts(2 * len(nodes))
	require.NoError(c.t, err)
	c.t.Cleanup(releasePorts)
	var peers []config.Peer
	for index, node := range nodes {
		node.config.ConsensusAddress = fmt.Sprintf("127.0.0.1:%d", basePort+2*index)
		node.config.PeerAddress = fmt.Sprintf("127.0.0.1:%d", basePort+2*index+1)
		peers = append(peers, config.Peer{
			PublicKey: node.key.PublicKey(), ConsensusAddress: node.config.ConsensusAddress, PeerAddress: node.config.PeerAddress,
		})
	}
	for index, node := range nodes {
		node.config.Peers = slices.Delete(slices.Clone(peers), index, index+1)
	}
	startNodes(nodes...)
}
