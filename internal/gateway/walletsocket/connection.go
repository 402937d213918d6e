package walletsocket

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/eventloop"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxMessageBytes fits the largest transaction in base64.
	maxMessageBytes = 2 * protocol.MaxTransactionSize
	// maxUnchargedBytes is less than a connection occupies anyway, so a message up to it needs no budget.
	maxUnchargedBytes = 4 << 10
	// readBufferBytes fits the request of a transfer.
	readBufferBytes = 512
	// maxUnwrittenBytes stops the reading of requests from a client that does not read the responses.
	maxUnwrittenBytes = 16 << 10
	// drainTimeout and maxDrainedBytes bound the input that is discarded after the gateway has failed a socket.
	drainTimeout    = 500 * time.Millisecond
	maxDrainedBytes = 1 << 20
)

var readBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}

// connection reads the frames of a socket.
type connection struct {
	*socket
	// silentSweepCount is the number of sweeps of the connectionSet since the latest message or control frame.
	silentSweepCount atomic.Int32
}

// serveInput handles messages until the socket ends or, in an event loop, until none has arrived. It then parks the
// connection, and the loop calls it again.
func (c *connection) serveInput() {
	defer c.recoverPanic()
	isParked := false
	defer func() {
		if !isParked { // Also after a panic.
			c.connections.removeConnection(c)
			c.outbox.closeConnection()
			c.cancelAllWatches()
		}
	}()
	err := c.readFrames()
	if isParked = err == nil; isParked {
		releaseTLSBuffers(c.outbox.connection)
		c.outbox.polled.Park(c.serveInput)
		return
	}
	c.cancelAllWatches()
	body, needsFrame := wsclose.BuildFrameBody(wsclose.DescribeSizeLimit(err, maxMessageBytes))
	if needsFrame {
		c.outbox.sendFrame(ws.OpClose, body)
	}
	c.outbox.waitForQueue(0)
	if _, hasClosed := errors.AsType[*wsclose.ClosedError](err); needsFrame && !hasClosed {
		// Closing with unread input would reset the connection, which can discard the Close frame at the client.
		_ = c.outbox.connection.SetReadDeadline(time.Now().Add(drainTimeout))
		_, _ = io.CopyN(io.Discard, c.outbox.connection, maxDrainedBytes)
	}
}

// readFrames returns the error that ends the socket, or nil if the connection can be parked.
func (c *connection) readFrames() error {
	input := readBuffers.Get().(*bufio.Reader)
	defer readBuffers.Put(input)
	defer input.Reset(nil)
	input.Reset(c.outbox.connection)
	var reader *wsutil.Reader
	for {
		c.outbox.waitForQueue(maxUnwrittenBytes)
		if hasInput, err := c.checkInput(input); !hasInput {
			return err
		}
		if reader == nil {
			reader = c.newFrameReader(input)
		}
		if err := c.readFrame(reader); err != nil {
			return err
		}
		c.silentSweepCount.Store(0)
	}
}

// checkInput reports true outside an event loop, where the reader has to block.
func (c *connection) checkInput(input *bufio.Reader) (hasInput bool, err error) {
	polled := c.outbox.polled
	if polled == nil || input.Buffered() > 0 {
		return true, nil
	}
	polled.SetNonblocking(true)
	defer polled.SetNonblocking(false)
	if _, err = input.Peek(1); errors.Is(err, eventloop.ErrWouldBlock) {
		return false, nil
	}
	return err == nil, err
}

func (c *connection) newFrameReader(input io.Reader) *wsutil.Reader {
	return &wsutil.Reader{
		Source:         input,
		State:          ws.StateServerSide,
		CheckUTF8:      true,
		MaxMessageSize: maxMessageBytes,
		OnIntermediate: c.answerControlFrame,
		// MaxMessageSize does not bound the number of empty fragments.
		OnContinuation: func(ws.Header, io.Reader) error { return admission.AdmitMessage(c.ctx) },
	}
}

// readFrame handles one control frame, or one message with all of its fragments.
func (c *connection) readFrame(reader *wsutil.Reader) error {
	header, err := reader.NextFrame()
	if err != nil {
		return err
	}
	if header.OpCode.IsControl() {
		return c.answerControlFrame(header, reader)
	}
	encoded, err := c.readPayload(header, reader)
	if err != nil {
		return err
	}
	return c.handleMessage(encoded)
}

// readPayload reads the message that header begins. An eviction from the budget fails the read.
func (c *connection) readPayload(header ws.Header, reader io.Reader) ([]byte, error) {
	if !header.Fin || header.Length > maxUnchargedBytes {
		abortRead := func() { _ = c.outbox.connection.SetReadDeadline(time.Unix(1, 0)) }
		lease := c.messageBudget.NewLease(caller.FromContext(c.ctx).Address, 0, abortRead)
		defer lease.Release()
		if !lease.ReserveBytes(maxMessageBytes) {
			return nil, fmt.Errorf("partial messages occupy the budget of %d bytes", messageBudgetBytes)
		}
		lease.SetEvictable(true)
	}
	return io.ReadAll(reader)
}

// answerControlFrame fails after a close frame, and if control frames exceed the request rate.
func (c *connection) answerControlFrame(header ws.Header, reader io.Reader) error {
	payload, err := wsclose.ReadControlPayload(header, reader)
	if err != nil {
		return err
	}
	if header.OpCode == ws.OpPing {
		c.outbox.waitForQueue(maxUnwrittenBytes)
		c.outbox.sendFrame(ws.OpPong, payload)
	}
	return admission.AdmitMessage(c.ctx)
}
