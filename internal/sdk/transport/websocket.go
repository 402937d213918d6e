package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"

	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
	"github.com/proofrelay/proofrelay/internal/apiserver/wsclose"
)

// MaxProofResponseSize fits two headers of the largest validator set, with their proofs. It bounds what a lying
// gateway can make the client buffer for one message of a socket.
const MaxProofResponseSize = 256 << 10

// acceptSuffix is the constant from which RFC 6455 derives the header Sec-WebSocket-Accept.
const acceptSuffix = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"

// messageBuffers holds the encoded form of a message only until Unmarshal has copied its fields.
var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// webSocket exchanges protobuf messages. One goroutine reads, and any may write.
type webSocket struct {
	stream     io.ReadWriteCloser
	reader     wsutil.Reader
	writeMutex sync.Mutex
	ping       pingState
	// silenceTimer sends a ping after maxSilence without a frame from the gateway.
	silenceTimer *time.Timer
}

func newWebSocket(stream io.ReadWriteCloser, input *bufio.Reader) *webSocket {
	s := &webSocket{stream: stream}
	s.reader = wsutil.Reader{Source: input, State: ws.StateClientSide, MaxMessageSize: MaxProofResponseSize, OnIntermediate: s.answerControlFrame}
	s.silenceTimer = time.AfterFunc(maxSilence, func() { s.sendPing() })
	return s
}

// dialWebSocket upgrades a request of httpClient, so that the caller's dialer, proxy and headers apply.
func dialWebSocket(ctx context.Context, httpClient *http.Client, url string) (*webSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	var nonce [16]byte
	_, _ = rand.Read(nonce[:]) // It never fails.
	key := base64.StdEncoding.EncodeToString(nonce[:])
	request.Header = http.Header{
		"Connection":            {"Upgrade"},
		"Upgrade":               {"websocket"},
		"Sec-Websocket-Version": {"13"},
		"Sec-Websocket-Key":     {key},
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if stream, ok := response.Body.(io.ReadWriteCloser); ok && isUpgradeAccepted(response, key) {
		if own, ok := stream.(*upgradedConnection); ok {
			return newWebSocket(stream, own.Reader), nil
		}
		return newWebSocket(stream, bufio.NewReader(stream)), nil
	}
	_ = response.Body.Close()
	switch {
	case response.StatusCode == http.StatusTooManyRequests || response.Header.Get("Retry-After") != "":
		return nil, fmt.Errorf("%w with HTTP status %d", ErrRefused, response.StatusCode)
	case response.StatusCode >= http.StatusBadGateway:
		return nil, fmt.Errorf("the gateway's proxy cannot reach it: HTTP status %d", response.StatusCode)
	default:
		return nil, ErrNoSocket
	}
}

// isUpgradeAccepted checks response as section 4.1 of RFC 6455 requires, for a request without extensions or subprotocols.
func isUpgradeAccepted(response *http.Response, key string) bool {
	digest := sha1.Sum([]byte(key + acceptSuffix))
	header := response.Header
	return response.StatusCode == http.StatusSwitchingProtocols &&
		strings.EqualFold(header.Get("Upgrade"), "websocket") &&
		httpguts.HeaderValuesContainsToken(header["Connection"], "upgrade") &&
		header.Get("Sec-Websocket-Accept") == base64.StdEncoding.EncodeToString(digest[:]) &&
		header.Get("Sec-Websocket-Extensions") == "" && header.Get("Sec-Websocket-Protocol") == ""
}

func (s *webSocket) writeMessage(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.writeFrame(ws.NewBinaryFrame(encoded))
}

// writeFrame closes the stream after a Close frame, and on a failure, because a partial frame corrupts it.
func (s *webSocket) writeFrame(frame ws.Frame) error {
	encoded := bytes.NewBuffer(make([]byte, 0, ws.MaxHeaderSize+len(frame.Payload)))
	_ = ws.WriteFrame(encoded, ws.MaskFrameInPlace(frame)) // A buffer accepts every write.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer time.AfterFunc(connectionTimeout, s.close).Stop()
	_, err := s.stream.Write(encoded.Bytes())
	if err != nil || frame.Header.OpCode == ws.OpClose {
		s.close()
	}
	return err
}

// readMessage also joins fragments and answers pings, both of which a proxy may introduce. It answers the gateway's
// Close frame or invalid input with a Close frame.
func (s *webSocket) readMessage(message proto.Message) error {
	err := wsclose.DescribeSizeLimit(s.decodeMessage(&s.reader, message), MaxProofResponseSize)
	if body, needsFrame := wsclose.BuildFrameBody(err); needsFrame {
		_ = s.writeFrame(ws.NewCloseFrame(body)) // err ends the session in any case.
	}
	return err
}

func (s *webSocket) decodeMessage(reader *wsutil.Reader, message proto.Message) error {
	header, err := s.readFrameHeader()
	for err == nil && header.OpCode.IsControl() {
		if err = s.answerControlFrame(header, reader); err == nil {
			header, err = s.readFrameHeader()
		}
	}
	if err != nil {
		return err
	}
	if header.OpCode != ws.OpBinary {
		return &wsclose.Failure{Status: ws.StatusUnsupportedData, Reason: "the message is text, expected binary"}
	}
	// A wallet holds no buffer while it waits for a message.
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(reader); err != nil {
		return err
	}
	if err := apicodec.Unmarshal(buffer.Bytes(), message); err != nil {
		return fmt.Errorf("%w: %w", &wsclose.Failure{Status: ws.StatusInvalidFramePayloadData, Reason: "the message is invalid"}, err)
	}
	return nil
}

// readFrameHeader measures the silence while it waits.
func (s *webSocket) readFrameHeader() (ws.Header, error) {
	s.silenceTimer.Reset(maxSilence)
	defer s.silenceTimer.Stop()
	return s.reader.NextFrame()
}

func (s *webSocket) answerControlFrame(header ws.Header, reader io.Reader) error {
	payload, err := wsclose.ReadControlPayload(header, reader)
	switch {
	case err != nil:
	case header.OpCode == ws.OpPing:
		_ = s.writeFrame(ws.NewPongFrame(payload)) // The next read reports a failure.
	default:
		s.ping.recordPong()
	}
	return err
}

func (s *webSocket) close() { _ = s.stream.Close() }
