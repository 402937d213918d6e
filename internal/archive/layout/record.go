package layout

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// MaxBodySize is about four times the largest event. It bounds what one compressed body can allocate.
	MaxBodySize = 2 << 20
	// maxHeadSize allows about 900,000 events in a block.
	maxHeadSize = 64 << 20
	// minCompressedBodySize is the size below which a body is mostly hashes and addresses that occur once.
	minCompressedBodySize = 512
	minEventSize          = 2*protocol.HashSize + 5
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Head is the part of a record that describes its block.
type Head struct {
	// Header is an encoded lightclient.Header.
	Header []byte
	Events []eventlog.EventInfo
	// EntriesHashes has protocol.HashEventEntries of each event.
	EntriesHashes []protocol.Hash
	// bodyEnds[i] is the offset after the stored body of event i, counted from the end of the head.
	bodyEnds []int64
}

// LocateBody returns the offset and size of an event's stored body, in the segment that has the record at extent.
func (h *Head) LocateBody(extent Extent, eventIndex int) (offset, size int64) {
	var start int64
	if eventIndex > 0 {
		start = h.bodyEnds[eventIndex-1]
	}
	return extent.Offset + extent.HeadSize + start, h.bodyEnds[eventIndex] - start
}

// Record is an encoded block.
type Record struct {
	Head   []byte
	Bodies []byte
}

// EncodeRecord returns the record of a block. events must have their bodies. entriesHashes may be nil, and is then computed.
// An event that does not decode is stored with a zero entries hash: refusing a finalized block would stop every validator at once.
func EncodeRecord(height uint64, header []byte, events []protocol.EncodedEvent, entriesHashes []protocol.Hash) (Record, error) {
	head := protocol.AppendBytes(protocol.AppendUvarint(nil, height), header)
	head = protocol.AppendUvarint(head, uint64(len(events)))
	byteCount := 0
	for _, event := range events {
		byteCount += len(event.Body)
	}
	bodies := bytes.NewBuffer(make([]byte, 0, byteCount))
	// Most events are hashes and addresses, which compress by a fifth for more CPU time than the rest of storing them takes.
	// After the first event of a kind that does not shrink to half, the block's others of that kind are therefore stored as they are.
	var isIncompressible [math.MaxUint8 + 1]bool
	for index, info := range eventlog.DescribeEvents(events) {
		body := events[index].Body
		if len(body) == 0 || len(body) > MaxBodySize {
			return Record{}, fmt.Errorf("event %d of height %d has %d bytes, expected 1 to %d", index, height, len(body), MaxBodySize)
		}
		var entriesHash protocol.Hash
		if entriesHashes != nil {
			entriesHash = entriesHashes[index]
		} else if event, err := protocol.DecodeEvent(info.Kind, body); err == nil {
			entriesHash = protocol.HashEventEntries(event)
		}
		storedSize := len(body)
		if len(body) < minCompressedBodySize || isIncompressible[info.Kind] {
			bodies.Write(body)
		} else {
			storedSize = appendCompressed(bodies, body)
			isIncompressible[info.Kind] = storedSize > len(body)/2
		}
		head = append(append(append(head, byte(info.Kind)), info.BodyHash[:]...), entriesHash[:]...)
		head = protocol.AppendUvarint(protocol.AppendUvarint(head, info.BodySize), uint64(storedSize))
		head = protocol.AppendBatchID(head, info.BatchID)
	}
	head = binary.BigEndian.AppendUint32(head, crc32.Checksum(head, checksumTable))
	if len(head) > maxHeadSize || bodies.Len() > math.MaxUint32 {
		return Record{}, fmt.Errorf("height %d has %d events with %d bytes, which exceeds the limits of a record", height, len(events), byteCount)
	}
	return Record{Head: head, Bodies: bodies.Bytes()}, nil
}

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // It fails only for an invalid level.
	return compressor
}}

// appendCompressed appends body, compressed if that makes it shorter, and returns the appended size.
func appendCompressed(bodies *bytes.Buffer, body []byte) int {
	start := bodies.Len()
	compressor := compressors.Get().(*flate.Writer)
	compressor.Reset(bodies)
	_, _ = compressor.Write(body) // A bytes.Buffer returns no error.
	_ = compressor.Close()
	compressor.Reset(nil)
	compressors.Put(compressor)
	if bodies.Len()-start >= len(body) {
		bodies.Truncate(start)
		bodies.Write(body)
	}
	return bodies.Len() - start
}

// DecodeHead parses the head of the record of height at extent. The result does not alias encoded.
func DecodeHead(encoded []byte, height uint64, extent Extent) (*Head, error) {
	if int64(len(encoded)) != extent.HeadSize || len(encoded) < crc32.Size {
		return nil, fmt.Errorf("%w: the file ends within the head of height %d", ErrMalformed, height)
	}
	content, checksum := encoded[:len(encoded)-crc32.Size], encoded[len(encoded)-crc32.Size:]
	if crc32.Checksum(content, checksumTable) != binary.BigEndian.Uint32(checksum) {
		return nil, fmt.Errorf("%w: the head of height %d fails its checksum", ErrMalformed, height)
	}
	reader := protocol.NewReader(content)
	if recordHeight := reader.ReadUvarint("height"); recordHeight != height {
		reader.Failf("height", "is %d, expected %d", recordHeight, height)
	}
	head := &Head{Header: bytes.Clone(reader.ReadBytes("header", protocol.MaxHeaderSize))}
	eventCount := reader.ReadListCount("events", len(content), minEventSize)
	head.Events = make([]eventlog.EventInfo, eventCount)
	head.EntriesHashes = make([]protocol.Hash, eventCount)
	head.bodyEnds = make([]int64, eventCount)
	var bodiesSize int64
	for index := range head.Events {
		event := &head.Events[index]
		event.Kind = protocol.EventKind(reader.ReadUint8("kind"))
		event.BodyHash = reader.ReadHash("body_hash")
		head.EntriesHashes[index] = reader.ReadHash("entries_hash")
		event.BodySize = reader.ReadUvarint("body_size")
		storedSize := reader.ReadUvarint("stored_size")
		event.BatchID = reader.ReadBatchID()
		if storedSize == 0 || storedSize > event.BodySize || event.BodySize > MaxBodySize {
			reader.Failf("body_size", "is %d with stored_size %d, expected 0 < stored_size <= body_size <= %d", event.BodySize, storedSize, MaxBodySize)
		}
		bodiesSize += int64(storedSize)
		head.bodyEnds[index] = bodiesSize
	}
	if bodiesSize != extent.BodiesSize {
		reader.Failf("stored_size", "the sum is %d, but the offset table has %d", bodiesSize, extent.BodiesSize)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: the head of height %d: %s", ErrMalformed, height, err.Error())
	}
	return head, nil
}

var decompressors = sync.Pool{New: func() any { return flate.NewReader(bytes.NewReader(nil)) }}

// DecodeBody returns the body that stored encodes, if it has the size and hash of event. It does not alias stored.
func DecodeBody(stored []byte, event eventlog.EventInfo) ([]byte, error) {
	body := make([]byte, event.BodySize)
	if len(stored) == len(body) {
		copy(body, stored)
	} else {
		decompressor := decompressors.Get().(io.ReadCloser)
		defer decompressors.Put(decompressor)
		_ = decompressor.(flate.Resetter).Reset(bytes.NewReader(stored), nil) // It returns no error.
		if _, err := io.ReadFull(decompressor, body); err != nil {
			return nil, fmt.Errorf("%w: the body of a %s event: %s", ErrMalformed, event.Kind, err.Error())
		}
	}
	if protocol.HashBytes(body) != event.BodyHash {
		return nil, fmt.Errorf("%w: the body of a %s event does not have hash %s", ErrMalformed, event.Kind, event.BodyHash)
	}
	return body, nil
}
