package wire

import "encoding/binary"

const (
	wireTypeVarint  = 0
	wireTypeFixed64 = 1
	wireTypeBytes   = 2
)

// protobufMessage holds a message's fields by number. CometBFT's headers and commits use only two wire types.
type protobufMessage struct {
	varints map[uint64]uint64
	bytes   map[uint64][][]byte
}

// parseProtobuf decodes a nested protobuf message. Its errors become r's.
func (r *reader) parseProtobuf(encoded []byte) protobufMessage {
	message := protobufMessage{varints: map[uint64]uint64{}, bytes: map[uint64][][]byte{}}
	fields := &reader{rest: encoded}
	for len(fields.rest) > 0 {
		switch tag := fields.readUint(); tag & 7 {
		case wireTypeVarint:
			message.varints[tag>>3] = fields.readUint()
		case wireTypeBytes:
			message.bytes[tag>>3] = append(message.bytes[tag>>3], fields.readBytes())
		default:
			fields.setError("unexpected wire type %d", tag&7)
		}
	}
	if fields.err != nil {
		r.setError("protobuf: %w", fields.err)
	}
	return message
}

func (m protobufMessage) getBytes(number uint64) []byte {
	if len(m.bytes[number]) == 0 {
		return nil
	}
	return m.bytes[number][0]
}

// The field encoders omit zero values, as proto3 does.

func encodeBytesField(number byte, value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	return appendString([]byte{number<<3 | wireTypeBytes}, string(value))
}

func encodeVarintField(number byte, value uint64) []byte {
	if value == 0 {
		return nil
	}
	return binary.AppendUvarint([]byte{number<<3 | wireTypeVarint}, value)
}

func encodeFixed64Field(number byte, value uint64) []byte {
	if value == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64([]byte{number<<3 | wireTypeFixed64}, value)
}
