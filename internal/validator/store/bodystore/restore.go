package bodystore

import (
	"errors"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
)

// Restore makes the bodies of a block that is already in the log durable and finalized, unless they still are.
// digests and bodies are parallel.
func (s *Store) Restore(digests []Digest, bodies [][]byte) error {
	var lost []Digest
	for index, digest := range digests {
		// A live copy without a location does not count, because it expires.
		s.removalMutex.RLock()
		_, err := s.readFinalizedBody(digest)
		s.removalMutex.RUnlock()
		if errors.Is(err, disk.ErrNotFound) || errors.Is(err, disk.ErrCorrupt) {
			lost = append(lost, digest)
			err = s.Put(digest, bodies[index])
		}
		if err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		return nil
	}
	batch := s.disk.NewBatch()
	if err := s.Finalize(batch, lost); err != nil {
		return err
	}
	return s.disk.Commit(batch)
}
