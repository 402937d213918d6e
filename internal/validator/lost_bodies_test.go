package validator_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestLostBodiesAreAwaitedAndStoredAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for the timeout of a fetch")
	}
	t.Parallel()
	c := startCluster(t, defaultCluster)
	height := c.executeOperation(&protocol.Send{Payment: newPayment()})
	waitForHeight(height, c.nodes...)
	removeBodies := func(nodes ...*testNode) {
		stopNodes(c.nodes...)
		for _, node := range nodes {
			require.NoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, "ledger", "bodies")))
		}
	}

	removeBodies(c.nodes[0])
	startNodes(c.nodes[0])
	waitForLog(c.nodes[0], "waiting for peers that have it")
	startNodes(c.nodes[1:]...)
	waitForHeight(height, c.nodes...)

	removeBodies(c.nodes[1:]...)
	startNodes(c.nodes...)
	waitForHeight(height, c.nodes...)
}

func TestLostBodiesBelowTheCheckpointAreFetchedAgain(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	node := c.nodes[0]
	node.config.HistoryRetention.Duration = 30 * time.Second // It writes a checkpoint every 25 to 50 blocks.
	startNodes(c.nodes...)
	waitForHeight(1, c.nodes...)
	payment := newPayment()
	height := c.executeOperation(&protocol.Send{Payment: payment})
	require.Eventually(t, func() bool {
		return uint64(node.getMetric("proofrelay_store_checkpoint_height")) >= height
	}, waitTimeout, pollInterval)
	stopNodes(node)
	directory := filepath.Join(node.config.DataDirectory, "ledger", "bodies")
	require.NoError(t, os.RemoveAll(directory))

	node.config.HistoryRetention.Duration = 0
	startNodes(node)
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*")) // The pattern is valid.
		return slices.ContainsFunc(paths, func(path string) bool {
			contents, err := os.ReadFile(path)
			return err == nil && bytes.Contains(contents, payment.Receiver[:])
		})
	}, waitTimeout, pollInterval, "no segment has the payment")
}
