// Package wsclosetest lists the frames that end a WebSocket, so that its two ends pass the same cases.
package wsclosetest

import (
	"bytes"
	"fmt"
	"io"

	"github.com/gobwas/ws"
)

// Case is the input of one end, and the status of the Close frame that must be its only answer.
type Case struct {
	Input []byte
	// ExpectedStatus is 0 for a Close frame without a payload.
	ExpectedStatus ws.StatusCode
}

// ReadCloseStatus returns the status of the next frame, or an error unless that is a Close frame.
func ReadCloseStatus(reader io.Reader) (ws.StatusCode, error) {
	header, err := ws.ReadHeader(reader)
	if err != nil {
		return 0, err
	}
	if header.OpCode != ws.OpClose || header.Length > ws.MaxControlFramePayloadSize {
		return 0, fmt.Errorf("the frame has the header %+v, expected a Close frame", header)
	}
	payload := make([]byte, header.Length)
	_, err = io.ReadFull(reader, payload)
	ws.Cipher(payload, header.Mask, 0) // The mask of an unmasked frame is zero.
	status, _ := ws.ParseCloseFrameData(payload)
	return status, err
}

// ListCases returns the cases by name. message is a valid binary message, which must have no effect in any of them.
// isMasked is true for the input of a server.
func ListCases(message []byte, isMasked bool) map[string]Case {
	encodeFrames := func(frames ...ws.Frame) []byte {
		var encoded bytes.Buffer
		for _, frame := range frames {
			if isMasked {
				frame = ws.MaskFrame(frame)
			}
			encoded.Write(ws.MustCompileFrame(frame))
		}
		return encoded.Bytes()
	}
	newClose := func(status ws.StatusCode, reason string) ws.Frame {
		return ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason))
	}
	fragment := ws.NewFrame(ws.OpBinary, false, message)
	withReservedBit := ws.NewBinaryFrame(message)
	withReservedBit.Header.Rsv = 1
	wronglyMasked := ws.NewBinaryFrame(message)
	if !isMasked {
		wronglyMasked = ws.MaskFrame(wronglyMasked)
	}
	return map[string]Case{
		"close inside a fragmented message": {encodeFrames(fragment, newClose(1000, "")), 1000},
		"close without a status":            {encodeFrames(ws.NewCloseFrame(nil)), 0},
		"close with a registered status":    {encodeFrames(newClose(1013, "")), 1013},
		"close with a private status":       {encodeFrames(newClose(4999, "reason")), 4999},
		"close with status 999":             {encodeFrames(newClose(999, "")), 1002},
		"close with status 1005":            {encodeFrames(newClose(1005, "")), 1002},
		"close with status 5000":            {encodeFrames(newClose(5000, "")), 1002},
		"close with one byte":               {encodeFrames(ws.NewCloseFrame([]byte{3})), 1002},
		"close with invalid UTF-8":          {encodeFrames(newClose(1000, "\xff")), 1007},
		"reserved opcode":                   {encodeFrames(ws.NewFrame(3, true, message)), 1002},
		"reserved bit":                      {encodeFrames(withReservedBit), 1002},
		"wrong masking":                     {ws.MustCompileFrame(wronglyMasked), 1002},
		"continuation without a message":    {encodeFrames(ws.NewFrame(ws.OpContinuation, true, message)), 1002},
		"message inside a message":          {encodeFrames(fragment, ws.NewBinaryFrame(nil)), 1002},
		"fragmented ping":                   {encodeFrames(ws.NewFrame(ws.OpPing, false, nil)), 1002},
		"ping of 126 bytes":                 {encodeFrames(ws.NewPingFrame(make([]byte, 126))), 1002},
		"length above 63 bits":              {append([]byte{0x82, 0xff, 0x80}, make([]byte, 11)...), 1002},
	}
}
