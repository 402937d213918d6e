package peer

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	keepaliveInterval = 1500 * time.Millisecond
	// idleTimeout closes a connection on which not even a keepalive arrives.
	idleTimeout = 6 * time.Second
	// maxOutboundRequests limits the requests that wait for a response on one connection.
	maxOutboundRequests = 16
	// maxInboundRequests is higher, because a handler keeps running after its requester cancels.
	maxInboundRequests = 2 * maxOutboundRequests
	// writeBufferBytes is the size of one TLS record.
	writeBufferBytes = 16 * kibibyte
)

var errTooManyRequests = fmt.Errorf("more than %d concurrent requests", maxInboundRequests)

// connection multiplexes frames over one authenticated session.
type connection struct {
	session
	mesh  *Mesh
	queue sendQueue
	// lifetime ends, with the reason as its cause, when the connection closes.
	lifetime context.Context
	cancel   context.CancelCauseFunc

	outboundRequests *semaphore.Weighted
	inboundRequests  errgroup.Group
	// responseByteCount counts the payload bytes of responses as they arrive, before their frame is complete.
	responseByteCount atomic.Uint64

	mutex         sync.Mutex
	lastRequestID uint64
	replyChannels map[uint64]chan frame
}

// serveSession exchanges frames on established until it fails or ctx ends.
func (m *Mesh) serveSession(ctx context.Context, established session) {
	c := &connection{
		session:          established,
		mesh:             m,
		queue:            newSendQueue(),
		outboundRequests: semaphore.NewWeighted(maxOutboundRequests),
		replyChannels:    make(map[uint64]chan frame),
	}
	c.lifetime, c.cancel = context.WithCancelCause(ctx)
	c.inboundRequests.SetLimit(maxInboundRequests)

	connectHandlers := m.addConnection(c)
	var loops sync.WaitGroup
	loops.Go(func() { c.cancel(c.writeFrames()) })
	loops.Go(func() { c.cancel(c.readFrames()) })
	for _, handler := range connectHandlers {
		handler(c.remoteID)
	}
	<-c.lifetime.Done()
	m.removeConnection(c)
	// Closing the TLS layer would wait to write an alert to a peer that may not be reading.
	_ = c.conn.NetConn().Close()
	loops.Wait()
	_ = c.inboundRequests.Wait()
	if ctx.Err() == nil && c.class == classControl {
		m.config.Logger.Info("peer disconnected", "peer", c.remoteID.String(), "error", context.Cause(c.lifetime))
	}
}

func (c *connection) writeFrames() error {
	writer := bufio.NewWriterSize(c.conn, writeBufferBytes)
	keepalive := time.NewTimer(poll.GetTimeToNextTick(keepaliveInterval))
	defer keepalive.Stop()
	var hasWritten bool // since the last tick
	for {
		outgoing := frame{kind: kindKeepalive}
		select {
		case queued := <-c.queue.frames:
			outgoing = queued.frame
			c.queue.oldestQueueTime.Store(new(queued.queueTime))
			hasWritten = true
		case <-keepalive.C:
			keepalive.Reset(poll.GetTimeToNextTick(keepaliveInterval))
			if hasWritten {
				hasWritten = false
				continue
			}
		case <-c.lifetime.Done():
			return nil
		}
		err := writeFrame(writer, outgoing)
		if err == nil && len(c.queue.frames) == 0 {
			err = writer.Flush()
			c.queue.oldestQueueTime.Store(nil)
		}
		if err != nil {
			return err
		}
		c.queue.releaseBytes(outgoing)
		c.mesh.metrics.countFrame(outgoing, "out")
	}
}

func (c *connection) readFrames() error {
	for {
		incoming, err := readFrame(idleTimeoutReader{c.conn}, &c.responseByteCount)
		if err != nil {
			return err
		}
		c.mesh.metrics.countFrame(incoming, "in")
		switch incoming.kind {
		case kindKeepalive:
		case kindMessage:
			c.mesh.dispatchMessage(c.remoteID, incoming)
		case kindRequest:
			c.serveRequest(incoming)
		case kindResponse, kindError:
			if replies := c.takeReplyChannel(incoming.requestID); replies != nil {
				replies <- incoming
			}
		}
	}
}

// serveRequest starts the handler of request. The handler counts toward maxInboundRequests until
// its response is queued, which bounds the memory that a peer that does not read can occupy.
func (c *connection) serveRequest(request frame) {
	isStarted := c.inboundRequests.TryGo(func() error {
		payload, err := c.answerRequest(request)
		return c.queue.push(c.lifetime, newReply(request, payload, err))
	})
	if !isStarted {
		if err := c.queue.tryPush(newReply(request, nil, errTooManyRequests)); err != nil {
			c.cancel(errTooManyRequests)
		}
	}
}

// answerRequest refuses a type of another traffic class, which would multiply the peer's maxInboundRequests.
func (c *connection) answerRequest(request frame) ([]byte, error) {
	if typeSpecs[request.messageType].class != c.class {
		return nil, fmt.Errorf("request type %s is not of traffic class %d", request.messageType, c.class)
	}
	return c.mesh.dispatchRequest(c.lifetime, c.remoteID, request)
}

func (c *connection) sendRequest(ctx context.Context, request frame) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stop := context.AfterFunc(c.lifetime, func() { cancel(fmt.Errorf("%w: %s", ErrNotConnected, c.remoteID)) })
	defer stop()

	if err := c.outboundRequests.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer c.outboundRequests.Release(1)
	replies := make(chan frame, 1)
	request.requestID = c.addReplyChannel(replies)
	defer c.takeReplyChannel(request.requestID)

	if err := c.queue.push(ctx, request); err != nil {
		return nil, err
	}
	select {
	case reply := <-replies:
		if reply.kind == kindError {
			return nil, &RemoteError{Message: string(reply.payload)}
		}
		return reply.payload, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *connection) addReplyChannel(replies chan frame) (requestID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastRequestID++
	c.replyChannels[c.lastRequestID] = replies
	return c.lastRequestID
}

// takeReplyChannel removes and returns the channel of requestID, so each receives at most one frame.
func (c *connection) takeReplyChannel(requestID uint64) chan frame {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := c.replyChannels[requestID]
	delete(c.replyChannels, requestID)
	return replies
}

// idleTimeoutReader renews the deadline for each read, so a large frame on a slow link may take
// longer than idleTimeout in total.
type idleTimeoutReader struct{ conn net.Conn }

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
		return 0, err
	}
	return r.conn.Read(buffer)
}
