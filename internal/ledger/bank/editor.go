package bank

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/hashindex"
	"github.com/proofrelay/proofrelay/protocol"
)

// change is a block's effect on one balance.
type change struct {
	amount   protocol.Amount // the new balance if absolute, otherwise the sum of the credits
	absolute bool
	written  bool // false if the balance was only read
}

type shard struct {
	keys    hashindex.Index[Key]
	changes []change // by index in keys
}

// Editor is the overlay of one block. Every operation sees all earlier ones, as
// if it wrote to the trie directly. Dropping it leaves no trace in the State it
// came from.
//
// GetBalance, Debit and Credit may run concurrently for addresses with different
// first bytes, which share no memory. No other concurrent use is safe.
type Editor struct {
	base   State
	totals []Totals
	shards [shardCount]shard
}

// Edit returns an Editor whose contents start as those of s.
func (s State) Edit() *Editor { return &Editor{base: s, totals: slices.Clone(s.totals)} }

// GetBalance returns the amount under key.
func (e *Editor) GetBalance(key Key) protocol.Amount { return e.loadChange(key).amount }

// Debit subtracts amount from the balance under key. If the balance is smaller,
// it changes nothing and returns false.
func (e *Editor) Debit(key Key, amount protocol.Amount) bool {
	change := e.loadChange(key)
	remaining, sufficient := change.amount.Sub(amount)
	if sufficient {
		change.amount = remaining
		change.written = true
	}
	return sufficient
}

// Credit adds amount to the balance under key, without reading the trie.
func (e *Editor) Credit(key Key, amount protocol.Amount) {
	change := e.findChange(key)
	change.amount = addAmounts(change.amount, amount)
	change.written = true
}

// Totals returns the totals of denom, for the caller to read and modify.
func (e *Editor) Totals(denom DenomIndex) *Totals { return &e.totals[denom] }

// AddDenom appends a denom with zero totals.
func (e *Editor) AddDenom() { e.totals = append(e.totals, Totals{}) }

// Commit merges the changes into the trie and returns the resulting State. The
// Editor stays usable, and later writes do not affect the returned State.
func (e *Editor) Commit() State {
	root := new(merger).mergeSubtree(e.base.root, e.sortUpdates(), 0)
	hashNewNodes(&root, 0)
	return State{root: &root, directory: buildDirectory(&root, e.base.directory), totals: slices.Clone(e.totals)}
}

// findChange returns a pointer that is valid until the next call for the same shard.
func (e *Editor) findChange(key Key) *change {
	shard := &e.shards[key.Address[0]]
	index, inserted := shard.keys.Insert(key)
	if inserted {
		shard.changes = append(slices.Grow(shard.changes, cap(shard.keys.Keys())-index), change{})
	}
	return &shard.changes[index]
}

// loadChange returns the change under key, made absolute.
func (e *Editor) loadChange(key Key) *change {
	change := e.findChange(key)
	if !change.absolute {
		change.amount = addAmounts(change.amount, e.base.GetBalance(key))
		change.absolute = true
	}
	return change
}

// addAmounts panics on overflow, which means that the caller broke the supply invariant.
func addAmounts(a, b protocol.Amount) protocol.Amount {
	sum, ok := a.Add(b)
	if !ok {
		panic("bank: balance " + a.String() + " plus " + b.String() + " overflows 256 bits")
	}
	return sum
}
