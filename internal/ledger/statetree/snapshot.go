package statetree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/protocol"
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
	editor := Tree[V]{}.Edit()
	if err := scanSnapshot(reader, decode, editor.Set); err != nil {
		return Tree[V]{}, err
	}
	return editor.Commit(), nil
}

// HashSnapshot returns the root of the tree that ReadSnapshot would build from the same bytes, with one hash of
// memory per level. It passes each entry to visit.
func HashSnapshot(reader io.Reader, visit func(key, encoded []byte)) ([32]byte, error) {
	// path holds the inner nodes above the latest entry whose right subtree is incomplete, from the top.
	type openNode struct {
		criticalBit int
		leftHash    [32]byte
	}
	var path []openNode
	var previousKey []byte
	var hash [32]byte
	closeNodesBelow := func(criticalBit int) {
		for len(path) > 0 && path[len(path)-1].criticalBit >= criticalBit {
			hash = protocol.HashChildren(path[len(path)-1].leftHash, hash)
			path = path[:len(path)-1]
		}
	}
	err := scanSnapshot(reader, DecodeBytes, func(key []byte, encoded Bytes) {
		if previousKey != nil {
			criticalBit := findCriticalBit(previousKey, key)
			closeNodesBelow(criticalBit)
			path = append(path, openNode{criticalBit: criticalBit, leftHash: hash})
		}
		hash = hashLeaf(key, encoded)
		previousKey = key
		visit(key, encoded)
	})
	closeNodesBelow(0)
	return hash, err
}

func scanSnapshot[V Value](
	reader io.Reader, decode func(key, encoded []byte) (V, error), visit func(key []byte, value V),
) error {
	var entryCount uint64
	if err := binary.Read(reader, binary.BigEndian, &entryCount); err != nil {
		return fmt.Errorf("read tree entry count: %w", err)
	}
	fields := &fieldReader{Reader: reader}
	var previousKey []byte
	for index := range entryCount {
		key, value, err := readEntry(fields, previousKey, decode)
		if err != nil {
			return fmt.Errorf("read tree entry %d: %w", index, err)
		}
		visit(key, value)
		previousKey = key
	}
	return nil
}

// DecodeBytes is the decode argument of ReadSnapshot for a Tree[Bytes].
func DecodeBytes(_, encoded []byte) (Bytes, error) { return encoded, nil }

func readEntry[V Value](reader *fieldReader, previousKey []byte, decode func(key, encoded []byte) (V, error)) (key []byte, value V, err error) {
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

// fieldReader holds the buffer for each field's size, which io.Reader would otherwise force onto the heap every time.
type fieldReader struct {
	io.Reader
	sizeBuffer [4]byte
}

func readField(reader *fieldReader, maxSize uint32) ([]byte, error) {
	if _, err := io.ReadFull(reader, reader.sizeBuffer[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(reader.sizeBuffer[:])
	if size == 0 || size > maxSize {
		return nil, fmt.Errorf("field size %d is outside 1..%d", size, maxSize)
	}
	field := make([]byte, size)
	_, err := io.ReadFull(reader, field)
	return field, err
}
