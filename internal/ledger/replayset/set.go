// Package replayset remembers the IDs of executed transactions until they expire.
//
// An ID is a hash that covers the transaction's valid_until_height, so a replay
// always falls into the same bucket, and expiry drops whole buckets. Invariants:
//
//   - A Set is immutable and safe for concurrent use. A block's IDs go into an
//     Editor, so an abandoned proposal leaves no trace.
//   - The digest covers every bucket's height and its IDs in insertion order. It
//     does not depend on how the insertions were divided into blocks.
//   - Only the first 16 bytes of an ID are kept. Blocking another sender's
//     transaction therefore takes a 128-bit second preimage.
package replayset

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
)

const (
	prefixSize   = 16
	digestDomain = "proofrelay/replay-set/v1"
)

type idPrefix [prefixSize]byte

// Set is an immutable set of transaction IDs. The zero value is empty.
type Set struct {
	buckets map[uint64]*bucket // by valid_until_height; no bucket is empty
}

// Contains reports whether the transaction with this ID and valid_until_height is recorded.
func (s Set) Contains(id [32]byte, validUntilHeight uint64) bool {
	return s.buckets[validUntilHeight].containsID(idPrefix(id[:prefixSize]))
}

// Len returns the number of recorded IDs.
func (s Set) Len() int {
	idCount := 0
	for _, bucket := range s.buckets {
		idCount += bucket.idCount
	}
	return idCount
}

// Digest returns a commitment to the contents. It costs one hash block per bucket.
func (s Set) Digest() [32]byte {
	preimage := []byte(digestDomain)
	for _, height := range s.listHeights() {
		preimage = binary.BigEndian.AppendUint64(preimage, height)
		preimage = append(preimage, s.buckets[height].digest[:]...)
	}
	return sha256.Sum256(preimage)
}

func (s Set) listHeights() []uint64 { return slices.Sorted(maps.Keys(s.buckets)) }

// Editor records the IDs of one block on top of a Set. It is not safe for concurrent use.
type Editor struct {
	base  Set
	added map[uint64][]idPrefix
}

// Edit returns an Editor whose contents start as those of s.
func (s Set) Edit() *Editor { return &Editor{base: s, added: map[uint64][]idPrefix{}} }

// Add records an ID. The caller guarantees that it is neither in the Set nor added twice.
func (e *Editor) Add(id [32]byte, validUntilHeight uint64) {
	ids := e.added[validUntilHeight]
	if len(ids) == cap(ids) {
		ids = slices.Grow(ids, len(ids)) // append alone would copy a large slice about five times
	}
	e.added[validUntilHeight] = append(ids, idPrefix(id[:prefixSize]))
}

// Commit returns the Set after the block at height. It drops every ID with
// valid_until_height <= height, because no later block can include it.
func (e *Editor) Commit(height uint64) Set {
	buckets := make(map[uint64]*bucket, len(e.base.buckets)+1)
	for validUntilHeight, bucket := range e.base.buckets {
		if validUntilHeight > height {
			buckets[validUntilHeight] = bucket
		}
	}
	for validUntilHeight, added := range e.added {
		if validUntilHeight > height {
			buckets[validUntilHeight] = buckets[validUntilHeight].appendIDs(added)
		}
	}
	return Set{buckets: buckets}
}
