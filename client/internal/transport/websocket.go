package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"google.golang.org/protobuf/proto"

	"github.com/proofrelay/proofrelay/internal/apiserver/apicodec"
)

// MaxProofResponseSize fits two headers of the largest validator set, with their proofs. It bounds what a lying
// gateway can make the client buffer for one message of a socket.
const MaxProofResponseSize = 256 << 10

// messageBuffers holds the encoded form of a message only until Unmarshal has copied its fields.
var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}

// webSocket exchanges protobuf messages. One goroutine reads, and any may write.
type webSocket struct {
	stream     io.ReadWriteCloser
	reader     *bufio.Reader
	writeMutex sync.Mutex
	ping       pingState
}

// dialWebSocket upgrades a request of httpClient, so that the caller's dialer, proxy and headers apply.
func dialWebSocket(ctx context.Context, httpClient *http.Client, url string) (*webSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	var key [16]byte
	_, _ = rand.Read(key[:]) // It never fails.
	request.Header = http.Header{
		"Connection":            {"Upgrade"},
		"Upgrade":               {"websocket"},
		"Sec-Websocket-Version": {"13"},
		"Sec-Websocket-Key":     {base64.StdEncoding.EncodeToString(key[:])},
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if stream, ok := response.Body.(io.ReadWriteCloser); ok && response.StatusCode == http.StatusSwitchingProtocols {
		if own, ok := stream.(*upgradedConnection); ok {
			return &webSocket{stream: stream, reader: own.Reader}, nil
		}
		return &webSocket{stream: stream, reader: bufio.NewReader(stream)}, nil
	}
	_ = response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests || response.StatusCode >= http.StatusBadGateway {
		return nil, fmt.Errorf("%w with HTTP status %d", ErrRefused, response.StatusCode)
	}
	return nil, ErrNoSocket
}

func (s *webSocket) writeMessage(message proto.Message) error {
	encoded, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	return s.writeFrame(ws.NewBinaryFrame(encoded))
}

// writeFrame closes the stream on a failure, because a partial frame corrupts it.
func (s *webSocket) writeFrame(frame ws.Frame) error {
	encoded := bytes.NewBuffer(make([]byte, 0, ws.MaxHeaderSize+len(frame.Payload)))
	_ = ws.WriteFrame(encoded, ws.MaskFrameInPlace(frame)) // A buffer accepts every write.
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer time.AfterFunc(connectionTimeout, s.close).Stop()
	_, err := s.stream.Write(encoded.Bytes())
	if err != nil {
		s.close()
	}
	return err
}

// readMessage also joins fragments and answers pings, both of which a proxy may introduce.
func (s *webSocket) readMessage(message proto.Message) error {
	// A waiting wallet must not hold a buffer.
	if _, err := s.reader.Peek(1); err != nil {
		return err
	}
	buffer := messageBuffers.Get().(*[]byte)
	defer messageBuffers.Put(buffer)
	encoded := (*buffer)[:0]
	for {
		header, err := ws.ReadHeader(s.reader)
		if err != nil {
			return err
		}
		if header.Length > int64(MaxProofResponseSize-len(encoded)) {
			return fmt.Errorf("a message of the socket exceeds %d bytes", MaxProofResponseSize)
		}
		offset := len(encoded)
		encoded = append(encoded, make([]byte, header.Length)...)
		if _, err := io.ReadFull(s.reader, encoded[offset:]); err != nil {
			return err
		}
		switch {
		case header.OpCode == ws.OpClose:
			return io.EOF
		case header.OpCode.IsControl():
			switch header.OpCode {
			case ws.OpPing:
				_ = s.writeFrame(ws.NewPongFrame(encoded[offset:])) // The next read reports a failure.
			case ws.OpPong:
				s.ping.recordPong()
			}
			encoded = encoded[:offset]
		case header.Fin:
			*buffer = encoded
			return apicodec.Unmarshal(encoded, message)
		}
	}
}

func (s *webSocket) close() { _ = s.stream.Close() }
