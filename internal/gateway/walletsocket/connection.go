package walletsocket

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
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
	idleTimeout       = 5 * time.Minute
	// drainTimeout and maxDrainedBytes bound the input that is discarded after the gateway has failed a socket.
	drainTimeout    = 500 * time.Millisecond
	maxDrainedBytes = 1 << 20
)

// serveRequests returns when the client has left or broken the protocol.
func (s *socket) serveRequests() {
	defer s.recoverPanic()
	defer s.outbox.closeConnection()
	defer context.AfterFunc(s.ctx, s.outbox.closeConnection)()
	defer s.cancelAllWatches() // Also after a panic.
	err := s.readRequests()
	s.cancelAllWatches()
	body, needsFrame := wsclose.BuildFrameBody(err)
	if needsFrame {
		s.outbox.sendFrame(ws.OpClose, nil, body)
	}
	s.outbox.waitForQueue(0)
	if _, hasClosed := errors.AsType[*wsclose.ClosedError](err); needsFrame && !hasClosed {
		// Closing with unread input would reset the connection, which can discard the Close frame at the client.
		_ = s.outbox.connection.SetReadDeadline(time.Now().Add(drainTimeout))
		_, _ = io.CopyN(io.Discard, s.outbox.connection, maxDrainedBytes)
	}
}

// readRequests starts each request, and returns the error that ends the socket.
func (s *socket) readRequests() error {
	reader := &wsutil.Reader{
		Source:         bufio.NewReaderSize(s.outbox.connection, readBufferBytes),
		State:          ws.StateServerSide,
		CheckUTF8:      true,
		MaxMessageSize: maxMessageBytes,
		OnIntermediate: s.answerControlFrame,
		// MaxMessageSize does not bound the number of empty fragments.
		OnContinuation: func(ws.Header, io.Reader) error { return admission.AdmitMessage(s.ctx) },
	}
	for {
		s.outbox.waitForQueue(maxUnwrittenBytes)
		_ = s.outbox.connection.SetReadDeadline(time.Now().Add(idleTimeout))
		encoded, err := s.readMessage(reader)
		if err != nil {
			return wsclose.DescribeSizeLimit(err, maxMessageBytes)
		}
		if err := s.handleMessage(encoded); err != nil {
			return err
		}
	}
}

func (s *socket) readMessage(reader *wsutil.Reader) ([]byte, error) {
	for {
		header, err := reader.NextFrame()
		if err != nil {
			return nil, err
		}
		if !header.OpCode.IsControl() {
			return s.readPayload(header, reader)
		}
		if err := s.answerControlFrame(header, reader); err != nil {
			return nil, err
		}
	}
}

// readPayload reads the message that header begins. An eviction from the budget fails the read.
func (s *socket) readPayload(header ws.Header, reader io.Reader) ([]byte, error) {
	if !header.Fin || header.Length > maxUnchargedBytes {
		abortRead := func() { _ = s.outbox.connection.SetReadDeadline(time.Unix(1, 0)) }
		lease := s.messageBudget.NewLease(caller.FromContext(s.ctx).Address, 0, abortRead)
		defer lease.Release()
		if !lease.ReserveBytes(maxMessageBytes) {
			return nil, fmt.Errorf("partial messages occupy the budget of %d bytes", messageBudgetBytes)
		}
		lease.SetEvictable(true)
	}
	return io.ReadAll(reader)
}

// answerControlFrame fails after a close frame, and if control frames exceed the request rate.
func (s *socket) answerControlFrame(header ws.Header, reader io.Reader) error {
	payload, err := wsclose.ReadControlPayload(header, reader)
	if err != nil {
		return err
	}
	if header.OpCode == ws.OpPing {
		s.outbox.waitForQueue(maxUnwrittenBytes)
		s.outbox.sendFrame(ws.OpPong, nil, payload)
	}
	return admission.AdmitMessage(s.ctx)
}
