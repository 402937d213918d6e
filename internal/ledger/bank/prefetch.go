package bank

import (
	"runtime"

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
	prefetchPaths(nodes[:len(addresses)], addresses)
}

// prefetchUpdates loads what merging at most PrefetchCount updates into subtree reads.
func prefetchUpdates(subtree *node, updates []update) {
	var nodes [PrefetchCount]*node
	var addresses [PrefetchCount]*protocol.Address
	for index := range updates {
		nodes[index] = subtree
		addresses[index] = &updates[index].key.Address
	}
	prefetchPaths(nodes[:len(updates)], addresses[:len(updates)])
}

// prefetchPaths descends from nodes[i] to the leaf of addresses[i]. It overwrites nodes.
func prefetchPaths(nodes []*node, addresses []*protocol.Address) {
	for hasInnerNode := true; hasInnerNode; {
		hasInnerNode = false
		for index, address := range addresses {
			if !nodes[index].isLeaf() {
				nodes[index] = nodes[index].selectChild(address)
				hasInnerNode = true
			}
		}
	}
	var sum byte
	for _, leaf := range nodes {
		records := leaf.records()
		for offset := 0; offset < len(records); offset += cacheLineSize {
			sum += records[offset]
		}
	}
	runtime.KeepAlive(sum)
}
