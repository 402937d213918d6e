package statetree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
)

// Hash domain prefixes of ics23.TendermintSpec.
const (
	leafPrefix  = 0
	innerPrefix = 1
)

// noCriticalBit is the critical bit of two keys that are equal after zero padding.
const noCriticalBit = math.MaxInt

type entry[V Value] struct {
	key   []byte
	value V
}

// node is a leaf if entry is set. Otherwise it has two children, all keys below
// it agree on the bits before criticalBit, and that bit selects the child.
type node[V Value] struct {
	children    [2]*node[V]
	entry       *entry[V]
	criticalBit int32
	hashed      bool
	hash        [32]byte
}

// getBit returns the bit of key at index, most significant first, or 0 past its end.
func getBit(key []byte, index int) int {
	return int(getByte(key, index/8) >> (7 - index%8) & 1)
}

func getByte(key []byte, index int) byte {
	if index >= len(key) {
		return 0
	}
	return key[index]
}

// findCriticalBit returns the index of the first bit in which a and b differ.
func findCriticalBit(a, b []byte) int {
	for index := range max(len(a), len(b)) {
		if difference := getByte(a, index) ^ getByte(b, index); difference != 0 {
			return index*8 + bits.LeadingZeros8(difference)
		}
	}
	return noCriticalBit
}

func (n *node[V]) selectSide(key []byte) int { return getBit(key, int(n.criticalBit)) }

// branchesBefore reports whether n is an inner node that tests a bit before bitIndex.
func (n *node[V]) branchesBefore(bitIndex int) bool {
	return n.entry == nil && int(n.criticalBit) < bitIndex
}

// findClosest returns an entry that shares the longest bit prefix with key.
func (n *node[V]) findClosest(key []byte) *entry[V] {
	for n.entry == nil {
		n = n.children[n.selectSide(key)]
	}
	return n.entry
}

// findOutermost returns the first (side 0) or last (side 1) entry below n.
func (n *node[V]) findOutermost(side int) *entry[V] {
	for n.entry == nil {
		n = n.children[side]
	}
	return n.entry
}

// splitAt partitions the tree at key. below is the subtree that ends with the
// greatest smaller key, or nil. above holds all other keys >= key, as disjoint
// subtrees in descending order.
func (n *node[V]) splitAt(key []byte) (below *node[V], above []*node[V]) {
	if n == nil {
		return nil, nil
	}
	closest := n.findClosest(key).key
	criticalBit := findCriticalBit(closest, key)
	for n.branchesBefore(criticalBit) {
		side := n.selectSide(key)
		if side == 0 {
			above = append(above, n.children[1])
		} else {
			below = n.children[0]
		}
		n = n.children[side]
	}
	if bytes.Compare(closest, key) < 0 {
		return n, above
	}
	return below, append(above, n)
}

// visitEntries calls visit in key order and reports whether it always returned true.
func (n *node[V]) visitEntries(visit func(*entry[V]) bool) bool {
	if n.entry != nil {
		return visit(n.entry)
	}
	return n.children[0].visitEntries(visit) && n.children[1].visitEntries(visit)
}

// computeHashes hashes every unhashed node below n, which makes it immutable.
func (n *node[V]) computeHashes() {
	if n.hashed {
		return
	}
	preimage := make([]byte, 0, 128)
	if n.entry != nil {
		valueHash := sha256.Sum256(n.entry.value.Encode())
		preimage = append(preimage, leafPrefix)
		preimage = appendWithLength(appendWithLength(preimage, n.entry.key), valueHash[:])
	} else {
		preimage = append(preimage, innerPrefix)
		for _, child := range n.children {
			child.computeHashes()
			preimage = append(preimage, child.hash[:]...)
		}
	}
	n.hash = sha256.Sum256(preimage)
	n.hashed = true
}

func appendWithLength(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}
