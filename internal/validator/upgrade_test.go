package validator_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestLedgerUpgradesAndThenStopsBeforeAnUnknownVersion(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.genesisVersion = protocol.Version1
	c := startCluster(t, options)
	node := c.nodes[0]
	requireBalance := c.sendPayment()
	require.EqualValues(t, 1, node.getMetric("proofrelay_protocol_version"))
	height := c.executeGovernance(c.nodes, &protocol.Governance{
		Action: protocol.ActionUpgrade, Version: protocol.Version2, UpgradeNetworkID: c.networkID,
	})
	waitForHeight(height+3, c.nodes...)
	require.EqualValues(t, 2, node.getMetric("proofrelay_protocol_version"))

	height = c.executeGovernance(c.nodes, &protocol.Governance{
		NetworkID: c.networkID, Sequence: 1, Action: protocol.ActionUpgrade, Version: protocol.Version3, UpgradeNetworkID: c.networkID,
	})
	waitForHeight(height+3, c.nodes...)
	require.EqualValues(t, 3, node.getMetric("proofrelay_protocol_version"))

	height = c.executeGovernance(c.nodes, &protocol.Governance{
		NetworkID: c.networkID, Sequence: 2, ValidUntilHeight: proposalExpiryHeight,
		Action: protocol.ActionUpgrade, Version: protocol.Version4, UpgradeNetworkID: c.networkID,
	})
	waitForHeight(height+3, c.nodes...)
	require.EqualValues(t, 4, node.getMetric("proofrelay_protocol_version"))

	// A validator with an empty disk starts at version 1, among peers at version 4.
	stopNodes(node)
	node.wipeData()
	startNodes(node)
	waitForLog(node, signer.DecisionFencePassed)
	requireBalance()
	c.requireOldBlocksVerify(height + 1)

	activationHeight := node.getHeight() + 10
	height = c.executeGovernance(c.nodes, &protocol.Governance{
		NetworkID: c.networkID, Sequence: 3, ValidUntilHeight: proposalExpiryHeight,
		Action: protocol.ActionUpgrade, Version: protocol.LatestVersion + 1, UpgradeNetworkID: c.networkID,
		Height: activationHeight,
	})
	activationHeight = max(activationHeight, height+2)
	// Those that finalize the last height first may leave the others without its commit.
	var stopped *testNode
	require.Eventually(t, func() bool {
		index := slices.IndexFunc(c.nodes, func(node *testNode) bool { return len(node.result) > 0 })
		stopped = c.nodes[max(index, 0)]
		return index >= 0
	}, waitTimeout, pollInterval)
	require.ErrorContains(t, stopped.waitForExit(), fmt.Sprintf("from height %d,", activationHeight))
	startNodes(stopped)
	require.ErrorIs(t, stopped.waitForExit(), ledger.ErrUnsupportedVersion)
	for _, other := range c.nodes {
		if other != stopped {
			other.cancel()
			if err := other.waitForExit(); err != nil {
				require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
			}
		}
	}
}

// requireOldBlocksVerify verifies each block from firstHeight on by the accumulator that the latest header proves.
func (c *cluster) requireOldBlocksVerify(firstHeight uint64) {
	entry, err := c.ledger.GetStateEntry(c.t.Context(), protocol.BuildBlockAccumulatorKey())
	require.NoError(c.t, err)
	accumulator, err := protocol.DecodeBlockAccumulator(entry.Value)
	require.NoError(c.t, err)
	require.Equal(c.t, firstHeight, accumulator.FirstHeight)
	var leaves []protocol.BlockLeaf
	var leafHashes []protocol.Hash
	for height := firstHeight; height < entry.Height; height++ {
		header, err := c.ledger.GetHeader(c.t.Context(), height)
		require.NoError(c.t, err)
		leaves = append(leaves, protocol.BlockLeaf{Height: height, BlockHash: header.Hash()})
		leafHashes = append(leafHashes, leaves[len(leaves)-1].Hash())
	}
	require.NotEmpty(c.t, leaves)
	for _, leaf := range leaves {
		path, err := accumulator.ProveBlock(leaf.Height, func(subtree protocol.Subtree) (protocol.Hash, error) {
			return protocol.ComputeMerkleRoot(leafHashes[subtree.FirstIndex:][:1<<subtree.Level]), nil
		})
		require.NoError(c.t, err)
		require.NoError(c.t, accumulator.VerifyBlock(leaf, path))
	}
}
