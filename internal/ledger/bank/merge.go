package bank

import (
	"slices"
	"sort"
	"sync"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
)

const (
	// minUpdatesPerWorker is the least work that is worth a goroutine.
	minUpdatesPerWorker = 512
	// maxUpdatesPerHashing gives enough new nodes to fill the batches, and few enough to stay in the processor's cache.
	maxUpdatesPerHashing = 384
)

// merger applies sorted updates to a subtree. Each goroutine has its own, for the buffers.
type merger struct {
	records  balanceleaf.Bucket
	balances []Balance
	// isPrefetched is set below a subtree for which prefetchUpdates has run.
	isPrefetched bool
	// isHashedLater is set below a subtree that mergeAndHash is merging.
	isHashedLater bool
}

// mergeSubtree returns subtree, which is at depth, with updates applied.
func (m *merger) mergeSubtree(subtree *node, updates []update, depth int) node {
	if len(updates) == 0 {
		return *subtree
	}
	if !m.isHashedLater && (len(updates) <= maxUpdatesPerHashing || subtree.isLeaf()) {
		return m.mergeAndHash(subtree, updates, depth)
	}
	if subtree.isLeaf() {
		return m.mergeLeaf(subtree, updates, depth)
	}
	if !m.isPrefetched && len(updates) <= PrefetchCount {
		return m.mergeWithPrefetch(subtree, updates, depth)
	}
	children, branchDepth := subtree.findBranch(depth, &updates[0].key.Address, &updates[len(updates)-1].key.Address)
	split := sort.Search(len(updates), func(index int) bool {
		return balanceleaf.SelectSide(&updates[index].key.Address, branchDepth) == 1
	})
	if min(split, len(updates)-split) >= minUpdatesPerWorker {
		return m.mergeConcurrently(children, updates[:split], updates[split:], branchDepth)
	}
	return joinSubtrees(
		m.mergeSubtree(&children[0], updates[:split], branchDepth+1),
		m.mergeSubtree(&children[1], updates[split:], branchDepth+1),
		branchDepth,
	)
}

func (m *merger) mergeAndHash(subtree *node, updates []update, depth int) node {
	m.isHashedLater = true
	merged := m.mergeSubtree(subtree, updates, depth)
	m.isHashedLater = false
	hashNewNodes(&merged, depth)
	return merged
}

func (m *merger) mergeWithPrefetch(subtree *node, updates []update, depth int) node {
	prefetchUpdates(subtree, updates)
	m.isPrefetched = true
	merged := m.mergeSubtree(subtree, updates, depth)
	m.isPrefetched = false
	return merged
}

func (m *merger) mergeConcurrently(children *[2]node, leftUpdates, rightUpdates []update, branchDepth int) node {
	var left node
	var worker sync.WaitGroup
	worker.Go(func() { left = new(merger).mergeSubtree(&children[0], leftUpdates, branchDepth+1) })
	right := m.mergeSubtree(&children[1], rightUpdates, branchDepth+1)
	worker.Wait()
	return joinSubtrees(left, right, branchDepth)
}

// mergeLeaf re-encodes the updated accounts and copies the others as bytes. The
// result is an inner node if the leaf overflows.
func (m *merger) mergeLeaf(leaf *node, updates []update, depth int) node {
	m.records = m.records[:0]
	remaining := leaf.records()
	accountCount := leaf.accountCount()
	for len(updates) > 0 {
		address := &updates[0].key.Address
		below, record, above := remaining.SplitAt(address)
		m.records = append(m.records, below...)
		remaining = above
		if record != nil {
			accountCount--
		}
		m.balances = record.AppendBalances(m.balances[:0])
		for ; len(updates) > 0 && updates[0].key.Address == *address; updates = updates[1:] {
			m.applyUpdate(&updates[0])
		}
		previousSize := len(m.records)
		if m.records = balanceleaf.AppendRecord(m.records, address, m.balances); len(m.records) > previousSize {
			accountCount++
		}
	}
	m.records = append(m.records, remaining...)
	return buildSubtree(m.records, accountCount, depth)
}

// applyUpdate applies one update to m.balances, keeping them in denom order.
func (m *merger) applyUpdate(update *update) {
	index := 0
	for index < len(m.balances) && m.balances[index].DenomIndex < update.key.Denom {
		index++
	}
	if index == len(m.balances) || m.balances[index].DenomIndex != update.key.Denom {
		m.balances = slices.Insert(m.balances, index, Balance{DenomIndex: update.key.Denom})
	}
	if amount := &m.balances[index].Amount; update.absolute {
		*amount = update.amount
	} else {
		*amount = addAmounts(*amount, update.amount)
	}
}
