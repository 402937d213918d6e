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
	below, above := t.root.splitAt(key)
	if below != nil {
		proof.Left = t.proveMembership(below.findOutermost(1).key)
	}
	if len(above) > 0 {
		proof.Right = t.proveMembership(above[len(above)-1].findOutermost(0).key)
	}
	return &ics23.CommitmentProof{Proof: &ics23.CommitmentProof_Nonexist{Nonexist: proof}}, nil
}

// proveMembership requires that key is present.
func (t Tree[V]) proveMembership(key []byte) *ics23.ExistenceProof {
	var path []*ics23.InnerOp
	current := t.root
	for current.entry == nil {
		side := current.selectSide(key)
		sibling := current.children[1-side].hash
		step := &ics23.InnerOp{Hash: ics23.HashOp_SHA256, Prefix: []byte{innerPrefix}}
		if side == 0 {
			step.Suffix = sibling[:]
		} else {
			step.Prefix = slices.Clip(append(step.Prefix, sibling[:]...))
		}
		path = append(path, step)
		current = current.children[side]
	}
	slices.Reverse(path)
	leaf := *ics23.TendermintSpec.LeafSpec
	leaf.Prefix = []byte{leafPrefix}
	return &ics23.ExistenceProof{
		Key:   bytes.Clone(key),
		Value: bytes.Clone(current.entry.value.Encode()),
		Leaf:  &leaf,
		Path:  path,
	}
}
