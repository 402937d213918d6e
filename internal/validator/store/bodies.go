package store

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// PutBody stores body without syncing it. The caller has verified that digest is its SHA-256 hash.
// Repeating the call costs one map lookup. A body that no block references is collected after 30 to
// 60 seconds of blocks, so a caller that holds it longer calls PutBody again before SyncBodies.
func (s *Store) PutBody(digest protocol.Hash, body []byte) error {
	return s.runOperation(func() error { return s.bodies.Put(digest, body) })
}

// GetBody returns the body stored under digest, or ErrNotFound.
func (s *Store) GetBody(digest protocol.Hash) (body []byte, err error) {
	err = s.runOperation(func() error {
		body, err = s.bodies.Get(digest)
		return err
	})
	return body, err
}

// SyncBodies makes the bodies durable, and retains them at least until the next block is appended.
// It returns ErrNotFound if one is not stored. A validator calls it before it prevotes.
func (s *Store) SyncBodies(digests []protocol.Hash) error {
	defer s.metrics.bodySync.ObserveSince(time.Now())
	return s.runOperation(func() error { return s.bodies.Sync(digests) })
}

// RestoreBodies durably stores those bodies of a logged block whose files are lost or damaged. digests and bodies
// are parallel.
func (s *Store) RestoreBodies(digests []protocol.Hash, bodies [][]byte) error {
	return s.runOperation(func() error {
		s.appendMutex.Lock() // No segment expires meanwhile.
		defer s.appendMutex.Unlock()
		return s.bodies.Restore(digests, bodies)
	})
}
