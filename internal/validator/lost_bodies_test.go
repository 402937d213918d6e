package validator_test

import (
	"os"
	"path/filepath"
	"testing"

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
