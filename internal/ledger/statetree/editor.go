package statetree

import (
	"bytes"
	"fmt"
)

// Editor accumulates writes on top of a Tree, and its reads see them. It is not
// safe for concurrent use. Dropping it leaves no trace in the tree it came from.
type Editor[V Value] struct{ view[V] }

// Edit returns an Editor whose contents start as those of t.
func (t Tree[V]) Edit() *Editor[V] { return &Editor[V]{t.view} }

// Commit hashes the changed paths and returns the result as an immutable Tree.
// The Editor stays usable, and later writes do not affect the returned Tree.
func (e *Editor[V]) Commit() Tree[V] {
	if e.root != nil {
		e.root.computeHashes()
	}
	return Tree[V]{e.view}
}

// Set stores value under a copy of key. Keys come from the program, so a key
// that the tree cannot tell apart from a stored one is a bug, and Set panics.
func (e *Editor[V]) Set(key []byte, value V) {
	leaf := &node[V]{entry: &entry[V]{key: bytes.Clone(key), value: value}}
	if e.root == nil {
		e.root = leaf
		e.entryCount = 1
		return
	}
	closest := e.root.findClosest(key).key
	criticalBit := findCriticalBit(closest, key)
	if criticalBit != noCriticalBit {
		e.entryCount++
	} else if len(closest) != len(key) {
		panic(fmt.Sprintf("statetree: keys %x and %x are not prefix-free", closest, leaf.entry.key))
	}
	e.root = e.root.insertLeaf(leaf, criticalBit)
}

// Delete removes key and reports whether it was present.
func (e *Editor[V]) Delete(key []byte) bool {
	if _, found := e.Get(key); !found {
		return false
	}
	e.root = e.root.removeLeaf(key)
	e.entryCount--
	return true
}

func (n *node[V]) insertLeaf(leaf *node[V], criticalBit int) *node[V] {
	key := leaf.entry.key
	if n.branchesBefore(criticalBit) {
		side := n.selectSide(key)
		return n.replaceChild(side, n.children[side].insertLeaf(leaf, criticalBit))
	}
	if criticalBit == noCriticalBit {
		return leaf
	}
	parent := &node[V]{criticalBit: int32(criticalBit)}
	side := parent.selectSide(key)
	parent.children[side], parent.children[1-side] = leaf, n
	return parent
}

// removeLeaf requires that key is present below n.
func (n *node[V]) removeLeaf(key []byte) *node[V] {
	if n.entry != nil {
		return nil
	}
	side := n.selectSide(key)
	child := n.children[side].removeLeaf(key)
	if child == nil {
		return n.children[1-side]
	}
	return n.replaceChild(side, child)
}

// replaceChild modifies n in place if the editor owns it, and a copy otherwise.
func (n *node[V]) replaceChild(side int, child *node[V]) *node[V] {
	if n.hashed {
		n = &node[V]{children: n.children, criticalBit: n.criticalBit}
	}
	n.children[side] = child
	return n
}
