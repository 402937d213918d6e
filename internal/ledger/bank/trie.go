package bank

import (
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

// node is an immutable subtree: a leaf with records, or an inner node with two children. Siblings
// share one allocation, so a commit finds the hash of an unchanged one without another cache miss.
type node struct {
	children     *[2]node
	records      balanceleaf.Bucket
	accountCount int
	hash         protocol.Hash
}

var emptyLeaf = node{hash: balanceleaf.Bucket(nil).Hash()}

func (n *node) isLeaf() bool { return n.children == nil }

// iterateBuckets iterates over the non-empty leaves in address order.
func (n *node) iterateBuckets() iter.Seq[balanceleaf.Bucket] {
	return func(yield func(balanceleaf.Bucket) bool) { n.visitBuckets(yield) }
}

func (n *node) visitBuckets(visit func(balanceleaf.Bucket) bool) bool {
	if n.isLeaf() {
		return n.accountCount == 0 || visit(n.records)
	}
	return n.children[0].visitBuckets(visit) && n.children[1].visitBuckets(visit)
}

// newLeaf takes ownership of records.
func newLeaf(records balanceleaf.Bucket, accountCount int) node {
	if accountCount == 0 {
		return emptyLeaf
	}
	return node{records: records, accountCount: accountCount, hash: records.Hash()}
}

// joinSubtrees returns the parent of two siblings, which is a leaf if their accounts fit in one.
func joinSubtrees(left, right node) node {
	accountCount := left.accountCount + right.accountCount
	if accountCount <= balanceleaf.MaxAccounts {
		return newLeaf(slices.Concat(left.records, right.records), accountCount)
	}
	return node{
		children:     &[2]node{left, right},
		accountCount: accountCount,
		hash:         balanceleaf.HashChildren(&left.hash, &right.hash),
	}
}

// buildSubtree returns the subtree at depth for a copy of records, which holds
// accountCount addresses that agree on their first depth bits.
func buildSubtree(records balanceleaf.Bucket, accountCount, depth int) node {
	if accountCount <= balanceleaf.MaxAccounts {
		return newLeaf(slices.Clone(records), accountCount)
	}
	leftSize := 0
	leftCount := 0
	for record := range records.Records() {
		if balanceleaf.SelectSide(record.Address(), depth) == 1 {
			break
		}
		leftSize += len(record)
		leftCount++
	}
	return joinSubtrees(
		buildSubtree(records[:leftSize], leftCount, depth+1),
		buildSubtree(records[leftSize:], accountCount-leftCount, depth+1),
	)
}
