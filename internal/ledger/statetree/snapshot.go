package statetree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

const (
	// maxKeySize bounds the depth of a tree from a snapshot, and so the cost of each insertion.
	maxKeySize = 32
	// maxValueSize bounds what a decoder allocates before it has read the bytes.
	maxValueSize = 1 << 20
)

// WriteSnapshot writes the entry count as a big-endian uint64, then each key and
// encoded value in key order, prefixed with its length as a big-endian uint32.
// The enclosing file carries the format version. writer should be buffered.
func (t Tree[V]) WriteSnapshot(writer io.Writer) error {
	buffer := binary.BigEndian.AppendUint64(nil, uint64(t.entryCount))
	if _, err := writer.Write(buffer); err != nil {
		return fmt.Errorf("write tree entry count: %w", err)
	}
	for key, value := range t.All() {
		buffer = appendField(appendField(buffer[:0], key), value.Encode())
		if _, err := writer.Write(buffer); err != nil {
			return fmt.Errorf("write tree key %x: %w", key, err)
		}
	}
	return nil
}

// ReadSnapshot consumes exactly the bytes that WriteSnapshot wrote. decode
// builds each value and may keep its arguments. The caller authenticates the
// result by comparing its root with a trusted one.
func ReadSnapshot[V Value](reader io.Reader, decode func(key, encoded []byte) (V, error)) (Tree[V], error) {
	var entryCount uint64
	if err := binary.Read(reader, binary.BigEndian, &entryCount); err != nil {
		return Tree[V]{}, fmt.Errorf("read tree entry count: %w", err)
	}
	editor := Tree[V]{}.Edit()
	var previousKey []byte
	for index := range entryCount {
		key, value, err := readEntry(reader, previousKey, decode)
		if err != nil {
			return Tree[V]{}, fmt.Errorf("read tree entry %d: %w", index, err)
		}
		editor.Set(key, value)
		previousKey = key
	}
	return editor.Commit(), nil
}

// DecodeBytes is the decode argument of ReadSnapshot for a Tree[Bytes].
func DecodeBytes(_, encoded []byte) (Bytes, error) { return encoded, nil }

func readEntry[V Value](reader io.Reader, previousKey []byte, decode func(key, encoded []byte) (V, error)) (key []byte, value V, err error) {
	key, err = readField(reader, maxKeySize)
	if err != nil {
		return nil, value, err
	}
	if previousKey != nil && (bytes.Compare(key, previousKey) <= 0 || (key[0] == previousKey[0] && len(key) != len(previousKey))) {
		return nil, value, fmt.Errorf("key %x after %x is not ascending, or has the same first byte and another size", key, previousKey)
	}
	encoded, err := readField(reader, maxValueSize)
	if err != nil {
		return nil, value, err
	}
	value, err = decode(key, encoded)
	return key, value, err
}

func appendField(buffer, field []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(field))), field...)
}

func readField(reader io.Reader, maxSize uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(reader, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size == 0 || size > maxSize {
		return nil, fmt.Errorf("field size %d is outside 1..%d", size, maxSize)
	}
	field := make([]byte, size)
	_, err := io.ReadFull(reader, field)
	return field, err
}
