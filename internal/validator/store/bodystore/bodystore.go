// Package bodystore stores block bodies by digest in append-only segment files.
//
// A body is written once, on arrival, to the newest live segment. Live segments are indexed in
// memory and recovered by scanning their record headers, so Sync costs one fsync and a body that is
// never finalized costs no database key. The write that finalizes a block adds the locations of its
// bodies to the database.
//
// Every segment has an expiry height, fixed at creation. No block above that height references the
// segment, because Sync first copies a body that is about to expire to the newest segment. An expired
// segment is archived: deleted if it holds no finalized body, rewritten if more than a quarter of it
// was never finalized, and otherwise left as it is. Prune deletes archived segments by expiry height.
package bodystore

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// Digest is the SHA-256 hash of a body.
type Digest = protocol.Hash

// liveBody is a body in a live segment.
type liveBody struct {
	segment *liveSegment
	record  disk.Record
	// verified is false for a record recovered from disk until its checksum has been checked.
	verified bool
}

// Store is a body store. It is safe for concurrent use.
type Store struct {
	disk *disk.Disk
	// graceBlocks is the number of blocks for which a segment accepts bodies. It expires as many blocks later.
	graceBlocks uint64

	// removalMutex is held for reading from a lookup until the read of the file, and for writing to
	// remove a file. It is acquired before mutex.
	removalMutex sync.RWMutex

	mutex        sync.Mutex
	height       uint64 // latest finalized height
	nextSequence uint64
	segments     []*liveSegment // oldest first
	bodies       map[Digest]*liveBody
	// replayLocations has the archived bodies that a replay may read, until the first new block. Finding
	// them in the database would cost one random read each.
	replayLocations map[Digest]location
}

// Open recovers the body store of d, whose latest finalized height is height. A new body remains
// readable for at least graceBlocks blocks, which must be at least 2, even if it is never finalized.
// The segments of the blocks above checkpointHeight are read sequentially, into the page cache.
func Open(d *disk.Disk, height, checkpointHeight, graceBlocks uint64) (*Store, error) {
	s := &Store{disk: d, graceBlocks: graceBlocks, height: height, bodies: map[Digest]*liveBody{}}
	s.replayLocations = map[Digest]location{}
	return s, s.recoverSegments(checkpointHeight)
}

// SetHeight records the latest finalized height, after the block's database write.
func (s *Store) SetHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.height = height
	s.replayLocations = nil
}

// Put stores body under digest without syncing it. The caller has verified the digest.
func (s *Store) Put(digest Digest, body []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReferenceable(s.bodies[digest]) {
		return s.disk.Err()
	}
	_, err := s.appendBody(digest, body)
	return err
}

// isReferenceable reports whether the next block may reference the stored copy body. A recovered copy does not
// qualify: after an earlier process's fsync has failed, a new one succeeds without writing the pages that it lost.
func (s *Store) isReferenceable(body *liveBody) bool {
	return body != nil && body.verified && body.segment.writer != nil && body.segment.id.expiryHeight > s.height
}

// appendBody writes body to the newest segment. The caller holds s.mutex.
func (s *Store) appendBody(digest Digest, body []byte) (*liveBody, error) {
	segment, err := s.selectWritableSegment()
	if err != nil {
		return nil, err
	}
	record := segment.writer.Append(digest, body)
	if err := segment.writer.Flush(); err != nil {
		return nil, err
	}
	stored := &liveBody{segment: segment, record: record, verified: true}
	segment.records = append(segment.records, record)
	s.bodies[digest] = stored
	return stored, nil
}

// Get returns the body stored under digest, or disk.ErrNotFound.
func (s *Store) Get(digest Digest) ([]byte, error) {
	s.removalMutex.RLock()
	defer s.removalMutex.RUnlock()
	if body, err := s.readLiveBody(digest); !errors.Is(err, disk.ErrNotFound) {
		return body, err
	}
	return s.readFinalizedBody(digest)
}

// readFinalizedBody needs s.removalMutex.
func (s *Store) readFinalizedBody(digest Digest) ([]byte, error) {
	s.mutex.Lock()
	recovered, isRecovered := s.replayLocations[digest]
	s.mutex.Unlock()
	if isRecovered {
		// This copy may be a torn write that was never finalized, or its segment may have been pruned.
		if body, err := s.readRecord(recovered.segment, recovered.record); !errors.Is(err, disk.ErrCorrupt) {
			return body, err
		}
	}
	locations, err := s.listLocations(digest)
	// The location of a lost copy remains, and may sort after that of its replacement.
	for _, stored := range slices.Backward(locations) {
		var body []byte
		if body, err = s.readRecord(stored.segment, stored.record); !errors.Is(err, disk.ErrCorrupt) {
			return body, err
		}
	}
	return nil, fmt.Errorf("body %s: %w", digest, err)
}

func (s *Store) readLiveBody(digest Digest) ([]byte, error) {
	s.mutex.Lock()
	stored := s.bodies[digest]
	s.mutex.Unlock()
	if stored == nil {
		return nil, disk.ErrNotFound
	}
	body, err := s.readRecord(stored.segment.id, stored.record)
	s.mutex.Lock()
	stored.verified = err == nil
	s.mutex.Unlock()
	if errors.Is(err, disk.ErrCorrupt) {
		return nil, disk.ErrNotFound // A torn write: the body was never synced, and can be stored again.
	}
	return body, err
}

func (s *Store) readRecord(id segmentID, record disk.Record) (body []byte, err error) {
	err = s.disk.ReadRecordFile(id.formatFileName(), func(reader *disk.RecordReader) error {
		body, err = reader.ReadPayload(record)
		return err
	})
	return body, err
}

// Sync makes the bodies durable and retains them at least until the next block is finalized. It
// returns disk.ErrNotFound if one is not stored.
func (s *Store) Sync(digests []Digest) error {
	_, err := s.syncBodies(digests)
	return err
}

// Finalize syncs the bodies of the next block and adds their locations to batch.
func (s *Store) Finalize(batch disk.Batch, digests []Digest) error {
	bodies, err := s.syncBodies(digests)
	for _, body := range bodies {
		setLocation(batch, body.segment.id, body.record)
	}
	return err
}

func (s *Store) syncBodies(digests []Digest) ([]*liveBody, error) {
	bodies := make([]*liveBody, len(digests))
	for index, digest := range digests {
		var err error
		if bodies[index], err = s.renewBody(digest); err != nil {
			return nil, err
		}
	}
	for _, body := range bodies {
		if err := s.syncSegment(body.segment, body.record.Offset); err != nil {
			return nil, err
		}
	}
	return bodies, s.disk.Err()
}

// renewBody returns a copy of the body that the next block may reference, and writes one if necessary.
func (s *Store) renewBody(digest Digest) (*liveBody, error) {
	s.mutex.Lock()
	stored := s.bodies[digest]
	referenceable := s.isReferenceable(stored)
	s.mutex.Unlock()
	if referenceable {
		return stored, nil
	}
	body, err := s.Get(digest)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stored := s.bodies[digest]; s.isReferenceable(stored) {
		return stored, nil
	}
	return s.appendBody(digest, body)
}

// syncSegment makes the record at offset durable, with everything else that the segment holds.
// Put does not wait for the fsync.
func (s *Store) syncSegment(segment *liveSegment, offset uint64) error {
	if segment.writer == nil || offset < segment.syncedSize.Load() {
		return nil
	}
	s.mutex.Lock()
	size := segment.writer.Size()
	s.mutex.Unlock()
	if err := segment.writer.Sync(); err != nil {
		return err
	}
	segment.syncedSize.Store(size)
	return nil
}

// Close syncs and closes the live segments. No other method may run during or after it.
func (s *Store) Close() error {
	for _, segment := range s.segments {
		_ = segment.closeWriter() // Sticky, and returned below.
	}
	return s.disk.Err()
}
