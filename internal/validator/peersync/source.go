package peersync

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

const (
	// requestTimeout limits one chunk, and so sets the lowest rate that a source must sustain.
	requestTimeout = 10 * time.Second
	// maxTimeoutDoublings bounds the time that a silent source can take.
	maxTimeoutDoublings = 3
	// prefetchCount is the number of blocks or chunks that are requested ahead of their use.
	prefetchCount = 4
)

// Source downloads from one peer.
type Source struct {
	Mesh *peer.Mesh
	Peer peer.ID
	// FailureCount is the number of recent failed downloads from Peer. Each doubles the timeout, so that a link below
	// the lowest rate works after some attempts.
	FailureCount int

	// concurrency, unless 0, is the number of requests that share the link.
	concurrency int
}

func (s Source) getTimeout() time.Duration {
	return requestTimeout << min(s.FailureCount, maxTimeoutDoublings)
}

func (s Source) sendRequest(ctx context.Context, messageType peer.MessageType, request chunkRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.getTimeout()*time.Duration(max(s.concurrency, 1)))
	defer cancel()
	response, err := s.Mesh.Request(ctx, s.Peer, messageType, request.encode())
	if err != nil {
		return nil, fmt.Errorf("request %s %d of height %d: %w", messageType, request.index, request.height, err)
	}
	return response, nil
}

func (s Source) fetchChunk(ctx context.Context, messageType peer.MessageType, request chunkRequest) ([]byte, error) {
	chunk, err := s.sendRequest(ctx, messageType, request)
	if len(chunk) > chunkBytes {
		return nil, fmt.Errorf("%s has %d bytes, expected at most %d", messageType, len(chunk), chunkBytes)
	}
	return chunk, err
}

// FetchBlock downloads the committed block at height, which has at most maxBlockBytes.
func (s Source) FetchBlock(ctx context.Context, height uint64, maxBlockBytes int) (*consensus.CommittedBlock, error) {
	firstChunk, err := s.fetchChunk(ctx, peer.TypeBlockChunk, chunkRequest{height: height})
	if err != nil {
		return nil, err
	}
	return s.completeBlock(ctx, height, firstChunk, maxBlockBytes)
}

// completeBlock downloads what follows encoded, the first chunk of the block at height, and decodes the block.
func (s Source) completeBlock(
	ctx context.Context, height uint64, encoded []byte, maxBlockBytes int,
) (*consensus.CommittedBlock, error) {
	for index := 1; len(encoded) == index*chunkBytes; index++ {
		chunk, err := s.fetchChunk(ctx, peer.TypeBlockChunk, chunkRequest{height, uint64(index)})
		if err != nil {
			return nil, err
		}
		if len(encoded)+len(chunk) > maxBlockBytes+consensus.MaxCommitOverheadBytes {
			return nil, fmt.Errorf("block at height %d exceeds %d bytes", height, maxBlockBytes)
		}
		encoded = append(encoded, chunk...)
	}
	return consensus.DecodeCommittedBlock(encoded)
}

// FetchBlocks downloads count consecutive blocks, starting at firstHeight. It prefetches only first chunks,
// which hold all of an ordinary block, so a source can keep just one large unverified block in memory.
func (s Source) FetchBlocks(
	ctx context.Context, firstHeight, count uint64, maxBlockBytes int,
) iter.Seq2[*consensus.CommittedBlock, error] {
	firstChunks := s.prefetchChunks(ctx, peer.TypeBlockChunk, count, func(index uint64) chunkRequest {
		return chunkRequest{height: firstHeight + index}
	})
	return func(yield func(*consensus.CommittedBlock, error) bool) {
		height := firstHeight
		for firstChunk, err := range firstChunks {
			var block *consensus.CommittedBlock
			if err == nil {
				block, err = s.completeBlock(ctx, height, firstChunk, maxBlockBytes)
			}
			if !yield(block, err) {
				return
			}
			height++
		}
	}
}

// FetchValidatorSetChange downloads the encoded header of the first validator set change at or
// above fromHeight. It is empty if the peer reports none.
func (s Source) FetchValidatorSetChange(ctx context.Context, fromHeight uint64) ([]byte, error) {
	return s.fetchChunk(ctx, peer.TypeHeaderFetch, chunkRequest{height: fromHeight})
}

// prefetchChunks yields the chunks buildRequest(0) to buildRequest(count-1).
func (s Source) prefetchChunks(
	ctx context.Context, messageType peer.MessageType, count uint64, buildRequest func(index uint64) chunkRequest,
) iter.Seq2[[]byte, error] {
	s.concurrency = prefetchCount
	return prefetchInOrder(ctx, count, s.getTimeout(), func(ctx context.Context, index uint64) ([]byte, error) {
		return s.fetchChunk(ctx, messageType, buildRequest(index))
	})
}

// prefetchInOrder yields fetch(0) to fetch(count-1), running up to prefetchCount calls at once. It fails if no call
// returns during idleTimeout.
func prefetchInOrder[T any](
	ctx context.Context, count uint64, idleTimeout time.Duration, fetch func(context.Context, uint64) (T, error),
) iter.Seq2[T, error] {
	type result struct {
		index uint64
		value T
		err   error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		finished := make(chan *result, prefetchCount)
		results := make(map[uint64]*result)
		var startedCount uint64
		for oldestIndex := range count {
			for ; startedCount < min(count, oldestIndex+prefetchCount); startedCount++ {
				index := startedCount
				go func() {
					value, err := fetch(ctx, index)
					finished <- &result{index, value, err}
				}()
			}
			for results[oldestIndex] == nil {
				select {
				case next := <-finished:
					results[next.index] = next
				case <-time.After(idleTimeout):
					cancel(fmt.Errorf("no response for %s: %w", idleTimeout, context.DeadlineExceeded))
				}
			}
			if oldest := results[oldestIndex]; !yield(oldest.value, oldest.err) {
				return
			}
			delete(results, oldestIndex)
		}
	}
}
