//go:build knownbugs

package peersync

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

// An error of the reader makes its caller discard every downloaded chunk.
func TestKnownBugSnapshotDownloadStartsOver(t *testing.T) {
	for name, injectFault := range map[string]func(ctx context.Context, requestCount int64) error{
		"one timeout": func(ctx context.Context, requestCount int64) error {
			if requestCount == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		},
		"two consecutive failures": func(_ context.Context, requestCount int64) error {
			if requestCount <= 2 {
				return io.ErrClosedPipe
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meshes := peertest.StartMeshes(t, 2)
			var requestCount atomic.Int64
			meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
				request, err := decodeChunkRequest(payload)
				if err == nil && request.index == 2 {
					err = injectFault(t.Context(), requestCount.Add(1))
				}
				return []byte{byte(request.index)}, err
			})
			source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
			downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, 3*chunkBytes-1))
			require.GreaterOrEqual(t, len(downloaded), 2)
			require.NoError(t, err, "BUG: a temporary failure of the last chunk ended the snapshot download")
			require.Equal(t, []byte{0, 1, 2}, downloaded)
		})
	}
}
