package validator_test

import (
	"bytes"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

var (
	// repairStep finds the path in "delete PATH and start again" or "move PATH aside".
	repairStep = regexp.MustCompile(`(?:delete|move) (/[^ ,;]+)`)
	digits     = regexp.MustCompile(`[0-9]+`)
)

// mapFilesByKind returns the newest file of each kind. Files of one kind differ only in their numbers.
func mapFilesByKind(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[digits.ReplaceAllString(strings.TrimPrefix(path, directory), "N")] = path
		}
		return err
	}))
	return files
}

func overwriteBytes(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	copy(contents[len(contents)*8/10:], bytes.Repeat([]byte{0xa5}, 16))
	return os.WriteFile(path, contents, 0o600)
}

func truncateToHalf(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return os.Truncate(path, info.Size()/2)
}

// requireRepair starts node, follows the step in its error if it stops, and waits until it has caught up.
func (c *cluster) requireRepair(node *testNode) {
	c.t.Helper()
	height := c.nodes[1].getHeight() + 1
	startNodes(node)
	require.Eventually(c.t, func() bool {
		return len(node.result) > 0 || (node.isReady() && node.getHeight() >= height)
	}, waitTimeout, pollInterval, "the validator neither caught up nor stopped")
	if len(node.result) == 0 {
		return
	}
	err := node.waitForExit()
	c.t.Log(err)
	step := repairStep.FindStringSubmatch(err.Error())
	require.NotNil(c.t, step, "the error names no step")
	require.True(c.t, strings.HasPrefix(step[1], node.config.DataDirectory+"/"))
	require.NoError(c.t, os.RemoveAll(step[1]))
	// After some failed opens, Pebble keeps its lock on the old path until the process exits.
	require.NoError(c.t, os.Rename(node.config.DataDirectory, node.config.DataDirectory+"+"))
	node.config.DataDirectory += "+"
	startNodes(node)
	waitForHeight(height, node)
}

func TestDamageToAnyFileIsRepairedOrNamedWithAStep(t *testing.T) {
	if testing.Short() {
		t.Skip("restarts a validator about fifty times")
	}
	t.Parallel()
	for name, damageFile := range map[string]func(string) error{
		"deleted": os.Remove, "overwritten": overwriteBytes, "truncated": truncateToHalf,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, pruningCluster)
			node := c.nodes[0]
			requireBalance := c.sendPayment()
			waitForLog(node, "wrote checkpoint")
			// A restart makes the databases write table files.
			stopNodes(node)
			c.requireRepair(node)
			c.sendPayment()
			waitForLog(node, signer.DecisionFencePassed)
			stopNodes(node)
			for _, kind := range slices.Sorted(maps.Keys(mapFilesByKind(t, node.config.DataDirectory))) {
				if path := mapFilesByKind(t, node.config.DataDirectory)[kind]; path != "" {
					t.Log(name, kind)
					require.NoError(t, damageFile(path))
					c.requireRepair(node)
					c.sendPayment()
					stopNodes(node)
				}
			}
			startNodes(node)
			waitForLog(node, signer.DecisionFencePassed)
			c.requireVoting(node, c.nodes[1])
			requireBalance()
		})
	}
}

// No peer of this cluster has a snapshot that could replace both stores.
func TestStoresOfDifferentHeightsAreRealignedWithoutASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	node := c.nodes[0]
	requireBalance := c.sendPayment()
	for _, directory := range []string{"consensus", "ledger"} {
		stopNodes(node)
		require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, directory)))
		startNodes(node)
		waitForLog(node, "data was lost")
		waitForLog(node, signer.DecisionFencePassed)
		require.False(t, node.log.containsText("restored snapshot"))
		require.True(t, node.answersQueries(), "history must still start at block 1")
	}
	c.requireVoting(node, c.nodes[1])
	requireBalance()
}

func TestValidatorCatchesUpFromPeersThatDeletedTheirConsensusBlocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultCluster)
	stopNodes(c.nodes[3])
	waitForHeight(c.nodes[0].getHeight()+6, c.nodes[:3]...)
	for _, node := range c.nodes[:2] {
		stopNodes(node)
		require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, "consensus", "blocks")))
		startNodes(node)
		waitForHeight(c.nodes[2].getHeight()+3, node)
	}
	stopNodes(c.nodes[2])
	startNodes(c.nodes[3])
	waitForHeight(c.nodes[0].getHeight()+3, c.nodes[3])
}

// The peers serve a snapshot, but none of the bodies that the stored consensus blocks name.
func TestValidatorWithoutItsLedgerRestoresASnapshotIfBodiesArePruned(t *testing.T) {
	t.Parallel()
	c := createCluster(t, pruningCluster)
	node := c.nodes[0]
	node.config.HistoryRetention.Duration = 0
	meshes := make([]atomic.Pointer[peer.Mesh], len(c.nodes))
	for index, other := range c.nodes {
		other.hooks.OnEngineStart = func(_ func() *ledger.State, _ func(*ledger.Bundle), mesh *peer.Mesh) {
			meshes[index].Store(mesh)
		}
	}
	startNodes(c.nodes...)
	waitForHeight(3, c.nodes...)
	requireBalance := c.sendPayment()
	waitForHeight(node.getHeight()+prunedBlockCount, c.nodes...)
	stopNodes(node)
	require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, "ledger")))
	for index := range meshes {
		meshes[index].Load().HandleRequest(peer.TypeBodyFetch, nil)
	}
	startNodes(node)
	waitForLog(node, "restored snapshot")
	c.requireVoting(node, c.nodes[1])
	requireBalance()
}
