// Package wsclose is the closing handshake of RFC 6455, for both ends of the wallet socket.
//
// A reader passes each control frame to ReadControlPayload, and the error that ends its reading to BuildFrameBody. A
// Close frame is an error that never equals io.EOF, because wsutil.Reader would report that as the end of the
// fragmented message which the frame interrupts.
package wsclose

import (
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// These statuses were registered after RFC 6455, and package ws rejects them.
const (
	statusServiceRestart ws.StatusCode = 1012
	statusBadGateway     ws.StatusCode = 1014
)

// Failure is a message that the receiver refuses with a Close frame.
type Failure struct {
	Status ws.StatusCode
	Reason string
}

func (f *Failure) Error() string { return f.Reason }

// ClosedError is a valid Close frame of the peer. Status is ws.StatusNoStatusRcvd if the frame had no payload.
type ClosedError struct{ Status ws.StatusCode }

func (e *ClosedError) Error() string {
	return fmt.Sprintf("the peer closed the socket with status %d", e.Status)
}

// ReadControlPayload returns the payload of a Ping or Pong frame. For a Close frame it always returns an error.
func ReadControlPayload(header ws.Header, reader io.Reader) ([]byte, error) {
	payload := make([]byte, header.Length)
	if _, err := io.ReadFull(reader, payload); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, err
	}
	if header.OpCode == ws.OpClose {
		return nil, parseClosePayload(payload)
	}
	return payload, nil
}

func parseClosePayload(payload []byte) error {
	if len(payload) == 0 {
		return &ClosedError{Status: ws.StatusNoStatusRcvd}
	}
	status, reason := ws.ParseCloseFrameData(payload) // A payload of one byte gives status 0.
	isRegisteredLater := status >= statusServiceRestart && status <= statusBadGateway
	switch {
	case status > ws.StatusRangePrivate.Max || (!isRegisteredLater && ws.CheckCloseFrameData(status, "") != nil):
		return &Failure{Status: ws.StatusProtocolError, Reason: fmt.Sprintf("the Close frame has the invalid status %d", status)}
	case !utf8.ValidString(reason):
		return wsutil.ErrInvalidUTF8
	default:
		return &ClosedError{Status: status}
	}
}

// BuildFrameBody returns the payload of the Close frame that answers err. needsFrame is false if err is not about
// what the peer sent, for example if the connection has failed.
func BuildFrameBody(err error) (body []byte, needsFrame bool) {
	if closed, ok := errors.AsType[*ClosedError](err); ok {
		if closed.Status == ws.StatusNoStatusRcvd {
			return nil, true
		}
		return ws.NewCloseFrameBody(closed.Status, ""), true
	}
	if failure, ok := errors.AsType[*Failure](err); ok {
		return ws.NewCloseFrameBody(failure.Status, failure.Reason), true
	}
	switch _, isProtocolError := errors.AsType[ws.ProtocolError](err); {
	case isProtocolError, errors.Is(err, ws.ErrHeaderLengthMSB):
		return ws.NewCloseFrameBody(ws.StatusProtocolError, err.Error()), true
	case errors.Is(err, wsutil.ErrInvalidUTF8):
		return ws.NewCloseFrameBody(ws.StatusInvalidFramePayloadData, err.Error()), true
	default:
		return nil, false
	}
}

// DescribeSizeLimit turns wsutil.ErrMessageTooLarge into a Failure that names maxBytes, and returns any other err.
func DescribeSizeLimit(err error, maxBytes int) error {
	if errors.Is(err, wsutil.ErrMessageTooLarge) {
		return &Failure{Status: ws.StatusMessageTooBig, Reason: fmt.Sprintf("the message exceeds the limit of %d bytes", maxBytes)}
	}
	return err
}
