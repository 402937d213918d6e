package peersync

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// chunkRetryDelay lets the mesh replace a lost connection.
const chunkRetryDelay = 2 * time.Second

// snapshotStream downloads one snapshot. Validators write their checkpoints at the same heights, and equal states have
// equal bytes, so after a failure it continues at the failed chunk with any peer that may have that height. The caller
// verifies the whole snapshot, so it does not matter who supplied a chunk.
//
// The download is given up only if starting over could do better: no peer has supplied a chunk for two timeouts, during
// which a peer other than the first source has answered tip queries, or that source has offered another snapshot.
// An outage of the local link therefore discards nothing, however long it lasts.
type snapshotStream struct {
	first             Source
	height, byteCount uint64
	listResponses     func() StatusResponses
	writer            io.Writer

	nextIndex uint64
	// stalledSince is the time of the latest chunk, or the latest time at which there was no alternative.
	stalledSince time.Time
	// timeoutCounts has the Source.FailureCount of each peer.
	timeoutCounts map[peer.ID]int
}

// OpenSnapshot streams the snapshot at height, whose advertised size is byteCount, starting with the peer of s.
// listResponses returns the peers' fresh answers to tip queries.
func (s Source) OpenSnapshot(ctx context.Context, height, byteCount uint64, listResponses func() StatusResponses) io.ReadCloser {
	reader, writer := io.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	stream := &snapshotStream{
		first: s, height: height, byteCount: byteCount, listResponses: listResponses, writer: writer,
		stalledSince: time.Now(), timeoutCounts: map[peer.ID]int{s.Peer: s.FailureCount},
	}
	go func() { writer.CloseWithError(stream.copySnapshot(ctx)) }()
	return cancelingReader{reader, cancel}
}

// cancelingReader ends a download that is waiting for a peer when it is closed.
type cancelingReader struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (r cancelingReader) Close() error {
	r.cancel()
	return r.ReadCloser.Close()
}

func (s *snapshotStream) copySnapshot(ctx context.Context) error {
	for {
		err := s.copyChunks(ctx, s.first.Peer)
		if err != nil {
			for _, id := range s.listOtherHolders() {
				if err = s.copyChunks(ctx, id); err == nil {
					break
				}
			}
		}
		if !s.hasAlternative() {
			s.stalledSince = time.Now()
		}
		if err == nil || time.Since(s.stalledSince) > 2*s.first.getTimeout() || poll.Sleep(ctx, chunkRetryDelay) != nil {
			return err
		}
	}
}

// listOtherHolders returns, in random order, the peers other than the first source that may have the snapshot. A peer
// advertises only its newest one, and also keeps the one before.
func (s *snapshotStream) listOtherHolders() (holders []peer.ID) {
	for _, response := range s.listResponses() {
		if id := peer.ID(response.PublicKey); id != s.first.Peer && response.SnapshotHeight >= s.height {
			holders = append(holders, id)
		}
	}
	rand.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	return holders
}

func (s *snapshotStream) hasAlternative() bool {
	return slices.ContainsFunc(s.listResponses(), func(response StatusResponse) bool {
		return peer.ID(response.PublicKey) != s.first.Peer || response.SnapshotHeight != s.height
	})
}

// copyChunks copies the remaining chunks from one peer, up to its first failure.
func (s *snapshotStream) copyChunks(ctx context.Context, id peer.ID) error {
	source := Source{Mesh: s.first.Mesh, Peer: id, FailureCount: s.timeoutCounts[id]}
	firstIndex := s.nextIndex
	buildRequest := func(index uint64) chunkRequest { return chunkRequest{s.height, firstIndex + index} }
	for chunk, err := range source.prefetchChunks(ctx, peer.TypeSnapshotChunk, s.byteCount/chunkBytes+1-firstIndex, buildRequest) {
		if errors.Is(err, context.DeadlineExceeded) {
			s.timeoutCounts[id]++
		}
		if err == nil {
			_, err = s.writer.Write(chunk)
		}
		if err != nil {
			return err
		}
		s.nextIndex++
		s.stalledSince = time.Now()
	}
	return nil
}
