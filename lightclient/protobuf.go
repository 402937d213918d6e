package lightclient

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// CometBFT's generated messages would link gRPC and testify into every verifier, so the few that a header
// needs are encoded with protowire. reference_test.go compares the result with CometBFT's.

// message is an encoded protobuf message. The append methods must be called, and the read methods consume
// fields, in ascending order of field number.
//
// A read never fails: it returns zero unless the expected field is next. DecodeHeader encodes the values again
// and compares the bytes, which rejects malformed, unknown, reordered and non-minimal fields alike.
type message []byte

func (m message) appendInteger(number protowire.Number, value uint64) message {
	if value == 0 {
		return m
	}
	return protowire.AppendVarint(protowire.AppendTag(m, number, protowire.VarintType), value)
}

func (m message) appendFixed64(number protowire.Number, value uint64) message {
	if value == 0 {
		return m
	}
	return protowire.AppendFixed64(protowire.AppendTag(m, number, protowire.Fixed64Type), value)
}

func (m message) appendBytes(number protowire.Number, value []byte) message {
	if len(value) == 0 {
		return m
	}
	return m.appendMessage(number, value)
}

// appendMessage includes an empty value too, as CometBFT does for a field that is not nullable.
func (m message) appendMessage(number protowire.Number, value message) message {
	return protowire.AppendBytes(protowire.AppendTag(m, number, protowire.BytesType), value)
}

func (m message) appendTimeFields(instant time.Time) message {
	return m.appendInteger(1, uint64(instant.Unix())).appendInteger(2, uint64(instant.Nanosecond()))
}

func (m message) appendTime(number protowire.Number, instant time.Time) message {
	return m.appendMessage(number, make(message, 0, 24).appendTimeFields(instant))
}

// hasField reports whether the next field has the given number, which must be below 16, and type.
func (m message) hasField(number protowire.Number, wireType protowire.Type) bool {
	return len(m) > 0 && uint64(m[0]) == protowire.EncodeTag(number, wireType)
}

func readField[T any](m *message, number protowire.Number, wireType protowire.Type, consume func([]byte) (T, int)) (value T) {
	if !m.hasField(number, wireType) {
		return value
	}
	value, size := consume((*m)[1:])
	if size < 0 {
		*m = nil
	} else {
		*m = (*m)[1+size:]
	}
	return value
}

func (m *message) readInteger(number protowire.Number) uint64 {
	return readField(m, number, protowire.VarintType, protowire.ConsumeVarint)
}

func (m *message) readBytes(number protowire.Number) []byte {
	return readField(m, number, protowire.BytesType, protowire.ConsumeBytes)
}

// readTime returns the zero time for one outside the years 1 to 9999, which protobuf forbids.
func (m *message) readTime(number protowire.Number) time.Time {
	const minSeconds, maxSeconds = -62135596800, 253402300799
	fields := message(m.readBytes(number))
	seconds := int64(fields.readInteger(1))
	if seconds < minSeconds || seconds > maxSeconds {
		return time.Time{}
	}
	return time.Unix(seconds, int64(fields.readInteger(2)%uint64(time.Second))).UTC()
}
