package statetree

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
)

// pagesPerHashTask makes a task long enough to be worth another goroutine.
const pagesPerHashTask = 256

// Editor accumulates writes on top of a Tree, and its reads see them. Bytes that it returns are valid until
// its next write. It is not safe for concurrent use. Dropping it leaves no trace in the tree it came from.
type Editor[V Value] struct{ view[V] }

// Edit returns an Editor whose contents start as those of t.
func (t Tree[V]) Edit() *Editor[V] { return &Editor[V]{t.view} }

// Commit hashes the changed paths and returns the result as an immutable Tree.
// The Editor stays usable, and later writes do not affect the returned Tree.
func (e *Editor[V]) Commit() Tree[V] {
	if e.root != nil {
		tasks := slices.Collect(slices.Chunk(e.root.appendUnhashedLeaves(nil), pagesPerHashTask))
		parallel.ForEach(len(tasks), func(index int) {
			for _, leaf := range tasks[index] {
				leaf.computeHashes()
			}
		})
		e.root.computeHashes()
	}
	return Tree[V]{e.view}
}

// Set stores value under a copy of key. Keys come from the program, so one
// that breaks the package's invariants is a bug, and Set panics.
func (e *Editor[V]) Set(key []byte, value V) {
	encoded := value.Encode()
	criticalBit := 0
	isNew := true
	if e.root != nil {
		closest := e.root.findClosest(key)
		if other := closest.getAnyKey(); other[0] == key[0] && len(other) != len(key) {
			panic(fmt.Sprintf("statetree: keys with first byte %#x have sizes %d and %d", key[0], len(other), len(key)))
		}
		isNew = !closest.hasKey(key)
		if !isNew && closest.values == nil && bytes.Equal(closest.getEncoded(getSlot(key)), encoded) {
			return
		}
		criticalBit = noCriticalBit
		if !closest.coversKey(key) {
			criticalBit = findCriticalBit(closest.getAnyKey(), key)
		}
	}
	if isNew {
		e.entryCount++
	}
	link := e.editPath(key, criticalBit)
	if criticalBit != noCriticalBit {
		link = insertLeaf(link, key, criticalBit)
	}
	editNode(link).page.setSlot(getSlot(key), value, encoded)
}

// Delete removes key and reports whether it was present.
func (e *Editor[V]) Delete(key []byte) bool {
	if _, found := e.Get(key); !found {
		return false
	}
	removeEntry(&e.root, key)
	e.entryCount--
	return true
}

// editPath takes ownership of the nodes on the path of key that branch before bitIndex, and returns the link to
// the next node.
func (e *Editor[V]) editPath(key []byte, bitIndex int) **node[V] {
	link := &e.root
	for *link != nil && (*link).branchesBefore(bitIndex) {
		owned := editNode(link)
		link = &owned.children[owned.selectSide(key)]
	}
	return link
}

// editNode returns the node at link, after replacing it with a copy unless the editor owns it.
func editNode[V Value](link **node[V]) *node[V] {
	if shared := *link; shared.hashed {
		*link = &node[V]{children: shared.children, criticalBit: shared.criticalBit, needsDirectory: shared.needsDirectory}
		if shared.page != nil {
			(*link).page = shared.page.clone()
		}
	}
	return *link
}

// insertLeaf adds an empty page for key as the sibling of the subtree at link, and returns the link to it.
func insertLeaf[V Value](link **node[V], key []byte, criticalBit int) **node[V] {
	if sibling := *link; sibling != nil {
		parent := &node[V]{criticalBit: int32(criticalBit)}
		// Only below the first byte do all keys of a subtree have the same size.
		parent.needsDirectory = criticalBit >= 8 && criticalBit == 8*len(key)-slotBits-directoryBits
		side := parent.selectSide(key)
		parent.children[1-side] = sibling
		*link = parent
		link = &parent.children[side]
	}
	*link = &node[V]{page: newPage[V](key)}
	return link
}

// removeEntry requires that key is present below link.
func removeEntry[V Value](link **node[V], key []byte) {
	owned := editNode(link)
	if owned.page != nil {
		var zero V
		if owned.page.setSlot(getSlot(key), zero, nil); !owned.page.hasEntries(0, slotCount) {
			*link = nil
		}
		return
	}
	side := owned.selectSide(key)
	if removeEntry(&owned.children[side], key); owned.children[side] == nil {
		*link = owned.children[1-side]
	}
}
