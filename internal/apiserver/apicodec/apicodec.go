// Package apicodec has the Connect codecs of the API's servers and clients. They check what a message
// would occupy in memory before they unmarshal it: an empty list element takes 2 bytes on the wire
// and over 100 in memory, so a limit on received bytes alone bounds nothing.
package apicodec

import (
	"bytes"
	"fmt"
	"math"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// maxFieldsPerElement allows for the commas in JSON that separate fields and not list elements.
const maxFieldsPerElement = 8

// maxUncheckedBytes of input cannot reach FixedOverheadBytes, even if each 2 bytes are an empty message of the API's largest
// type. That covers all messages of a wallet, whose check would cost a third of their unmarshaling.
const maxUncheckedBytes = 8 << 10

// WithHandlerCodecs returns the protobuf and JSON codecs of a server. They refuse a request with far
// more than maxElements list elements; the handler still checks the exact limit, and names the field.
// An unknown JSON field is an error, since ignoring a misspelt one would change the request's meaning.
func WithHandlerCodecs(maxElements int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(binaryCodec{maxElements: maxElements}),
		connect.WithCodec(jsonCodec{name: "json", maxElements: maxElements}),
		connect.WithCodec(jsonCodec{name: "json; charset=utf-8", maxElements: maxElements}),
	)
}

// WithClientCodec bounds a client's responses by maxResponseBytes on the wire, and as Unmarshal does
// in memory. It disables compression, with which a server would send a fraction of what it costs the client.
func WithClientCodec(maxResponseBytes int) connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithCodec(binaryCodec{maxElements: math.MaxInt}),
		connect.WithReadMaxBytes(maxResponseBytes),
		connect.WithAcceptCompression("gzip", nil, nil),
	)
}

// Unmarshal is proto.Unmarshal for untrusted input. It fails, without allocating, if the structs and
// slices of message would exceed FixedOverheadBytes plus OverheadPerWireByte for each encoded byte.
func Unmarshal(encoded []byte, message proto.Message) error {
	return binaryCodec{maxElements: math.MaxInt}.Unmarshal(encoded, message)
}

type binaryCodec struct{ maxElements int }

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(message any) ([]byte, error) {
	return proto.Marshal(message.(proto.Message))
}

func (c binaryCodec) Unmarshal(encoded []byte, target any) error {
	message := target.(proto.Message)
	// Each list element takes at least one byte.
	if len(encoded) > maxUncheckedBytes || len(encoded)/maxFieldsPerElement > c.maxElements {
		descriptor := message.ProtoReflect().Descriptor()
		estimate := sizeEstimate{maxElements: c.maxElements, maxBytes: FixedOverheadBytes + OverheadPerWireByte*len(encoded)}
		if err := estimate.addMessage(encoded, descriptor, 0); err != nil {
			return fmt.Errorf("%s of %d bytes: %w", descriptor.Name(), len(encoded), err)
		}
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

type jsonCodec struct {
	name        string
	maxElements int
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (c jsonCodec) Unmarshal(encoded []byte, message any) error {
	if valueCount := bytes.Count(encoded, []byte{','}); valueCount/maxFieldsPerElement > c.maxElements {
		return fmt.Errorf("has %d fields and list elements, but a list is limited to %d", valueCount, c.maxElements)
	}
	return protojson.Unmarshal(encoded, message.(proto.Message))
}
