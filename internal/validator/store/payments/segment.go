package payments

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// A segment file is a page file that holds a header and a paymentlog.Chunk. The header is segmentFormat, which ends in
// its version, the running hash after the chunk, and the CRC-32C of that hash and the chunk. The hash was computed from
// the chunk, so while the checksum matches, a start need not compute it again.
const (
	segmentDirectory  = "payment-log"
	segmentNameFormat = segmentDirectory + "/%012d.segment"
	segmentFormat     = "PRPAYLG\x01"
	segmentHeaderSize = len(segmentFormat) + protocol.HashSize + crc32.Size
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func encodeSegmentHeader(chunk paymentlog.Chunk, endHash protocol.Hash) []byte {
	checksum := crc32.Update(crc32.Checksum(endHash[:], checksumTable), checksumTable, chunk)
	return binary.BigEndian.AppendUint32(append([]byte(segmentFormat), endHash[:]...), checksum)
}

// writeSegment requires that endHash is chunk.ComputeEndHash().
func (l *Log) writeSegment(segment uint64, chunk paymentlog.Chunk, endHash protocol.Hash) error {
	return l.disk.WritePageFile(fmt.Sprintf(segmentNameFormat, segment), func(output io.Writer) error {
		_, headerErr := output.Write(encodeSegmentHeader(chunk, endHash))
		_, err := output.Write(chunk)
		return errors.Join(headerErr, err)
	})
}

// readSegmentBytes fills output from the payload of a segment file.
func (l *Log) readSegmentBytes(segment uint64, output []byte, offset int64) error {
	name := fmt.Sprintf(segmentNameFormat, segment)
	file, err := l.disk.OpenPageFile(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if end := offset + int64(len(output)); file.Size() < end {
		return fmt.Errorf("%w: %s has %d payload bytes, expected at least %d", disk.ErrCorrupt, name, file.Size(), end)
	}
	_, err = file.ReadAt(output, offset)
	return err
}

// segmentPrefix is the header and the first records of a segment file.
type segmentPrefix struct {
	header []byte
	chunk  paymentlog.Chunk
}

// getEndHash returns the running hash after p.chunk. It computes it only if the header describes other records.
func (p segmentPrefix) getEndHash() protocol.Hash {
	if stored := protocol.Hash(p.header[len(segmentFormat):]); bytes.Equal(p.header, encodeSegmentHeader(p.chunk, stored)) {
		return stored
	}
	return p.chunk.ComputeEndHash()
}

// readSegment returns the first recordCount records of a segment file, without verifying their running hash.
func (l *Log) readSegment(segment, recordCount uint64) (segmentPrefix, error) {
	payload := make([]byte, segmentHeaderSize+paymentlog.ComputeChunkSize(recordCount))
	if err := l.readSegmentBytes(segment, payload, 0); err != nil {
		return segmentPrefix{}, err
	}
	if format := string(payload[:len(segmentFormat)]); format != segmentFormat {
		return segmentPrefix{}, fmt.Errorf("%w: payment log segment %d has format %q, expected %q", disk.ErrCorrupt, segment, format, segmentFormat)
	}
	return segmentPrefix{header: payload[:segmentHeaderSize], chunk: payload[segmentHeaderSize:]}, nil
}

// readRecord returns the record at position, which is in a full segment.
func (l *Log) readRecord(position uint64) (paymentlog.Record, error) {
	var record paymentlog.Record
	offset := segmentHeaderSize + paymentlog.ComputeChunkSize(position%l.segmentSize)
	err := l.readSegmentBytes(position/l.segmentSize, record[:], int64(offset))
	return record, err
}

// acceptSegment stores a downloaded chunk if it has the records of expected, and ends in endHash.
func (l *Log) acceptSegment(expected paymentlog.Range, endHash protocol.Hash, chunk paymentlog.Chunk) error {
	if len(chunk) != paymentlog.ComputeChunkSize(expected.Count) || chunk.ComputeEndHash() != endHash {
		return fmt.Errorf("%d payment records from position %d do not match the running hash %s", expected.Count, expected.First, endHash)
	}
	l.metrics.downloadedRecords.Add(float64(expected.Count))
	return l.writeSegment(expected.First/l.segmentSize, chunk, endHash)
}

// ReadChunk returns the records of requested, which starts a segment, for a peer that will verify them. It works
// before Restore too, so that validators that start together can repair each other.
func (l *Log) ReadChunk(requested paymentlog.Range) (paymentlog.Chunk, error) {
	if requested.First%l.segmentSize != 0 || requested.Count > l.segmentSize {
		return nil, fmt.Errorf("range has %d records from position %d, expected at most %d from a multiple of that",
			requested.Count, requested.First, l.segmentSize)
	}
	segment := requested.First / l.segmentSize
	if chunk, size := l.findMemoryChunk(segment), paymentlog.ComputeChunkSize(requested.Count); len(chunk) >= size {
		return chunk[:size:size], nil
	}
	stored, err := l.readSegment(segment, requested.Count)
	if errors.Is(err, disk.ErrCorrupt) && segment < l.countIndexedSegments() {
		l.reportDamage(location{segment: segment, hasSegment: true}, err)
	}
	return stored.chunk, err
}
