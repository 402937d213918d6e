package bank

import (
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/batchhash"
	"github.com/proofrelay/proofrelay/protocol"
)

// node is an immutable subtree: a leaf with records, or an inner node with two children. Siblings
// share one allocation, so a commit finds the hash of an unchanged one without another cache miss.
type node struct {
	children     *[2]node
	records      balanceleaf.Bucket
	accountCount int
	// hash is zero in a new node until hashNewNodes sets it, which precedes any use of the node by a State.
	hash protocol.Hash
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
	return node{records: records, accountCount: accountCount}
}

// joinSubtrees returns the parent of two siblings, which is a leaf if their accounts fit in one.
func joinSubtrees(left, right node) node {
	accountCount := left.accountCount + right.accountCount
	if accountCount <= balanceleaf.MaxAccounts {
		return newLeaf(slices.Concat(left.records, right.records), accountCount)
	}
	return node{children: &[2]node{left, right}, accountCount: accountCount}
}

// hashNewNodes sets the missing hashes of root and its descendants. The nodes of one level share a batch.
func hashNewNodes(root *node) {
	batch := batchhash.SHA256.StartBatch()
	defer batch.Finish()
	innerNodes := make([]*node, 0, 4*maxUpdatesPerHashing) // in breadth-first order
	visitNode := func(visited *node) {
		switch {
		case !visited.hash.IsZero():
		case visited.isLeaf():
			visited.records.QueueHash(batch, &visited.hash)
		default:
			innerNodes = append(innerNodes, visited)
		}
	}
	visitNode(root)
	var levels [][]*node
	for start := 0; start < len(innerNodes); {
		level := innerNodes[start:]
		levels = append(levels, level)
		start = len(innerNodes)
		for _, parent := range level {
			visitNode(&parent.children[0])
			visitNode(&parent.children[1])
		}
	}
	for _, level := range slices.Backward(levels) {
		batch.Flush()
		for _, parent := range level {
			balanceleaf.QueueChildrenHash(batch, &parent.hash, &parent.children[0].hash, &parent.children[1].hash)
		}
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
