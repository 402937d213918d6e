package peersync

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// offerSnapshot returns the tip answers of peers whose newest snapshot is at height.
func offerSnapshot(height uint64, peers ...*peer.Mesh) func() StatusResponses {
	return func() (responses StatusResponses) {
		for _, mesh := range peers {
			responses = append(responses, StatusResponse{PublicKey: protocol.PublicKey(mesh.LocalID()), Status: Status{SnapshotHeight: height}})
		}
		return responses
	}
}

func TestSnapshotContinuesAtAnotherPeer(t *testing.T) {
	t.Parallel()
	const chunkCount = 3
	meshes := peertest.StartMeshes(t, 1+chunkCount)
	// Each peer supplies one chunk, so the first source already fails at the first.
	for peerIndex, mesh := range meshes[1:] {
		mesh.HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
			request, err := decodeChunkRequest(payload)
			if request.index != uint64(peerIndex) {
				err = io.ErrClosedPipe
			}
			return []byte{byte(request.index)}, err
		})
	}
	source := Source{Mesh: meshes[0], Peer: meshes[2].LocalID()}
	downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, chunkCount*chunkBytes-1, offerSnapshot(1, meshes[1:]...)))
	require.NoError(t, err)
	require.Equal(t, []byte{0, 1, 2}, downloaded)
}

func TestSnapshotContinuesAfterAnOutageOfItsOnlySource(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for two timeouts")
	}
	t.Parallel()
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
			downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, 3*chunkBytes-1, offerSnapshot(1, meshes[1])))
			require.NoError(t, err)
			require.Equal(t, []byte{0, 1, 2}, downloaded)
		})
	}
}

func TestSnapshotArrivesIfConcurrentChunksTakeLongerThanOneTimeout(t *testing.T) {
	t.Parallel()
	meshes := peertest.StartMeshes(t, 2)
	var link sync.Mutex
	meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
		link.Lock()
		defer link.Unlock()
		time.Sleep(requestTimeout/prefetchCount + 100*time.Millisecond)
		return []byte{1}, nil
	})
	source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
	downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, prefetchCount*chunkBytes-1, offerSnapshot(1, meshes[1])))
	require.NoError(t, err)
	require.Len(t, downloaded, prefetchCount)
}

func TestSilentSourceCostsOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		for _, err := range prefetchInOrder(t.Context(), 9, requestTimeout, func(ctx context.Context, _ uint64) (int, error) {
			<-ctx.Done()
			return 0, context.Cause(ctx)
		}) {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		require.Equal(t, requestTimeout, time.Since(startedAt))
	})
}

func TestSnapshotContinuesAtAFailedChunk(t *testing.T) {
	t.Parallel()
	meshes := peertest.StartMeshes(t, 2)
	var requestCounts [3]atomic.Int64
	meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
		request, err := decodeChunkRequest(payload)
		if requestCounts[request.index].Add(1) == 1 && request.index == 1 {
			return nil, io.ErrClosedPipe
		}
		return []byte{byte(request.index)}, err
	})
	source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
	downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, 3*chunkBytes-1, offerSnapshot(1, meshes[1])))
	require.NoError(t, err)
	require.Equal(t, []byte{0, 1, 2}, downloaded)
	require.EqualValues(t, 1, requestCounts[0].Load())
}

// An error of the reader makes its caller discard every downloaded chunk.
func TestSnapshotContinuesAfterATemporaryFailure(t *testing.T) {
	t.Parallel()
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
			downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), 1, 3*chunkBytes-1, offerSnapshot(1, meshes[1])))
			require.GreaterOrEqual(t, len(downloaded), 2)
			require.NoError(t, err, "a temporary failure of the last chunk ended the snapshot download")
			require.Equal(t, []byte{0, 1, 2}, downloaded)
		})
	}
}

func TestSnapshotDownloadEndsIfAnotherSnapshotIsOffered(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for two timeouts")
	}
	t.Parallel()
	meshes := peertest.StartMeshes(t, 2)
	meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
		if request, err := decodeChunkRequest(payload); err != nil || request.index > 0 {
			return nil, io.ErrClosedPipe
		}
		return []byte{0}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 12*requestTimeout)
	defer cancel()
	_, err := io.ReadAll(Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}.OpenSnapshot(ctx, 1, 3*chunkBytes-1, offerSnapshot(2, meshes[1])))
	require.ErrorContains(t, err, "snapshot_chunk")
	require.NoError(t, ctx.Err())
}
