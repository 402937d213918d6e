package cluster

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// Fields of a WebSocket frame, from RFC 6455.
const (
	finalTextFrame = 0x81
	closeFrame     = 0x88
	maskFlag       = 0x80
	length16       = 126
	length64       = 127
)

// WatchOverSocket sends a watch over a gateway's wallet socket, and passes each JSON update to handleUpdate.
func (e *Endpoint) WatchOverSocket(ctx context.Context, watch Request, handleUpdate func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, httpClient.Timeout)
	defer cancel()
	message, err := json.Marshal(Request{"requestId": 1, "watch": watch})
	if err != nil {
		return err
	}
	socket, err := e.openSocket(ctx)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if _, err := socket.Write(encodeFrame(message)); err != nil {
		return errors.Join(ErrNoAnswer, err)
	}
	for {
		var response struct {
			HasMore       bool
			Error, Update json.RawMessage
		}
		if message, err = readFrame(socket); err != nil {
			return err
		}
		if err := json.Unmarshal(message, &response); err != nil {
			return err
		}
		if response.Error != nil {
			return convertFailure(response.Error)
		}
		if err := handleUpdate(response.Update); err != nil || !response.HasMore {
			return err
		}
	}
}

func (e *Endpoint) openSocket(ctx context.Context) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+e.APIAddress+"/v1/wallet?encoding=json", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", "websocket")
	request.Header.Set("Sec-WebSocket-Version", "13")
	request.Header.Set("Sec-WebSocket-Key", base64.StdEncoding.EncodeToString([]byte(rand.Text()[:16])))
	response, err := httpClient.Transport.RoundTrip(request)
	if err != nil {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	if socket, isUpgraded := response.Body.(io.ReadWriteCloser); isUpgraded {
		return socket, nil
	}
	defer response.Body.Close()
	err = fmt.Errorf("the wallet socket answered with HTTP status %d", response.StatusCode)
	if response.StatusCode == http.StatusTooManyRequests {
		err = errors.Join(ErrNoAnswer, err)
	}
	return nil, err
}

// encodeFrame requires a message of 126 to 65,535 bytes, which every watch with a transaction is.
func encodeFrame(message []byte) []byte {
	mask := rand.Text()[:4]
	frame := append(binary.BigEndian.AppendUint16([]byte{finalTextFrame, maskFlag | length16}, uint16(len(message))), mask...)
	for index, value := range message {
		frame = append(frame, value^mask[index%len(mask)])
	}
	return frame
}

func readFrame(socket io.Reader) ([]byte, error) {
	var err error
	readBytes := func(count uint64) []byte {
		buffer := make([]byte, count)
		if err == nil {
			_, err = io.ReadFull(socket, buffer)
		}
		return buffer
	}
	prefix := readBytes(2)
	length := uint64(prefix[1])
	switch length {
	case length16:
		length = uint64(binary.BigEndian.Uint16(readBytes(2)))
	case length64:
		length = binary.BigEndian.Uint64(readBytes(8))
	}
	message := readBytes(length)
	if err != nil || prefix[0] == closeFrame {
		return nil, errors.Join(ErrNoAnswer, err)
	}
	if prefix[0] != finalTextFrame {
		return nil, fmt.Errorf("the wallet socket sent a frame that starts with %#x, expected %#x", prefix[0], finalTextFrame)
	}
	return message, nil
}
