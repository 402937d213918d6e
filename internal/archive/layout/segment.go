package layout

import (
	"encoding/binary"
	"fmt"
	"math"
)

const (
	// segmentFormat starts a segment and versions it.
	segmentFormat = "PRA1"
	preambleSize  = 16
	// An entry never spans two disk sectors, so a power loss leaves either its old or its new value.
	entrySize = 16
	// TableSize is the size of the offset table, which starts a segment. The first record follows it.
	TableSize = preambleSize + SegmentBlocks*entrySize
)

// Extent locates one block's record in its segment: a head, and then the event bodies. It is zero for a missing block.
type Extent struct {
	Offset     int64
	HeadSize   int64
	BodiesSize int64
}

// IsPresent reports whether the segment has the block.
func (e Extent) IsPresent() bool { return e.HeadSize > 0 }

// GetSize returns the size of the record.
func (e Extent) GetSize() int64 { return e.HeadSize + e.BodiesSize }

// GetEnd returns the offset after the record.
func (e Extent) GetEnd() int64 { return e.Offset + e.GetSize() }

// Table is the offset table of a segment.
type Table struct {
	FirstHeight uint64
	Extents     [SegmentBlocks]Extent
}

// GetExtent returns the entry of height, which must be in the segment.
func (t *Table) GetExtent(height uint64) Extent { return t.Extents[height-t.FirstHeight] }

// Encode returns the first TableSize bytes of the segment.
func (t *Table) Encode() []byte {
	buffer := append(make([]byte, 0, TableSize), segmentFormat...)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, SegmentBlocks), t.FirstHeight)
	for _, extent := range t.Extents {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(extent.Offset))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(extent.HeadSize))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(extent.BodiesSize))
	}
	return buffer
}

// DecodeTable parses the table of the segment that holds height. An entry that is out of bounds counts as missing, so
// that the other blocks stay readable.
func DecodeTable(encoded []byte, height uint64) (*Table, error) {
	table := &Table{FirstHeight: GetSegmentHeights(height).First}
	if len(encoded) < TableSize {
		return nil, fmt.Errorf("%w: the offset table has %d bytes, expected %d", ErrMalformed, len(encoded), TableSize)
	}
	if format := string(encoded[:len(segmentFormat)]); format != segmentFormat || binary.BigEndian.Uint32(encoded[4:]) != SegmentBlocks {
		return nil, fmt.Errorf("%w: the file starts with %q, expected a segment of format %q", ErrMalformed, encoded[:8], segmentFormat)
	}
	if firstHeight := binary.BigEndian.Uint64(encoded[8:]); firstHeight != table.FirstHeight {
		return nil, fmt.Errorf("%w: the segment starts at height %d, expected %d", ErrMalformed, firstHeight, table.FirstHeight)
	}
	for index := range table.Extents {
		entry := encoded[preambleSize+index*entrySize:]
		extent := Extent{
			Offset:     int64(binary.BigEndian.Uint64(entry)),
			HeadSize:   int64(binary.BigEndian.Uint32(entry[8:])),
			BodiesSize: int64(binary.BigEndian.Uint32(entry[12:])),
		}
		if extent.IsPresent() && extent.HeadSize <= maxHeadSize && extent.Offset >= TableSize && extent.Offset < math.MaxInt64/2 {
			table.Extents[index] = extent
		}
	}
	return table, nil
}
