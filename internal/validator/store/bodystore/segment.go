package bodystore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

const (
	segmentDirectory  = "bodies"
	segmentNameFormat = segmentDirectory + "/%020d-%020d.segment"
	maxSegmentBytes   = 64 << 20
)

// segmentID names a segment file.
type segmentID struct {
	expiryHeight uint64
	sequence     uint64
}

func (id segmentID) formatFileName() string {
	return fmt.Sprintf(segmentNameFormat, id.expiryHeight, id.sequence)
}

func (id segmentID) encodeArchiveKey() []byte {
	return disk.TableArchivedSegment.EncodeKey(id.expiryHeight, id.sequence)
}

// encodeLocationKey includes the segment in the key, so that pruning one copy of a body that was
// finalized twice leaves the location of the other.
func (id segmentID) encodeLocationKey(digest Digest) []byte {
	return disk.AppendIntegers(append(disk.TableBodyLocation.EncodeKey(), digest[:]...), id.expiryHeight, id.sequence)
}

// location is where a body is stored.
type location struct {
	segment segmentID
	record  disk.Record
}

func setLocation(batch disk.Batch, id segmentID, record disk.Record) {
	batch.Set(id.encodeLocationKey(record.Key), disk.AppendIntegers(nil, record.Offset, record.Length))
}

// listLocations returns the locations of a finalized body, oldest first, or disk.ErrNotFound.
func (s *Store) listLocations(digest Digest) (locations []location, _ error) {
	start := segmentID{}.encodeLocationKey(digest)
	end := segmentID{expiryHeight: math.MaxUint64}.encodeLocationKey(digest)
	err := s.disk.Scan(start, end, func(key, value []byte) (bool, error) {
		stored := location{record: disk.Record{Key: digest}}
		err := errors.Join(
			disk.DecodeIntegers(key[1+len(digest):], &stored.segment.expiryHeight, &stored.segment.sequence),
			disk.DecodeIntegers(value, &stored.record.Offset, &stored.record.Length))
		locations = append(locations, stored)
		return true, err
	})
	if err != nil || len(locations) == 0 {
		return nil, cmp.Or(err, disk.ErrNotFound)
	}
	return locations, nil
}

// liveSegment is a segment that has not been archived.
type liveSegment struct {
	id      segmentID
	records []disk.Record
	// writer is nil for a recovered segment, which accepts no more bodies.
	writer     *disk.RecordWriter
	syncedSize atomic.Uint64
}

func (segment *liveSegment) closeWriter() error {
	if segment.writer == nil {
		return nil
	}
	return segment.writer.Close()
}

// selectWritableSegment returns the segment for a new body. The caller holds s.mutex.
func (s *Store) selectWritableSegment() (*liveSegment, error) {
	if count := len(s.segments); count > 0 {
		newest := s.segments[count-1]
		if newest.writer != nil && newest.writer.Size() < maxSegmentBytes && newest.id.expiryHeight > s.height+s.graceBlocks {
			return newest, nil
		}
	}
	id := s.allocateSegmentID(s.height + 2*s.graceBlocks)
	writer, err := s.disk.CreateRecordFile(id.formatFileName())
	if err != nil {
		return nil, err
	}
	segment := &liveSegment{id: id, writer: writer}
	s.segments = append(s.segments, segment)
	return segment, nil
}

// allocateSegmentID returns an unused ID. The caller holds s.mutex.
func (s *Store) allocateSegmentID(expiryHeight uint64) segmentID {
	s.nextSequence++
	return segmentID{expiryHeight: expiryHeight, sequence: s.nextSequence - 1}
}

// recoverSegments indexes every segment file that is not archived. That includes a file whose
// removal or rewrite a crash interrupted: it holds no finalized body, so archiving deletes it.
func (s *Store) recoverSegments(checkpointHeight uint64) error {
	names, err := s.disk.ListFiles(segmentDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		var id segmentID
		if _, err := fmt.Sscanf(name, segmentNameFormat, &id.expiryHeight, &id.sequence); err != nil {
			continue
		}
		s.nextSequence = max(s.nextSequence, id.sequence+1)
		_, err := s.disk.Get(id.encodeArchiveKey())
		if errors.Is(err, disk.ErrNotFound) {
			err = s.disk.ReadRecordFile(name, func(reader *disk.RecordReader) error { return s.recoverSegment(id, reader) })
		} else if err == nil && id.expiryHeight > checkpointHeight {
			err = s.loadReplayLocations(id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadReplayLocations(id segmentID) error {
	return s.disk.ReadRecordFile(id.formatFileName(), func(reader *disk.RecordReader) error {
		records, err := reader.ListRecords()
		for _, record := range records {
			s.replayLocations[record.Key] = location{id, record}
		}
		return err
	})
}

func (s *Store) recoverSegment(id segmentID, reader *disk.RecordReader) error {
	records, err := reader.ListRecords()
	if err != nil {
		return err
	}
	segment := &liveSegment{id: id, records: records}
	s.segments = append(s.segments, segment)
	for _, record := range records {
		if s.bodies[record.Key] != nil {
			// A torn newer copy must not hide an older copy that was synced.
			if _, err := reader.ReadPayload(record); err != nil {
				continue
			}
		}
		s.bodies[record.Key] = &liveBody{segment: segment, record: record}
	}
	return reader.Sync()
}
