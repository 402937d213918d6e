package payments

import (
	"errors"
	"fmt"
	"io"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// A segment file is a page file that holds segmentFormat, which ends in its version, and a paymentlog.Chunk.
const (
	segmentDirectory  = "payment-log"
	segmentNameFormat = segmentDirectory + "/%012d.segment"
	segmentFormat     = "PRPAYLG\x01"
)

func (l *Log) writeSegment(segment uint64, chunk paymentlog.Chunk) error {
	return l.disk.WritePageFile(fmt.Sprintf(segmentNameFormat, segment), func(output io.Writer) error {
		_, formatErr := io.WriteString(output, segmentFormat)
		_, err := output.Write(chunk)
		return errors.Join(formatErr, err)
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

// readSegment returns the first recordCount records of a segment file, without verifying their running hash.
func (l *Log) readSegment(segment, recordCount uint64) (paymentlog.Chunk, error) {
	payload := make([]byte, len(segmentFormat)+paymentlog.ComputeChunkSize(recordCount))
	if err := l.readSegmentBytes(segment, payload, 0); err != nil {
		return nil, err
	}
	if format := string(payload[:len(segmentFormat)]); format != segmentFormat {
		return nil, fmt.Errorf("%w: payment log segment %d has format %q, expected %q", disk.ErrCorrupt, segment, format, segmentFormat)
	}
	return payload[len(segmentFormat):], nil
}

// readRecord returns the record at position, which is in a full segment.
func (l *Log) readRecord(position uint64) (paymentlog.Record, error) {
	var record paymentlog.Record
	offset := len(segmentFormat) + paymentlog.ComputeChunkSize(position%l.segmentSize)
	err := l.readSegmentBytes(position/l.segmentSize, record[:], int64(offset))
	return record, err
}

// acceptSegment stores a downloaded chunk if it has the records of expected, and ends in endHash.
func (l *Log) acceptSegment(expected paymentlog.Range, endHash protocol.Hash, chunk paymentlog.Chunk) error {
	if len(chunk) != paymentlog.ComputeChunkSize(expected.Count) || chunk.ComputeEndHash() != endHash {
		return fmt.Errorf("%d payment records from position %d do not match the running hash %s", expected.Count, expected.First, endHash)
	}
	l.metrics.downloadedRecords.Add(float64(expected.Count))
	return l.writeSegment(expected.First/l.segmentSize, chunk)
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
	chunk, err := l.readSegment(segment, requested.Count)
	if errors.Is(err, disk.ErrCorrupt) && segment < l.countIndexedSegments() {
		l.reportDamage(location{segment: segment, hasSegment: true}, err)
	}
	return chunk, err
}
