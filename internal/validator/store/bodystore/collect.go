package bodystore

import (
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// ArchiveExpired archives every expired segment. The caller serializes it with Prune.
func (s *Store) ArchiveExpired() error {
	for segment := s.detachExpiredSegment(); segment != nil; segment = s.detachExpiredSegment() {
		if err := s.archiveSegment(segment); err != nil {
			return err
		}
	}
	return nil
}

// detachExpiredSegment removes one expired segment from the in-memory index and returns it, or nil.
func (s *Store) detachExpiredSegment() *liveSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.segments, func(segment *liveSegment) bool { return segment.id.expiryHeight <= s.height })
	if index < 0 {
		return nil
	}
	segment := s.segments[index]
	s.segments = slices.Delete(s.segments, index, index+1)
	for _, record := range segment.records {
		if body := s.bodies[record.Key]; body != nil && body.segment == segment {
			delete(s.bodies, record.Key)
		}
	}
	return segment
}

func (s *Store) archiveSegment(segment *liveSegment) error {
	if err := segment.closeWriter(); err != nil {
		return err
	}
	var finalized []disk.Record
	var totalBytes, unfinalizedBytes uint64
	for _, record := range segment.records {
		totalBytes += record.Length
		switch _, err := s.disk.Get(segment.id.encodeLocationKey(record.Key)); {
		case err == nil:
			finalized = append(finalized, record)
		case errors.Is(err, disk.ErrNotFound):
			unfinalizedBytes += record.Length
		default:
			return err
		}
	}
	switch {
	case len(finalized) == 0:
		return s.removeSegmentFile(segment.id)
	case unfinalizedBytes > totalBytes/4:
		return s.rewriteSegment(segment.id, finalized)
	}
	batch := s.disk.NewBatch()
	batch.Set(segment.id.encodeArchiveKey(), nil)
	return s.disk.CommitUnsynced(batch)
}

// rewriteSegment replaces the segment source with an archived one that holds only records.
func (s *Store) rewriteSegment(source segmentID, records []disk.Record) error {
	s.mutex.Lock()
	target := s.allocateSegmentID(source.expiryHeight)
	s.mutex.Unlock()
	writer, err := s.disk.CreateRecordFile(target.formatFileName())
	if err != nil {
		return err
	}
	batch := s.disk.NewBatch()
	batch.Set(target.encodeArchiveKey(), nil)
	err = s.disk.ReadRecordFile(source.formatFileName(), func(reader *disk.RecordReader) error {
		for _, record := range records {
			batch.Delete(source.encodeLocationKey(record.Key))
			body, err := reader.ReadPayload(record)
			if errors.Is(err, disk.ErrCorrupt) {
				continue // A replay that needs the body fetches it from a peer.
			}
			if err != nil {
				return err
			}
			setLocation(batch, target, writer.Append(record.Key, body))
		}
		return nil
	})
	if err := errors.Join(err, writer.Close()); err != nil {
		return err
	}
	if err := s.disk.Commit(batch); err != nil {
		return err
	}
	return s.removeSegmentFile(source)
}

// Prune deletes the archived segments that no block at or above earliestHeight can reference.
func (s *Store) Prune(earliestHeight uint64) error {
	table := disk.TableArchivedSegment
	return s.disk.Scan(table.EncodeKey(), table.EncodeKey(earliestHeight), func(key, _ []byte) (bool, error) {
		var id segmentID
		if err := disk.DecodeIntegers(key[1:], &id.expiryHeight, &id.sequence); err != nil {
			return false, err
		}
		return true, s.deleteArchivedSegment(id)
	})
}

func (s *Store) deleteArchivedSegment(id segmentID) error {
	batch := s.disk.NewBatch()
	batch.Delete(id.encodeArchiveKey())
	err := s.disk.ReadRecordFile(id.formatFileName(), func(reader *disk.RecordReader) error {
		records, err := reader.ListRecords()
		for _, record := range records {
			batch.Delete(id.encodeLocationKey(record.Key))
		}
		return err
	})
	if err != nil && !errors.Is(err, disk.ErrCorrupt) { // A missing file must not block retention.
		return err
	}
	if err := s.disk.Commit(batch); err != nil {
		return err
	}
	return s.removeSegmentFile(id)
}

func (s *Store) removeSegmentFile(id segmentID) error {
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	return s.disk.RemoveFile(id.formatFileName())
}
