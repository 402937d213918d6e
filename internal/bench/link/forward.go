package link

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// windowSize bounds the bytes in flight in one direction, as Linux's largest default receive window does.
	windowSize = 6 << 20
	// A read buffer starts small, because most connections are those of waiting wallets.
	minReadSize = 2 << 10
	maxReadSize = 256 << 10
)

type segment struct {
	data        []byte
	arrivalTime time.Time
}

// delayQueue holds the bytes in flight to destination. It has a goroutine only while it holds any.
type delayQueue struct {
	path        Path
	destination net.Conn
	window      *semaphore.Weighted
	writer      sync.WaitGroup

	mutex sync.Mutex
	// segments keeps a segment until it is written, so it is empty exactly when no writer runs.
	segments []segment
}

// forwardBytes copies source to destination, half a round trip late, and then closes destination. Reading never
// waits for the delay, so each byte is delayed once, whatever the size of its message.
func (p Path) forwardBytes(ctx context.Context, source, destination net.Conn) {
	defer destination.Close()
	queue := &delayQueue{path: p, destination: destination, window: semaphore.NewWeighted(windowSize)}
	defer queue.writer.Wait()
	buffer := make([]byte, minReadSize)
	for {
		count, err := source.Read(buffer)
		if queue.window.Acquire(ctx, int64(count)) != nil {
			return
		}
		// The end of the stream is an empty segment, so that it is delayed too.
		queue.addSegment(ctx, segment{data: bytes.Clone(buffer[:count]), arrivalTime: time.Now().Add(p.RoundTrip / 2)})
		if err != nil {
			return
		}
		if count == len(buffer) && count < maxReadSize {
			buffer = make([]byte, 2*count)
		}
	}
}

func (q *delayQueue) addSegment(ctx context.Context, added segment) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.segments = append(q.segments, added)
	if len(q.segments) == 1 {
		q.writer.Go(func() { q.writeSegments(ctx, added) })
	}
}

func (q *delayQueue) writeSegments(ctx context.Context, first segment) {
	for next, found := first, true; found; next, found = q.removeSegment() {
		if poll.Sleep(ctx, time.Until(next.arrivalTime)) != nil || q.path.waitUntilReachable(ctx) != nil {
			return
		}
		if len(next.data) > 0 {
			// The opposite direction reads the same failure, and reports it after the bytes that precede it.
			_, _ = q.destination.Write(next.data)
			q.window.Release(int64(len(next.data)))
		}
	}
}

func (q *delayQueue) removeSegment() (next segment, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.segments[0] = segment{}
	q.segments = q.segments[1:]
	if len(q.segments) == 0 {
		return segment{}, false
	}
	return q.segments[0], true
}
