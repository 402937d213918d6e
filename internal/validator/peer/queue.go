package peer

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxQueuedFrames = 1024
	maxQueuedBytes  = 32 * mebibyte
)

// sendQueue is a connection's FIFO of unwritten frames, bounded in count and in payload bytes.
type sendQueue struct {
	frames chan queuedFrame
	bytes  *semaphore.Weighted
	// oldestQueueTime is that of the frame that is being written, or nil.
	oldestQueueTime *atomic.Pointer[time.Time]
}

type queuedFrame struct {
	frame
	queueTime time.Time
}

func newSendQueue() sendQueue {
	return sendQueue{
		frames:          make(chan queuedFrame, maxQueuedFrames),
		bytes:           semaphore.NewWeighted(maxQueuedBytes),
		oldestQueueTime: new(atomic.Pointer[time.Time]),
	}
}

// tryPush appends outgoing, or returns ErrQueueFull.
func (q sendQueue) tryPush(outgoing frame) error {
	if !q.bytes.TryAcquire(int64(len(outgoing.payload))) {
		return ErrQueueFull
	}
	select {
	case q.frames <- queuedFrame{outgoing, time.Now()}:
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
	case q.frames <- queuedFrame{outgoing, time.Now()}:
		return nil
	case <-ctx.Done():
		q.releaseBytes(outgoing)
		return context.Cause(ctx)
	}
}

// releaseBytes returns the capacity of a frame that has left the queue.
func (q sendQueue) releaseBytes(outgoing frame) { q.bytes.Release(int64(len(outgoing.payload))) }

// GetSendDelay returns how long the oldest unwritten frame has waited on the connection that carries
// messageType to a peer. It is 0 if there is no such frame or connection.
func (m *Mesh) GetSendDelay(to ID, messageType MessageType) time.Duration {
	if sending := m.findConnection(to, typeSpecs[messageType].class); sending != nil {
		if queueTime := sending.queue.oldestQueueTime.Load(); queueTime != nil {
			return time.Since(*queueTime)
		}
	}
	return 0
}
