// Package causal merges the blocks of two ledgers into causal order: a block comes after every block of the
// other ledger that its light client has verified. A batch is therefore sent, then received, then settled.
package causal

import (
	"fmt"
	"slices"
)

// Entry is one block.
type Entry[T any] struct {
	LedgerIndex int
	Height      uint64
	// ClientHeight is the highest height of the other ledger that this block has verified.
	ClientHeight uint64
	Value        T
}

// Merger queues entries until their predecessors have been taken. The zero value starts at genesis.
type Merger[T any] struct {
	// TakenHeights holds the height of each ledger's last entry that is taken, or that precedes the first.
	TakenHeights [2]uint64
	queues       [2][]Entry[T]
}

// Add queues the next entry of its ledger.
func (m *Merger[T]) Add(entry Entry[T]) {
	m.queues[entry.LedgerIndex] = append(m.queues[entry.LedgerIndex], entry)
}

// CountQueued returns the number of a ledger's entries that are not taken yet.
func (m *Merger[T]) CountQueued(ledgerIndex int) int { return len(m.queues[ledgerIndex]) }

// TakeReady removes and yields the entries whose predecessors are taken. If the next entries of both
// ledgers depend on each other, no order exists: it then yields the first ledger's with an error.
func (m *Merger[T]) TakeReady(yield func(Entry[T], error) bool) {
	for {
		ledgerIndex, err := m.selectLedger()
		if ledgerIndex < 0 {
			return
		}
		entry := m.queues[ledgerIndex][0]
		m.queues[ledgerIndex] = slices.Delete(m.queues[ledgerIndex], 0, 1)
		m.TakenHeights[ledgerIndex] = entry.Height
		if !yield(entry, err) {
			return
		}
	}
}

// selectLedger returns -1 if no entry is ready.
func (m *Merger[T]) selectLedger() (ledgerIndex int, err error) {
	for index, queue := range m.queues {
		if len(queue) > 0 && queue[0].ClientHeight <= m.TakenHeights[1-index] {
			return index, nil
		}
	}
	if len(m.queues[0]) == 0 || len(m.queues[1]) == 0 {
		return -1, nil
	}
	return 0, fmt.Errorf("its light client is at height %d, and that of the other ledger's height %d is at height %d: "+
		"one accepted a header that was not finalized",
		m.queues[0][0].ClientHeight, m.queues[1][0].Height, m.queues[1][0].ClientHeight)
}
