package walletsocket

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
	"github.com/proofrelay/proofrelay/internal/gateway/service"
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

// socket is one wallet's connection.
type socket struct {
	*Handler
	ctx      context.Context
	usesJSON bool
	outbox   *outbox
	// runningCount is the share of backgroundRequests. Only the reader increases it.
	runningCount atomic.Int32

	mutex   sync.Mutex
	watches map[uint32]*service.Watch
}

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
		s.outbox.sendFrame(ws.OpClose, body, nil)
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
		request, err := s.decodeRequest(encoded)
		if err != nil {
			return &wsclose.Failure{
				Status: ws.StatusInvalidFramePayloadData, Reason: "the message is not a WalletRequest in the socket's encoding",
			}
		}
		if err := s.startRequest(request); err != nil {
			s.sendResult(request.GetRequestId(), nil, err)
		}
	}
}

// recoverPanic limits the effect of a request's panic to its own connection, as net/http does.
func (s *socket) recoverPanic() {
	if value := recover(); value != nil {
		s.Server.LogPanic(Pattern, value)
		s.outbox.closeConnection()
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
		s.outbox.sendFrame(ws.OpPong, payload, nil)
	}
	return admission.AdmitMessage(s.ctx)
}

// decodeRequest needs no bound besides maxMessageBytes, because a WalletRequest has no list.
func (s *socket) decodeRequest(encoded []byte) (*proofrelayv1.WalletRequest, error) {
	request := new(proofrelayv1.WalletRequest)
	if s.usesJSON {
		return request, protojson.Unmarshal(encoded, request)
	}
	return request, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, request)
}

// sendResult sends response, or err if that is set.
func (s *socket) sendResult(requestID uint32, response *proofrelayv1.WalletResponse, err error) {
	if err != nil {
		response = s.describeError(err)
	}
	s.sendResponse(requestID, response, nil)
}

// sendResponse releases lease, which may be nil, once response is written.
func (s *socket) sendResponse(requestID uint32, response *proofrelayv1.WalletResponse, lease *capacity.Lease) {
	response.RequestId = requestID
	// Marshaling fails only for invalid UTF-8, which describeError and apiserver.ConvertRejection replace.
	if s.usesJSON {
		encoded, _ := protojson.Marshal(response)
		s.outbox.sendFrame(ws.OpText, encoded, lease)
		return
	}
	scratch := bufferPool.Get().(*bytes.Buffer)
	defer recycleBuffer(scratch)
	scratch.Grow(proto.Size(response))
	encoded, _ := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(scratch.AvailableBuffer(), response)
	s.outbox.sendFrame(ws.OpBinary, encoded, lease)
}

func (s *socket) describeError(err error) *proofrelayv1.WalletResponse {
	converted, _ := errors.AsType[*connect.Error](s.Server.ConvertError(Pattern, err))
	retryDelay, _ := client.GetRetryDelay(converted)
	return &proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Error{Error: &proofrelayv1.WalletError{
		Code:         converted.Code().String(),
		Message:      strings.ToValidUTF8(converted.Message(), "\uFFFD"),
		RetryDelayMs: uint32(retryDelay.Milliseconds()),
	}}}
}
