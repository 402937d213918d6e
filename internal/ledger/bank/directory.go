package bank

import (
	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// directoryDepth is the depth of the nodes that the directory points to.
const directoryDepth = 2 * shardDepth

// page holds the subtrees that are 8 levels below one node, by address byte. A leaf above that level
// fills all entries below it.
type page [256]*node

// directory replaces the first 16 dependent loads of a lookup with two. It is derived from the trie,
// is immutable, and shares the pages of unchanged shards with the previous block's.
type directory struct {
	shards page
	pages  [shardCount]*page
}

// buildDirectory returns the directory of root. It reuses what it can of previous, which is the
// directory of any other trie, or nil.
func buildDirectory(root *node, previous *directory) *directory {
	built := new(directory)
	fillEntries(pageRange{root, built.shards[:]}, pageRange{})
	parallel.ForEach(shardCount, func(index int) {
		shard := built.shards[index]
		if shard.isLeaf() {
			return
		}
		var old pageRange
		if previous != nil && previous.pages[index] != nil {
			old = pageRange{previous.shards[index], previous.pages[index][:]}
		}
		if old.hasSameChildren(shard) {
			built.pages[index] = previous.pages[index]
			return
		}
		built.pages[index] = new(page)
		fillEntries(pageRange{shard, built.pages[index][:]}, old)
	})
	return built
}

// pageRange is the entries of a page that are below subtree. The zero value is no range.
type pageRange struct {
	subtree *node
	entries []*node
}

func (r pageRange) hasSameChildren(inner *node) bool {
	return r.subtree != nil && r.subtree.content == inner.content
}

func (r pageRange) selectHalf(side int) pageRange {
	if r.subtree == nil || r.subtree.isLeaf() {
		return pageRange{}
	}
	half := len(r.entries) / 2
	return pageRange{&r.subtree.children()[side], r.entries[side*half:][:half]}
}

// fillEntries sets the entries of target, copying those of unchanged subtrees from old.
func fillEntries(target, old pageRange) {
	switch {
	case len(target.entries) == 1 || target.subtree.isLeaf():
		for index := range target.entries {
			target.entries[index] = target.subtree
		}
	case old.hasSameChildren(target.subtree):
		copy(target.entries, old.entries)
	default:
		fillEntries(target.selectHalf(0), old.selectHalf(0))
		fillEntries(target.selectHalf(1), old.selectHalf(1))
	}
}

// findSubtree returns the node of address at directoryDepth, or its leaf above that.
func (d *directory) findSubtree(address *protocol.Address) *node {
	if page := d.pages[address[0]]; page != nil {
		return page[address[1]]
	}
	return d.shards[address[0]]
}

// findRecord returns nil for an unknown address.
func (d *directory) findRecord(address *protocol.Address) balanceleaf.Record {
	current := d.findSubtree(address)
	for !current.isLeaf() {
		current = current.selectChild(address)
	}
	_, record, _ := current.records().SplitAt(address)
	return record
}
