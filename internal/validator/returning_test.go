package validator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// pruningCluster writes a checkpoint every few blocks, and keeps about twenty blocks.
var pruningCluster = clusterOptions{validatorCount: 4, blockInterval: 300 * time.Millisecond, retention: 6 * time.Second}

// prunedBlockCount is a number of blocks after which every node of pruningCluster has pruned a height.
const prunedBlockCount = 45

// proposalExpiryHeight is above any height that a test reaches.
const proposalExpiryHeight = 10_000

// updateValidators returns the height of the block that executed the change to members.
func (c *cluster) updateValidators(approvers, members []*testNode) uint64 {
	return c.executeGovernance(approvers, &protocol.Governance{
		NetworkID: c.networkID, Action: protocol.ActionUpdateValidators, Validators: buildValidatorSet(c.t, members),
		ValidUntilHeight: proposalExpiryHeight,
	})
}

func (c *cluster) executeGovernance(approvers []*testNode, update *protocol.Governance) uint64 {
	for _, node := range approvers {
		update.Approvals = append(update.Approvals, update.SignApproval(ledgerID, node.key))
	}
	slices.SortFunc(update.Approvals, func(a, b protocol.Approval) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	return c.executeOperation(update)
}

func TestRestartedValidatorWaitsForTheFence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	stopNodes(c.nodes[0])
	requireBalance := c.sendPayment()
	startNodes(c.nodes[0])
	waitForLog(c.nodes[0], signer.DecisionFencePassed)
	c.requireVoting(c.nodes[0], c.nodes[1])
	requireBalance()
}

func TestWholeLedgerResumesWithoutOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, pruningCluster)
	requireBalance := c.sendPayment()
	waitForLog(c.nodes[0], "wrote checkpoint")
	height := c.nodes[0].getHeight()
	stopNodes(c.nodes...)

	startNodes(c.nodes[:2]...)
	waitForLog(c.nodes[0], "recovered ledger state")
	require.GreaterOrEqual(t, c.nodes[0].getHeight(), height)
	c.nodes[1].waitForTipEvaluations()
	c.nodes[0].waitForTipEvaluations()
	require.False(t, c.nodes[0].isReady(), "two of four validators are not a quorum")

	startNodes(c.nodes[2:]...)
	waitForHeight(height+5, c.nodes...)
	requireBalance()
}

func TestWipedValidatorRejoinsByBlockSync(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	requireBalance := c.sendPayment()
	stopNodes(c.nodes[0])
	c.nodes[0].wipeData()
	startNodes(c.nodes[0])
	waitForLog(c.nodes[0], signer.DecisionFencePassed)
	require.False(t, c.nodes[0].log.containsText("restored snapshot"))
	c.requireVoting(c.nodes[0], c.nodes[1])
	requireBalance()
}

func TestValidatorBehindPruningRestoresSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, pruningCluster)
	stopNodes(c.nodes[0])
	requireBalance := c.sendPayment()
	waitForHeight(c.nodes[1].getHeight()+prunedBlockCount, c.nodes[1:]...)
	startNodes(c.nodes[0])
	waitForLog(c.nodes[0], "restored snapshot")

	// The restored stores must survive a restart.
	stopNodes(c.nodes[0])
	startNodes(c.nodes[0])
	waitForLog(c.nodes[0], signer.DecisionFencePassed)
	c.requireVoting(c.nodes[0], c.nodes[1])
	requireBalance()

	// A download can continue at another peer only if their checkpoints are equal, the restored validator's included.
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(c.nodes[0].config.DataDirectory, "ledger", "checkpoints", "*.checkpoint"))
		return len(paths) > 1 && slices.ContainsFunc(paths[1:], func(path string) bool {
			restored, err := os.ReadFile(path)
			other, _ := os.ReadFile(strings.Replace(path, c.nodes[0].config.DataDirectory, c.nodes[2].config.DataDirectory, 1))
			return err == nil && bytes.Equal(restored, other)
		})
	}, time.Minute, 20*time.Millisecond)
}

func TestWipedValidatorFollowsReplacementOfTheWholeSet(t *testing.T) {
	t.Parallel()
	options := pruningCluster
	options.validatorCount = 2
	options.spareCount = 4
	c := startCluster(t, options)
	retired := c.nodes[:2]
	current := c.nodes[2:]
	height := c.updateValidators(retired, current)
	waitForHeight(height+2, current...)
	stopNodes(retired...)

	waitForHeight(height+prunedBlockCount, current...)
	stopNodes(current[0])
	current[0].wipeData()
	startNodes(current[0])
	waitForLog(current[0], "restored snapshot")
	waitForLog(current[0], signer.DecisionFencePassed)
	c.requireVoting(current[0], current[1])
}

func TestNeededValidatorWithOldDiskWaitsForOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	backup := filepath.Join(t.TempDir(), "backup")
	stopNodes(node)
	require.NoError(t, os.CopyFS(backup, os.DirFS(node.config.DataDirectory)))
	startNodes(node)
	waitForLog(node, signer.DecisionFencePassed)
	c.requireVoting(node, c.nodes[1])

	stopNodes(node)
	node.wipeData()
	require.NoError(t, os.CopyFS(node.config.DataDirectory, os.DirFS(backup)))
	startNodes(node)
	waitForLog(node, signer.DecisionUnusable)
	height := node.getHeight()
	node.waitForTipEvaluations()
	require.LessOrEqual(t, node.getHeight(), height+1)
	require.False(t, node.log.containsText(string(signer.DecisionResumed)))

	startNodes(c.nodes[1])
	waitForLog(c.nodes[1], signer.DecisionResumed)
	waitForLog(node, signer.DecisionFencePassed)
	c.requireVoting(node, c.nodes[2])
}

func TestNeededValidatorWithEmptyDiskResumesOnOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	stopNodes(node, c.nodes[1])
	node.wipeData()
	node.options.ResumeSigningHeight = 1 // An override for another height has no effect.
	startNodes(node)
	waitForLog(node, signer.DecisionUnusable)
	height := node.getHeight()

	stopNodes(node)
	node.options.ResumeSigningHeight = height + 1
	startNodes(node)
	waitForLog(node, signer.DecisionOverridden)
	waitForHeight(height+3, node)
}

// While the others start, a validator with an empty disk is needed for a moment.
func TestRestartOfTheLedgerInvitesNoOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	late := c.nodes[3]
	c.requireVoting(late, c.nodes[0])
	stopNodes(c.nodes...)
	late.wipeData()
	startNodes(c.nodes[1:]...)
	waitForLog(late, "signer: ")
	require.True(t, late.log.containsText(string(signer.DecisionFenced)))
	startNodes(c.nodes[0])
	waitForLog(late, signer.DecisionFencePassed)
}
