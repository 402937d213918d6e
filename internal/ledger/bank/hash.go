package bank

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/batchhash"
	"github.com/proofrelay/proofrelay/protocol"
)

// chain is an inner node whose branch depth exceeds its depth.
type chain struct {
	*node
	depth  int
	member *protocol.Address // any of its accounts
}

// hashNewNodes sets the missing hashes of root, which is at rootDepth, and of its descendants. It ascends
// the uncompressed trie one depth at a time, and the hashes of one depth share a batch.
func hashNewNodes(root *node, rootDepth int) {
	batch := batchhash.SHA256.StartBatch()
	defer batch.Finish()
	innerNodes := make([]*node, 0, 4*maxUpdatesPerHashing)
	var chains []chain
	visitNode := func(visited *node, depth int) {
		switch {
		case !visited.hash.IsZero():
		case visited.isLeaf():
			visited.records().QueueHash(batch, &visited.hash)
		default:
			innerNodes = append(innerNodes, visited)
			if visited.branchDepth() > depth {
				chains = append(chains, chain{node: visited, depth: depth, member: visited.findAnyAddress()})
			}
		}
	}
	visitNode(root, rootDepth)
	for index := 0; index < len(innerNodes); index++ {
		parent := innerNodes[index]
		visitNode(&parent.children()[0], parent.branchDepth()+1)
		visitNode(&parent.children()[1], parent.branchDepth()+1)
	}
	if len(innerNodes) == 0 {
		return
	}
	// Without chains, breadth-first order is already the order of the branch depths.
	if len(chains) > 0 {
		slices.SortFunc(innerNodes, compareBranchDepths)
		slices.SortFunc(chains, func(a, b chain) int { return compareBranchDepths(a.node, b.node) })
	}
	var openChains []chain // those whose hash is that of depth+1, and not yet final
	for depth := innerNodes[len(innerNodes)-1].branchDepth(); depth >= rootDepth; depth-- {
		batch.Flush()
		openChains = extendChainHashes(batch, openChains, depth)
		for last := len(innerNodes) - 1; last >= 0 && innerNodes[last].branchDepth() == depth; last-- {
			parent := innerNodes[last]
			balanceleaf.QueueChildrenHash(batch, &parent.hash, &parent.children()[0].hash, &parent.children()[1].hash)
			innerNodes = innerNodes[:last]
		}
		for last := len(chains) - 1; last >= 0 && chains[last].branchDepth() == depth; last-- {
			openChains = append(openChains, chains[last])
			chains = chains[:last]
		}
	}
}

func compareBranchDepths(a, b *node) int { return cmp.Compare(a.branchDepth(), b.branchDepth()) }

// extendChainHashes replaces the hash of each chain at depth+1 with that at depth. It returns the chains
// that continue above depth, in the memory of chains.
func extendChainHashes(batch *batchhash.Batch, chains []chain, depth int) []chain {
	remaining := chains[:0]
	for _, current := range chains {
		hashes := [2]*protocol.Hash{&emptyLeaf.hash, &emptyLeaf.hash}
		hashes[balanceleaf.SelectSide(current.member, depth)] = &current.hash
		balanceleaf.QueueChildrenHash(batch, &current.hash, hashes[0], hashes[1])
		if current.depth < depth {
			remaining = append(remaining, current)
		}
	}
	return remaining
}
