package statetree

import (
	"bytes"
	"math"
	"math/bits"

	"github.com/proofrelay/proofrelay/protocol"
)

// Hash domain prefixes of ics23.TendermintSpec.
const (
	leafPrefix  = 0
	innerPrefix = 1
)

// noCriticalBit is the critical bit of two keys that are equal after zero padding.
const noCriticalBit = math.MaxInt

// directoryBits is the number of levels above the pages that a lookup skips. Those levels have most of the nodes,
// so each would be a cache miss.
const directoryBits = 6

// directory has the pages below a node, by the directoryBits key bits that start at its criticalBit.
type directory[V Value] [1 << directoryBits]*page[V]

// node is a leaf if page is set. Otherwise it has two children, all keys below
// it agree on the bits before criticalBit, and that bit selects the child.
type node[V Value] struct {
	children [2]*node[V]
	page     *page[V]
	// directory is set in a hashed node whose criticalBit is directoryBits before the slot bits of its keys.
	directory      *directory[V]
	criticalBit    int32
	needsDirectory bool
	hashed         bool
	hash           [32]byte
}

// getBit returns the bit of key at index, most significant first, or 0 past its end.
func getBit(key []byte, index int) int {
	return int(getByte(key, index>>3) >> (7 - index&7) & 1)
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
	return n.page == nil && int(n.criticalBit) < bitIndex
}

// findClosest returns the page that covers key, or else one that shares the longest bit prefix with it.
func (n *node[V]) findClosest(key []byte) *page[V] {
	for n.page == nil {
		if n.directory != nil {
			if listed := n.directory[n.getDirectoryIndex(key)]; listed != nil {
				return listed
			}
		}
		n = n.children[n.selectSide(key)]
	}
	return n.page
}

func (n *node[V]) getDirectoryIndex(key []byte) int {
	firstByte := int(n.criticalBit) / 8
	return (int(getByte(key, firstByte))<<8 | int(getByte(key, firstByte+1))) >> slotBits % (1 << directoryBits)
}

func (n *node[V]) addToDirectory(descendant *node[V]) {
	if descendant.page != nil {
		n.directory[n.getDirectoryIndex(descendant.page.getAnyKey())] = descendant.page
		return
	}
	n.addToDirectory(descendant.children[0])
	n.addToDirectory(descendant.children[1])
}

func (n *node[V]) findLastPage() *page[V] {
	for n.page == nil {
		n = n.children[1]
	}
	return n.page
}

// splitAt partitions the tree between two pages. above holds all keys >= key, as disjoint subtrees in descending
// order, and only its lowest page can also have smaller keys. below is the subtree that precedes it, or nil.
func (n *node[V]) splitAt(key []byte) (below *node[V], above []*node[V]) {
	if n == nil {
		return nil, nil
	}
	closest := n.findClosest(key).getAnyKey()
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
	if n.page == nil && bytes.Compare(closest, key) < 0 {
		return n, above
	}
	return below, append(above, n)
}

// visitEntries calls visit in key order and reports whether it always returned true.
func (n *node[V]) visitEntries(visit func(key []byte, value V) bool) bool {
	if n.page != nil {
		return n.page.visitEntries(visit)
	}
	return n.children[0].visitEntries(visit) && n.children[1].visitEntries(visit)
}

// computeHashes hashes every unhashed node below n, which makes it immutable.
func (n *node[V]) computeHashes() {
	if n.hashed {
		return
	}
	if n.page != nil {
		n.hash = n.page.updateHashes()
	} else {
		n.children[0].computeHashes()
		n.children[1].computeHashes()
		n.hash = protocol.HashChildren(n.children[0].hash, n.children[1].hash)
	}
	if n.needsDirectory {
		n.directory = new(directory[V])
		n.addToDirectory(n)
	}
	n.hashed = true
}

func (n *node[V]) appendUnhashedLeaves(leaves []*node[V]) []*node[V] {
	switch {
	case n.hashed:
		return leaves
	case n.page != nil:
		return append(leaves, n)
	default:
		return n.children[1].appendUnhashedLeaves(n.children[0].appendUnhashedLeaves(leaves))
	}
}
