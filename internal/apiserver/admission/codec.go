package admission

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// WithElementLimit refuses a request with far more than maxElements list elements before decoding it.
// An empty element takes 2 bytes on the wire and at least 24 in memory, so a limit on bytes alone
// would let a request allocate many times its size. The handler still checks the exact limit.
func WithElementLimit(maxElements int) connect.HandlerOption {
	binaryCodec := limitedCodec{"proto", maxElements, countTopLevelFields, proto.Marshal, proto.Unmarshal}
	jsonCodec := limitedCodec{"json", maxElements, countCommas, protojson.Marshal, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal}
	charsetCodec := jsonCodec
	charsetCodec.name = "json; charset=utf-8"
	return connect.WithHandlerOptions(connect.WithCodec(binaryCodec), connect.WithCodec(jsonCodec), connect.WithCodec(charsetCodec))
}

// maxFieldsPerElement allows for the fields that the count includes besides the elements themselves.
const maxFieldsPerElement = 8

type limitedCodec struct {
	name        string
	maxElements int
	countFields func([]byte) int
	marshal     func(proto.Message) ([]byte, error)
	unmarshal   func([]byte, proto.Message) error
}

func (c limitedCodec) Name() string { return c.name }

func (c limitedCodec) Marshal(message any) ([]byte, error) { return c.marshal(message.(proto.Message)) }

func (c limitedCodec) Unmarshal(encoded []byte, message any) error {
	if fieldCount := c.countFields(encoded); fieldCount > c.maxElements*maxFieldsPerElement {
		return fmt.Errorf("request has %d fields and list elements, but a list is limited to %d", fieldCount, c.maxElements)
	}
	return c.unmarshal(encoded, message.(proto.Message))
}

func countCommas(encoded []byte) int { return bytes.Count(encoded, []byte{','}) }

// countTopLevelFields counts up to the first malformed field, at which decoding stops too.
func countTopLevelFields(encoded []byte) (count int) {
	for {
		_, _, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return count
		}
		encoded, count = encoded[length:], count+1
	}
}
