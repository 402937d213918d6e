// Package statetree is a persistent, ordered Merkle map whose proofs verify
// under ics23.TendermintSpec.
//
// The structure is a crit-bit tree, so its shape and root depend only on the
// current entries and never on the order of earlier writes. Invariants:
//
//   - Keys have 1 to 32 bytes and a key's first byte determines its size.
//   - A Tree is immutable and safe for concurrent use. Writes go through an
//     Editor, which copies the paths it changes and shares everything else.
//   - A hashed node is never modified. An unhashed node belongs to exactly one
//     Editor, which may modify it in place.
package statetree

import (
	"bytes"
	"iter"
)

// Value is what a tree stores under a key. It must not change once it is set.
type Value interface {
	// Encode returns the non-empty bytes that the root commits to and that
	// proofs carry. A value may hold further data that those bytes determine,
	// such as the preimage of a digest.
	Encode() []byte
}

// Bytes is a Value that commits to itself.
type Bytes []byte

// Encode returns b.
func (b Bytes) Encode() []byte { return b }

// Tree is an immutable ordered map. The zero value is the empty tree.
type Tree[V Value] struct{ view[V] }

// Root returns the Merkle root. The root of the empty tree is all zeros, which
// no proof verifies against.
func (t Tree[V]) Root() [32]byte {
	if t.root == nil {
		return [32]byte{}
	}
	return t.root.hash
}

// view implements the read operations that Tree and Editor share.
type view[V Value] struct {
	root       *node[V]
	entryCount int
}

// Len returns the number of entries.
func (v view[V]) Len() int { return v.entryCount }

// Get returns the value stored under key.
func (v view[V]) Get(key []byte) (value V, found bool) {
	if v.root == nil {
		return value, false
	}
	closest := v.root.findClosest(key)
	if !closest.hasKey(key) {
		return value, false
	}
	return closest.getValue(getSlot(key)), true
}

// All iterates over every entry in key order.
func (v view[V]) All() iter.Seq2[[]byte, V] { return v.Range(nil, nil) }

// Range iterates in key order over the entries with start <= key < end. A nil
// end means no upper bound. An Editor must not be written to during iteration.
func (v view[V]) Range(start, end []byte) iter.Seq2[[]byte, V] {
	return v.iterateWhile(start, func(key []byte) bool { return end == nil || bytes.Compare(key, end) < 0 })
}

// Prefix iterates in key order over the entries whose key starts with prefix.
func (v view[V]) Prefix(prefix []byte) iter.Seq2[[]byte, V] {
	return v.iterateWhile(prefix, func(key []byte) bool { return bytes.HasPrefix(key, prefix) })
}

func (v view[V]) iterateWhile(start []byte, inRange func(key []byte) bool) iter.Seq2[[]byte, V] {
	return func(yield func([]byte, V) bool) {
		visit := func(key []byte, value V) bool {
			return bytes.Compare(key, start) < 0 || (inRange(key) && yield(key, value))
		}
		_, above := v.root.splitAt(start)
		for index := len(above) - 1; index >= 0; index-- {
			if !above[index].visitEntries(visit) {
				return
			}
		}
	}
}
