package validator_test

import (
	"bytes"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNode) getArchiveDirectory() string {
	return filepath.Join(n.config.DataDirectory, "ledger", "archive")
}

func (n *testNode) getArchiveURL() string {
	return "http://" + n.config.APIAddress + archive.EndpointPath
}

func TestValidatorsThatAllLostTheirHistoryRepairItFromOneStaleMirror(t *testing.T) {
	t.Parallel()
	options := defaultCluster
	options.retention = 30 * time.Second // The nodes write a checkpoint every 25 to 50 blocks.
	c := startCluster(t, options)
	paymentHeight := c.executeOperation(&protocol.Send{Payment: newPayment()})
	lastHeight := c.nodes[0].getHeight()
	stopNodes(c.nodes[0])
	mirrorDirectory := filepath.Join(t.TempDir(), "mirror")
	require.NoError(t, os.CopyFS(mirrorDirectory, os.DirFS(c.nodes[0].getArchiveDirectory())))
	// The mirror is stale: the blocks from here on are lost, but their hashes are in the path of every earlier block.
	startNodes(c.nodes[0])
	for _, node := range c.nodes {
		node.waitForCheckpoint(2*lastHeight + 2) // A start stores the later blocks again.
	}
	stopNodes(c.nodes...)
	mirror := httptest.NewTLSServer(http.FileServer(http.Dir(mirrorDirectory)))
	defer mirror.Close()
	c.nodes[3].config.CertificateAuthorityFile = filepath.Join(t.TempDir(), "ca.pem")
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: mirror.Certificate().Raw})
	require.NoError(t, os.WriteFile(c.nodes[3].config.CertificateAuthorityFile, authority, 0o600))
	forged := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 4096)) }))
	defer forged.Close()
	for _, node := range c.nodes {
		require.NoError(t, os.RemoveAll(node.getArchiveDirectory()))
		node.config.HistoryRetention.Duration = 0
	}
	// The others get the history from this one.
	c.nodes[3].config.Archives = []string{forged.URL, mirror.URL}
	startNodes(c.nodes...)
	waitForLog(c.nodes[3], "fetched missing history from archives")
	for _, node := range c.nodes {
		require.Eventually(t, func() bool { return node.searchesHeight(1) && node.searchesHeight(paymentHeight) }, waitTimeout, pollInterval)
		anchor, err := chain.Unwrap(c.ledger).GetArchiveAnchor(t.Context())
		require.NoError(t, err)
		check := archive.Check{Options: chain.Unwrap(c.ledger).BuildArchiveOptions(), Subject: archive.NewHTTPSource(node.getArchiveURL(), http.DefaultClient), Anchor: anchor}
		check.Options.CheckCommit, check.Heights.Last = chain.Unwrap(c.ledger).CheckArchivedCommit, lastHeight
		report, err := check.Run(t.Context())
		require.NoError(t, err)
		require.Empty(t, report.Faults)
		require.Equal(t, lastHeight, report.BlockCount)
	}
}

func TestRetentionDeletesASegmentOnlyOnceAnArchiveServesIt(t *testing.T) {
	t.Parallel()
	c := createCluster(t, clusterOptions{validatorCount: 1, spareCount: 2, blockInterval: 100 * time.Millisecond})
	source, confirmed, unconfirmed := c.nodes[0], c.nodes[1], c.nodes[2]
	segmentName := layout.Blocks.FormatSegmentName(1, layout.SealedSuffix)
	var requestCount atomic.Int64
	// This mirror lists the segment, but serves it without its last byte.
	truncating := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		directory := source.getArchiveDirectory()
		if content, err := os.ReadFile(filepath.Join(directory, segmentName)); err == nil && request.URL.Path == "/"+segmentName {
			requestCount.Add(1)
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content[:len(content)-1]))
		} else {
			http.FileServer(http.Dir(directory)).ServeHTTP(writer, request)
		}
	}))
	defer truncating.Close()
	for node, url := range map[*testNode]string{confirmed: source.getArchiveURL(), unconfirmed: truncating.URL} {
		node.config.AllowHistoryLoss = false
		node.config.HistoryRetention.Duration = time.Second
		node.config.Archives = []string{url}
	}
	startNodes(c.nodes...)
	// A node that starts late restores a snapshot, and then has only the end of the segment.
	hasSegment := func(node *testNode) bool {
		_, sealedErr := os.Stat(filepath.Join(node.getArchiveDirectory(), segmentName))
		_, partialErr := os.Stat(filepath.Join(node.getArchiveDirectory(), layout.Blocks.FormatSegmentName(1, layout.PartialSuffix)))
		return sealedErr == nil || partialErr == nil
	}
	waitForLog(confirmed, "verified old history at the archives")
	require.Eventually(t, func() bool { return !hasSegment(confirmed) }, waitTimeout, pollInterval)
	require.False(t, confirmed.searchesHeight(layout.SegmentBlocks))
	waitForLog(unconfirmed, "history is kept beyond history_retention")
	require.NotZero(t, requestCount.Load())
	require.True(t, hasSegment(unconfirmed))
	// A node refuses queries while it catches up with its peers.
	require.Eventually(t, func() bool { return unconfirmed.searchesHeight(layout.SegmentBlocks) }, waitTimeout, pollInterval)
	require.Eventually(t, func() bool { return unconfirmed.log.containsText("restored snapshot") || unconfirmed.searchesHeight(1) },
		waitTimeout, pollInterval)
}
