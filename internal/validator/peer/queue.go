package peer

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	maxQueuedFrames = 1024
	maxQueuedBytes  = 32 * mebibyte
)

// sendQueue is a connection's FIFO of unwritten frames, bounded in count and in payload bytes.
type sendQueue struct {
	frames chan frame
	bytes  *semaphore.Weighted
}

func newSendQueue() sendQueue {
	return sendQueue{frames: make(chan frame, maxQueuedFrames), bytes: semaphore.NewWeighted(maxQueuedBytes)}
}

// tryPush appends outgoing, or returns ErrQueueFull.
func (q sendQueue) tryPush(outgoing frame) error {
	if !q.bytes.TryAcquire(int64(len(outgoing.payload))) {
		return ErrQueueFull
	}
	select {
	case q.frames <- outgoing:
		return nil
	default:
		q.releaseBytes(outgoing)
		return ErrQueueFull
	}
}

// push appends outgoing, waiting for capacity until ctx ends.
func (q sendQueue) push(ctx context.Context, outgoing frame) error {
	if err := q.bytes.Acquire(ctx, int64(len(outgoing.payload))); err != nil {
		return context.Cause(ctx)
	}
	select {
	case q.frames <- outgoing:
		return nil
	case <-ctx.Done():
		q.releaseBytes(outgoing)
		return context.Cause(ctx)
	}
}

// releaseBytes returns the capacity of a frame that has left the queue.
func (q sendQueue) releaseBytes(outgoing frame) { q.bytes.Release(int64(len(outgoing.payload))) }
