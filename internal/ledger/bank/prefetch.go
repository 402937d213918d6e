package bank

import (
	"runtime"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// PrefetchCount is the most addresses of one call of PrefetchBalances.
	PrefetchCount = 32
	cacheLineSize = 64
)

// PrefetchBalances loads the leaves of addresses into the processor's cache. One lookup is a chain of about
// ten dependent cache misses. Descending one level at a time for all addresses overlaps them.
func (s State) PrefetchBalances(addresses []*protocol.Address) {
	var nodes [PrefetchCount]*node
	for index, address := range addresses {
		nodes[index] = s.directory.findSubtree(address)
	}
	prefetchPaths(nodes[:len(addresses)], addresses, 2*shardDepth)
}

// prefetchUpdates loads what merging at most PrefetchCount updates into subtree, which is at depth, reads.
func prefetchUpdates(subtree *node, updates []update, depth int) {
	var nodes [PrefetchCount]*node
	var addresses [PrefetchCount]*protocol.Address
	for index := range updates {
		nodes[index] = subtree
		addresses[index] = &updates[index].key.Address
	}
	prefetchPaths(nodes[:len(updates)], addresses[:len(updates)], depth)
}

// prefetchPaths descends from nodes[i], which is at depth, to the leaf of addresses[i]. It overwrites nodes.
func prefetchPaths(nodes []*node, addresses []*protocol.Address, depth int) {
	for hasInnerNode := true; hasInnerNode; depth++ {
		hasInnerNode = false
		for index, address := range addresses {
			if !nodes[index].isLeaf() {
				nodes[index] = &nodes[index].children[balanceleaf.SelectSide(address, depth)]
				hasInnerNode = true
			}
		}
	}
	var sum byte
	for _, leaf := range nodes {
		for offset := 0; offset < len(leaf.records); offset += cacheLineSize {
			sum += leaf.records[offset]
		}
	}
	runtime.KeepAlive(sum)
}
