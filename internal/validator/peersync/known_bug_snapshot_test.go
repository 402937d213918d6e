//go:build knownbugs

package peersync

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

// An error of the reader makes its caller discard every downloaded chunk.
func TestKnownBugSnapshotDownloadStartsOver(t *testing.T) {
	for name, test := range map[string]struct {
		failedIndex    uint64
		outageDuration time.Duration
	}{
		"long outage":               {2, 2*requestTimeout + 2*chunkRetryDelay},
		"outage at the first chunk": {0, chunkRetryDelay / 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meshes := peertest.StartMeshes(t, 2)
			getOutageStart := sync.OnceValue(time.Now)
			meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
				request, err := decodeChunkRequest(payload)
				if err == nil && request.index == test.failedIndex && time.Since(getOutageStart()) < test.outageDuration {
					err = io.ErrClosedPipe
				}
				return []byte{byte(request.index)}, err
			})
			source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
			downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, 3*chunkBytes-1))
			require.GreaterOrEqual(t, len(downloaded), int(test.failedIndex))
			require.NoError(t, err, "BUG: an outage of %s ended the snapshot download", test.outageDuration)
			require.Equal(t, []byte{0, 1, 2}, downloaded)
		})
	}
}
