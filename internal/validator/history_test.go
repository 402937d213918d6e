package validator_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/protocol"
)

// searchesHeight reports whether the node's lookups of a transaction cover height.
func (n *testNode) searchesHeight(height uint64) bool {
	service := proofrelayv1connect.NewLedgerServiceClient(http.DefaultClient, "http://"+n.config.APIAddress)
	request := connect.NewRequest(&proofrelayv1.GetTransactionRequest{Id: protocol.Hash{}.String()})
	response, err := service.GetTransaction(n.t.Context(), request)
	return err == nil && slices.ContainsFunc(response.Msg.GetSearchedRanges(), func(searched *proofrelayv1.HeightRange) bool {
		return searched.GetFirstHeight() <= height && height <= searched.GetLastHeight()
	})
}

func TestSnapshotKeepsEarlierHistoryAndFetchesWhatPeersRetain(t *testing.T) {
	t.Parallel()
	c := createCluster(t, pruningCluster)
	archive := c.nodes[0]
	archive.config.HistoryRetention.Duration = 0
	startNodes(c.nodes...)
	waitForHeight(3, c.nodes...)
	stopNodes(archive)
	waitForHeight(c.nodes[1].getHeight()+prunedBlockCount, c.nodes[1:]...)
	stopNodes(c.nodes[1]) // The ledger halts until archive votes, so the peers prune nothing meanwhile.
	startNodes(archive)
	waitForLog(archive, "restored snapshot")
	waitForLog(archive, "fetched missing history")
	require.Eventually(t, func() bool { return archive.searchesHeight(1) && archive.searchesHeight(3) }, waitTimeout, pollInterval)
}

func TestLostLedgerFilesAreReplacedOrTheNamedStepWorks(t *testing.T) {
	t.Parallel()
	c := createCluster(t, defaultCluster)
	node := c.nodes[0]
	// The first run writes checkpoints and prunes, so that the genesis cannot replace a checkpoint.
	node.config.HistoryRetention.Duration = 3 * time.Second
	startNodes(c.nodes...)
	require.Eventually(t, func() bool { return node.getMetric("proofrelay_store_earliest_height") > 1 }, waitTimeout, pollInterval)
	directory := filepath.Join(node.config.DataDirectory, "ledger")
	for _, lost := range []string{"bodies", "archive", "index", "checkpoints", "database"} {
		stopNodes(node)
		node.config.HistoryRetention.Duration = 0
		require.NoError(t, os.RemoveAll(filepath.Join(directory, lost)))
		startNodes(node)
		if lost == "checkpoints" || lost == "database" {
			require.Eventually(t, func() bool { return len(node.result) > 0 }, waitTimeout, pollInterval, lost)
			err := <-node.result
			node.result = nil
			require.ErrorContains(t, err, "move "+directory+" aside")
			require.NoError(t, os.Rename(directory, directory+"-without-"+lost))
			startNodes(node)
		}
		waitForHeight(c.nodes[1].getHeight()+3, node)
		require.Eventually(t, func() bool {
			return node.searchesHeight(1) && node.getMetric("proofrelay_store_missing_heights") == 0
		}, waitTimeout, pollInterval, lost)
	}
	c.requireVoting(node, c.nodes[1])
}
