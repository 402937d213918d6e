package peersync

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

func TestPaymentDownloadGivesEachFaultyPeerOneTurn(t *testing.T) {
	t.Parallel()
	meshes := peertest.StartMeshes(t, 4)
	var faultyRequestCount atomic.Int64
	meshes[1].HandleRequest(peer.TypePaymentChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
		faultyRequestCount.Add(1)
		return []byte("false"), nil
	})
	meshes[2].HandleRequest(peer.TypePaymentChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
		faultyRequestCount.Add(1)
		return nil, errors.New("not stored")
	})
	meshes[3].HandleRequest(peer.TypePaymentChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) { return payload, nil })

	downloader := NewPaymentDownloader(meshes[0], slog.New(slog.DiscardHandler))
	const chunkCount = 10
	for next := uint64(0); next < chunkCount && faultyRequestCount.Load() <= 2; {
		require.NoError(t, downloader.FetchChunks(t.Context(), []paymentlog.Range{{First: next, Count: 7}}, func(chunk paymentlog.Chunk) error {
			if string(chunk) != string(chunkRequest{next, 7}.encode()) {
				return errors.New("false chunk")
			}
			next++
			return nil
		}))
	}
	require.EqualValues(t, 2, faultyRequestCount.Load())
}
