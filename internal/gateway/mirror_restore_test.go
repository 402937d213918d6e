package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
)

// A periodic copy gets the manifest of a node that has lost its history, and keeps the earlier segments.
func TestGatewayCopiesBlocksThatTheManifestOfAMirrorOmits(t *testing.T) {
	t.Parallel()
	const firstRetainedHeight, lastHeight = 200, 210
	network := startFakeNetwork(t, smallBlocks, lastHeight)
	network.setHeights(firstRetainedHeight, lastHeight)
	identity, directory := network.getKestrelIdentity(), t.TempDir()
	mirrored, err := archivestore.Open(vfs.Default, directory, identity)
	require.NoError(t, err)
	for height := uint64(1); height < firstRetainedHeight; height++ {
		block := network.ledgers[0].getBlock(height)
		require.NoError(t, mirrored.AppendEncoded(height, block.header, block.events))
	}
	require.NoError(t, mirrored.Close())
	mirror := httptest.NewServer(http.FileServer(http.Dir(directory)))
	defer mirror.Close()
	network.file.Ledgers[0].Archives = []string{mirror.URL}

	empty := layout.Manifest{FormatVersion: layout.FormatVersion, NetworkID: identity.NetworkID, LedgerID: identity.LedgerID}
	for _, manifest := range [][]byte{empty.Encode(), []byte("damaged")} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, layout.ManifestName), manifest, 0o600))
		g := startGateway(t, Options{Network: network.file})
		g.waitForCoverage(newTestContext(t), t, hasKestrelHeights(1, lastHeight))
		g.stop()
	}
}
