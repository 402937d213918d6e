package apicodec

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The memory that a decoded message may take besides the contents of its strings and byte fields.
const (
	FixedOverheadBytes  = 4 << 20
	OverheadPerWireByte = 4
)

// Upper bounds of sizes in generated code.
const (
	// messageHeaderBytes is a struct's internal fields and the pointer to it.
	messageHeaderBytes = 48
	sliceHeaderBytes   = 24
	scalarBytes        = 8
	maxNestingDepth    = 16
)

// sizeEstimate sums what unmarshalling would retain, and stops at the first exceeded limit.
type sizeEstimate struct {
	maxElements  int
	maxBytes     int
	elementCount int
	byteCount    int
}

func (e *sizeEstimate) addMessage(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) error {
	if depth > maxNestingDepth {
		return fmt.Errorf("nests more than %d messages", maxNestingDepth)
	}
	fields := descriptor.Fields()
	e.byteCount += messageHeaderBytes
	for index := range fields.Len() {
		e.byteCount += getValueSize(fields.Get(index))
	}
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field := fields.ByNumber(number); field != nil {
			var payload []byte
			if wireType == protowire.BytesType {
				_, _, tagLength := protowire.ConsumeTag(encoded)
				payload, _ = protowire.ConsumeBytes(encoded[tagLength:])
			}
			if err := e.addField(payload, field, depth); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}

// addField adds one occurrence of field. payload is empty unless the value is length-delimited.
func (e *sizeEstimate) addField(payload []byte, field protoreflect.FieldDescriptor, depth int) error {
	if field.Message() != nil {
		if err := e.addMessage(payload, field.Message(), depth+1); err != nil {
			return err
		}
	}
	if field.Cardinality() == protoreflect.Repeated {
		valueCount := 1
		if field.Message() == nil && getValueSize(field) == scalarBytes {
			valueCount = max(1, countPackedValues(payload, field.Kind()))
		}
		e.elementCount += valueCount
		e.byteCount += valueCount * getValueSize(field)
	}
	if e.elementCount/maxFieldsPerElement > e.maxElements {
		return fmt.Errorf("has at least %d list elements, but a list is limited to %d", e.elementCount, e.maxElements)
	}
	if e.byteCount > e.maxBytes {
		return fmt.Errorf("has list elements that would take more than %d bytes of memory", e.maxBytes)
	}
	return nil
}

// countPackedValues returns an upper bound of the number of values of kind in payload.
func countPackedValues(payload []byte, kind protoreflect.Kind) (valueCount int) {
	switch kind {
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind,
		protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return len(payload) / protowire.SizeFixed32()
	default:
		const continuationBit = 0x80
		for _, encodedByte := range payload {
			if encodedByte < continuationBit {
				valueCount++
			}
		}
		return valueCount
	}
}

func getValueSize(field protoreflect.FieldDescriptor) int {
	if kind := field.Kind(); kind == protoreflect.BytesKind || kind == protoreflect.StringKind {
		return sliceHeaderBytes
	}
	return scalarBytes
}
