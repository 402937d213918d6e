package statetree

import (
	"bytes"
	"errors"
	"slices"

	ics23 "github.com/cosmos/ics23/go"
)

// ErrEmptyTree reports that ICS-23 cannot prove anything about an empty tree.
var ErrEmptyTree = errors.New("statetree: an empty tree has no proofs")

// Prove returns a membership proof if key is present, and a non-membership
// proof otherwise. The latter carries the keys and values of both neighbors.
func (t Tree[V]) Prove(key []byte) (*ics23.CommitmentProof, error) {
	if t.root == nil {
		return nil, ErrEmptyTree
	}
	if _, found := t.Get(key); found {
		return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Exist{Exist: t.proveMembership(key)}}, nil
	}
	proof := &ics23.NonExistenceProof{Key: bytes.Clone(key)}
	if previousKey := t.findPreviousKey(key); previousKey != nil {
		proof.Left = t.proveMembership(previousKey)
	}
	for nextKey := range t.Range(key, nil) {
		proof.Right = t.proveMembership(nextKey)
		break
	}
	return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: proof}}, nil
}

// findPreviousKey returns the greatest key below key, or nil.
func (t Tree[V]) findPreviousKey(key []byte) (previousKey []byte) {
	visit := func(candidate []byte, _ V) bool {
		isBelow := bytes.Compare(candidate, key) < 0
		if isBelow {
			previousKey = candidate
		}
		return isBelow
	}
	below, above := t.root.splitAt(key)
	if len(above) > 0 {
		above[len(above)-1].visitEntries(visit)
	}
	if previousKey == nil && below != nil {
		below.findLastPage().visitEntries(visit)
	}
	return previousKey
}

// buildStep returns the step from the child on side to its parent.
func buildStep(side int, sibling [32]byte) *ics23.InnerOp {
	step := &ics23.InnerOp{Hash: ics23.HashOp_SHA256, Prefix: []byte{innerPrefix}}
	if side == 0 {
		step.Suffix = sibling[:]
	} else {
		step.Prefix = slices.Clip(append(step.Prefix, sibling[:]...))
	}
	return step
}

// proveMembership requires that key is present.
func (t Tree[V]) proveMembership(key []byte) *ics23.ExistenceProof {
	var path []*ics23.InnerOp
	current := t.root
	for current.page == nil {
		side := current.selectSide(key)
		path = append(path, buildStep(side, current.children[1-side].hash))
		current = current.children[side]
	}
	slot := getSlot(key)
	for count := slotCount / 2; count > 0; count /= 2 {
		subtreeIndex := slot / count
		if siblingSlot := (subtreeIndex ^ 1) * count; current.page.hasEntries(siblingSlot, count) {
			path = append(path, buildStep(subtreeIndex%2, current.page.hashSlots(siblingSlot, count)))
		}
	}
	slices.Reverse(path)
	leaf := *ics23.TendermintSpec.LeafSpec
	leaf.Prefix = []byte{leafPrefix}
	return &ics23.ExistenceProof{
		Key:   bytes.Clone(key),
		Value: bytes.Clone(current.page.getEncoded(slot)),
		Leaf:  &leaf,
		Path:  path,
	}
}
