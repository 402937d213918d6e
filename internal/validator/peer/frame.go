package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync/atomic"
)

type frameKind uint8

const (
	kindKeepalive frameKind = iota
	kindMessage
	kindRequest
	kindResponse
	kindError
)

const (
	// frameHeaderBytes covers kind (1), message type (1), request ID (8) and payload length (4).
	frameHeaderBytes = 14
	maxErrorBytes    = 512

	initialPayloadBytes = 32 * kibibyte
	payloadGrowthFactor = 32
)

// frame is the unit of transmission. requestID pairs a response or an error with its request.
type frame struct {
	kind        frameKind
	messageType MessageType
	requestID   uint64
	payload     []byte
}

// checkSize returns an error unless the frame's kind and type allow a payload of payloadBytes.
func (f frame) checkSize(payloadBytes int) error {
	spec, isKnown := typeSpecs[f.messageType]
	if !isKnown && f.kind != kindKeepalive {
		return fmt.Errorf("message type %d is unknown", uint8(f.messageType))
	}
	var limit int
	switch f.kind {
	case kindKeepalive:
	case kindMessage, kindRequest:
		limit = spec.maxBytes
	case kindResponse:
		limit = spec.maxResponseBytes
	case kindError:
		limit = maxErrorBytes
	default:
		return fmt.Errorf("frame kind %d is unknown", f.kind)
	}
	if payloadBytes < 0 || payloadBytes > limit {
		return fmt.Errorf("%w: %s has %d bytes, limit %d", ErrTooLarge, f.messageType, payloadBytes, limit)
	}
	return nil
}

// newReply returns the response frame for request, or an error frame if err is not nil or payload
// exceeds the limit.
func newReply(request frame, payload []byte, err error) frame {
	reply := frame{kind: kindResponse, messageType: request.messageType, requestID: request.requestID, payload: payload}
	if err == nil {
		err = reply.checkSize(len(payload))
	}
	if err != nil {
		text := err.Error()
		reply.kind = kindError
		reply.payload = []byte(text[:min(len(text), maxErrorBytes)])
	}
	return reply
}

func writeFrame(writer io.Writer, outgoing frame) error {
	header := [frameHeaderBytes]byte{byte(outgoing.kind), byte(outgoing.messageType)}
	binary.BigEndian.PutUint64(header[2:], outgoing.requestID)
	binary.BigEndian.PutUint32(header[10:], uint32(len(outgoing.payload)))
	if _, err := writer.Write(header[:]); err != nil {
		return err
	}
	_, err := writer.Write(outgoing.payload)
	return err
}

// readFrame checks the declared length against the type's limit before it allocates the payload. It adds the
// bytes of a response to responseByteCount as they arrive.
func readFrame(reader io.Reader, responseByteCount *atomic.Uint64) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	incoming := frame{
		kind:        frameKind(header[0]),
		messageType: MessageType(header[1]),
		requestID:   binary.BigEndian.Uint64(header[2:]),
	}
	payloadBytes := int(binary.BigEndian.Uint32(header[10:]))
	if err := incoming.checkSize(payloadBytes); err != nil {
		return frame{}, err
	}
	if incoming.kind == kindResponse {
		reader = countingReader{reader, responseByteCount}
	}
	var err error
	incoming.payload, err = readPayload(reader, payloadBytes)
	return incoming, err
}

type countingReader struct {
	reader    io.Reader
	byteCount *atomic.Uint64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.reader.Read(buffer)
	r.byteCount.Add(uint64(byteCount))
	return byteCount, err
}

// readPayload allocates at most payloadGrowthFactor times the bytes that have arrived, so a declared
// length alone occupies little memory.
func readPayload(reader io.Reader, payloadBytes int) ([]byte, error) {
	payload := []byte{}
	for len(payload) < payloadBytes {
		grown := make([]byte, min(payloadBytes, max(initialPayloadBytes, payloadGrowthFactor*len(payload))))
		if _, err := io.ReadFull(reader, grown[copy(grown, payload):]); err != nil {
			return nil, err
		}
		payload = grown
	}
	return payload, nil
}
