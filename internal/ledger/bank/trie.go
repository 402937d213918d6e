package bank

// The trie in memory is path-compressed, but its hashes and proofs are those of the uncompressed trie that
// package balanceleaf defines.
//
// Addresses with a long common prefix give the uncompressed trie a chain: consecutive inner nodes that each
// have one empty child. Anyone can choose such addresses as receivers. From directoryDepth down, a chain is
// therefore not stored. An inner node at some depth has a branch depth, at which its accounts first differ,
// and represents the chain between the two depths too. The chain's bits are read from any of its accounts.
//
// Invariants:
//
//   - An inner node's children are at its branch depth plus 1. A node's depth is not stored.
//   - An inner node's hash is that of the top of its chain, so it must be cleared when the node changes depth.
//   - Above directoryDepth, the branch depth is the depth. From there down, no child is empty.
//
// A leaf below directoryDepth thus costs at most one pair of nodes, of 96 bytes, plus its records. The worst
// case is one account per leaf: 144 bytes with an amount below 2^192. The levels above cost at most 7 MB.

import (
	"iter"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// extentBits is the width of a node's extent, which must hold balanceleaf.MaxSize.
const (
	extentBits = 18
	extentMask = 1<<extentBits - 1
	_          = uint(extentMask - balanceleaf.MaxSize)
)

// node is an immutable subtree: a leaf with records, or an inner node with two children. Siblings
// share one allocation, so a commit finds the hash of an unchanged one without another cache miss.
type node struct {
	// content points to a leaf's first record or to an inner node's [2]node. With a slice and a typed
	// pointer in its stead, a pair of nodes would take 144 bytes.
	content unsafe.Pointer
	// packed is the account count, followed by extentBits with a leaf's size or an inner node's branch depth.
	packed uint64
	// hash is zero in a new node until hashNewNodes sets it, which precedes any use of the node by a State.
	hash protocol.Hash
}

var emptyLeaf = node{hash: balanceleaf.Bucket(nil).Hash()}

// newLeaf takes ownership of records, which holds at most balanceleaf.MaxAccounts accounts.
func newLeaf(records balanceleaf.Bucket, accountCount int) node {
	if accountCount == 0 {
		return emptyLeaf
	}
	return node{content: unsafe.Pointer(&records[0]), packed: uint64(accountCount)<<extentBits | uint64(len(records))}
}

// joinSubtrees returns the parent of two siblings that differ in the bit at branchDepth. It is a leaf if
// their accounts fit in one.
func joinSubtrees(left, right node, branchDepth int) node {
	accountCount := left.accountCount() + right.accountCount()
	switch {
	case accountCount <= balanceleaf.MaxAccounts:
		return newLeaf(slices.Concat(left.records(), right.records()), accountCount)
	case branchDepth >= directoryDepth && right.accountCount() == 0:
		return left.copyWithoutHash()
	case branchDepth >= directoryDepth && left.accountCount() == 0:
		return right.copyWithoutHash()
	}
	return node{content: unsafe.Pointer(&[2]node{left, right}), packed: uint64(accountCount)<<extentBits | uint64(branchDepth)}
}

func (n *node) accountCount() int { return int(n.packed >> extentBits) }

func (n *node) isLeaf() bool { return n.accountCount() <= balanceleaf.MaxAccounts }

// records requires a leaf.
func (n *node) records() balanceleaf.Bucket {
	return unsafe.Slice((*byte)(n.content), n.packed&extentMask)
}

// children requires an inner node.
func (n *node) children() *[2]node { return (*[2]node)(n.content) }

// branchDepth requires an inner node.
func (n *node) branchDepth() int { return int(n.packed & extentMask) }

func (n *node) copyWithoutHash() node { return node{content: n.content, packed: n.packed} }

// selectChild returns the only child of an inner node that can hold address. It does not compare the bits of
// the chain, so a lookup must compare the whole address in the leaf.
func (n *node) selectChild(address *protocol.Address) *node {
	return &n.children()[balanceleaf.SelectSide(address, n.branchDepth())]
}

// findAnyAddress returns an address of a non-empty subtree at directoryDepth or below. It follows the
// smaller child, so its steps are logarithmic in the account count.
func (n *node) findAnyAddress() *protocol.Address {
	for !n.isLeaf() {
		children := n.children()
		if n = &children[0]; children[1].accountCount() < n.accountCount() {
			n = &children[1]
		}
	}
	return balanceleaf.Record(n.records()).Address()
}

// findBranch returns the first branch of the inner node n, which is at depth, for its accounts together with
// the addresses from lowest to highest. If one of those leaves the chain, the children are an empty leaf and
// the rest of n, without a hash.
func (n *node) findBranch(depth int, lowest, highest *protocol.Address) (children *[2]node, branchDepth int) {
	if n.branchDepth() == depth {
		return n.children(), depth
	}
	member := n.findAnyAddress()
	branchDepth = min(countCommonBits(member, lowest), countCommonBits(member, highest))
	if branchDepth >= n.branchDepth() {
		return n.children(), n.branchDepth()
	}
	children = &[2]node{emptyLeaf, emptyLeaf}
	children[balanceleaf.SelectSide(member, branchDepth)] = n.copyWithoutHash()
	return children, branchDepth
}

// countCommonBits returns the length of the common prefix of two addresses.
func countCommonBits(a, b *protocol.Address) int {
	for index := range a {
		if difference := a[index] ^ b[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return balanceleaf.MaxDepth
}

// iterateBuckets iterates over the non-empty leaves in address order.
func (n *node) iterateBuckets() iter.Seq[balanceleaf.Bucket] {
	return func(yield func(balanceleaf.Bucket) bool) { n.visitBuckets(yield) }
}

func (n *node) visitBuckets(visit func(balanceleaf.Bucket) bool) bool {
	if n.isLeaf() {
		return n.accountCount() == 0 || visit(n.records())
	}
	return n.children()[0].visitBuckets(visit) && n.children()[1].visitBuckets(visit)
}
