package peersync

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestSnapshotStreamsInOrderAtChunkBoundaries(t *testing.T) {
	meshes := peertest.StartMeshes(t, 2)
	contents := make([]byte, (prefetchCount+1)*chunkBytes+1)
	_, _ = rand.Read(contents)
	// The snapshot at height h consists of the first h bytes of contents.
	meshes[1].HandleRequest(peer.TypeSnapshotChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
		request, err := decodeChunkRequest(payload)
		if err != nil {
			return nil, err
		}
		return readChunk(io.NewSectionReader(bytes.NewReader(contents), 0, int64(request.height)), request.index)
	})
	source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
	for _, byteCount := range []uint64{1, chunkBytes, uint64(len(contents))} {
		downloaded, err := io.ReadAll(source.OpenSnapshot(t.Context(), byteCount, byteCount, offerSnapshot(byteCount)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents[:byteCount], downloaded), "byteCount %d", byteCount)
	}
}

func TestSourceOfEndlessBlocksSendsOnlyOneBeyondItsFirstChunk(t *testing.T) {
	const maxChunkCount = 2
	meshes := peertest.StartMeshes(t, 2)
	chunk := make([]byte, chunkBytes)
	var laterChunkCount atomic.Int64
	meshes[1].HandleRequest(peer.TypeBlockChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) {
		request, err := decodeChunkRequest(payload)
		laterChunkCount.Add(int64(min(request.index, 1)))
		return chunk, err
	})
	source := Source{Mesh: meshes[0], Peer: meshes[1].LocalID()}
	getNext, stop := iter.Pull2(source.FetchBlocks(t.Context(), 1, 100, maxChunkCount*chunkBytes))
	defer stop()
	_, err, _ := getNext()
	require.ErrorContains(t, err, "block at height 1 exceeds")
	require.EqualValues(t, maxChunkCount, laterChunkCount.Load())
}

func FuzzDecodeStatus(f *testing.F) {
	for _, vote := range []*cmtproto.Vote{nil, {Height: 7, Signature: []byte{1}}} {
		seed := Status{Height: 7, FirstHeight: 2, SnapshotHeight: 5, SnapshotBytes: 9, IsProgressing: true, LocalTime: time.UnixMicro(3), RequesterVote: vote}
		seed.RequesterStateID[0] = 4
		encoded, err := encodeStatus(seed)
		require.NoError(f, err)
		decoded, err := decodeStatus(encoded)
		require.NoError(f, err)
		require.Equal(f, seed, decoded)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeStatus(encoded) })
		if status, err := decodeStatus(encoded); err == nil {
			_, err := encodeStatus(status)
			require.NoError(t, err)
		}
	})
}

func FuzzChunkRequest(f *testing.F) {
	f.Add(chunkRequest{height: 5}.encode())
	f.Add(chunkRequest{height: 5, index: 1 << 62}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeChunkRequest(encoded) })
		if request, err := decodeChunkRequest(encoded); err == nil {
			require.Equal(t, encoded, request.encode())
			chunk, err := readChunk(io.NewSectionReader(bytes.NewReader([]byte{1}), 0, 1), request.index)
			require.NoError(t, err)
			require.Equal(t, request.index == 0, len(chunk) == 1)
		}
	})
}

func FuzzDecodeHistoryRanges(f *testing.F) {
	f.Add(encodeHistoryRanges(eventlog.Ranges{{First: 1, Last: 4}, {First: 6, Last: 6}}))
	f.Add(encodeHistoryRanges(eventlog.Ranges{{First: 6, Last: 9}, {First: 1, Last: 7}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = decodeHistoryRanges(encoded) })
		if decoded, err := decodeHistoryRanges(encoded); err == nil {
			var normalized eventlog.Ranges
			for _, heights := range decoded {
				normalized = normalized.Union(heights)
			}
			require.Equal(t, encoded, encodeHistoryRanges(normalized))
		}
	})
}

func FuzzDecodeEventList(f *testing.F) {
	f.Add(append(protocol.AppendBytes(nil, "header"), make([]byte, 2*eventLeafSize)...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() { _, _, _ = decodeEventList(encoded) })
		if header, events, err := decodeEventList(encoded); err == nil {
			require.Len(t, encoded, len(protocol.AppendBytes(nil, header))+eventLeafSize*len(events))
		}
	})
}
