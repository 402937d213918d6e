// Package causal merges the blocks of two ledgers into causal order: a block comes after every block of the
// other ledger that its light client has verified. A batch is therefore sent, then received, then settled.
package causal

import (
	"fmt"
	"slices"
	"time"
)

// Entry is one block.
type Entry[T any] struct {
	LedgerIndex int
	Height      uint64
	// ClientHeight is the highest height of the other ledger that this block has verified.
	ClientHeight uint64
	// IsIndependent is set if ClientHeight is known not to come from a finalized header, and is not awaited.
	IsIndependent bool
	// UncertainAt is the block's time if an unseen recovery may have set ClientHeight, and otherwise zero. Such a
	// ClientHeight is awaited unless the other ledger's next entry depends on this one.
	UncertainAt time.Time
	Value       T
}

// Merger queues entries until their predecessors have been taken. The zero value starts at genesis.
type Merger[T any] struct {
	// TakenHeights holds the height of each ledger's last entry that is taken, or that precedes the first.
	TakenHeights [2]uint64
	queues       [2][]Entry[T]
	// unfinalizedHeights holds the ClientHeight of each ledger's last taken entry if the other ledger had not
	// finalized it, and otherwise 0. Entries that repeat it wait for nothing.
	unfinalizedHeights [2]uint64
}

// Add queues the next entry of its ledger.
func (m *Merger[T]) Add(entry Entry[T]) {
	m.queues[entry.LedgerIndex] = append(m.queues[entry.LedgerIndex], entry)
}

// CountQueued returns the number of a ledger's entries that are not taken yet.
func (m *Merger[T]) CountQueued(ledgerIndex int) int { return len(m.queues[ledgerIndex]) }

// TakeReady removes and yields the entries whose predecessors are taken. An entry whose ClientHeight was not
// finalized has no valid position. It is yielded at once, with an error unless the previous one had that ClientHeight too.
func (m *Merger[T]) TakeReady(yield func(Entry[T], error) bool) {
	for {
		ledgerIndex := m.selectLedger()
		if ledgerIndex < 0 {
			return
		}
		entry := m.queues[ledgerIndex][0]
		m.queues[ledgerIndex] = slices.Delete(m.queues[ledgerIndex], 0, 1)
		m.TakenHeights[ledgerIndex] = entry.Height
		var err error
		switch otherHeight := m.TakenHeights[1-ledgerIndex]; {
		case entry.ClientHeight <= otherHeight:
			m.unfinalizedHeights[ledgerIndex] = 0
		case entry.ClientHeight != m.unfinalizedHeights[ledgerIndex]:
			m.unfinalizedHeights[ledgerIndex] = entry.ClientHeight
			err = fmt.Errorf("its light client is at height %d, which was not finalized: the other ledger was at height %d",
				entry.ClientHeight, otherHeight)
		}
		if !yield(entry, err) {
			return
		}
	}
}

// selectLedger returns -1 if no entry is ready.
func (m *Merger[T]) selectLedger() int {
	var missingCounts [2]uint64
	for index, queue := range m.queues {
		if len(queue) == 0 {
			continue
		}
		next := queue[0]
		if next.ClientHeight <= m.TakenHeights[1-index] || next.IsIndependent || next.ClientHeight == m.unfinalizedHeights[index] {
			return index
		}
		missingCounts[index] = next.ClientHeight - m.TakenHeights[1-index]
	}
	if min(missingCounts[0], missingCounts[1]) == 0 {
		return -1
	}
	// The next entries depend on each other, so one ClientHeight is not from a header. That is an uncertain one, of
	// two the earlier block's, and otherwise the one that is further ahead.
	switch first, second := m.queues[0][0].UncertainAt, m.queues[1][0].UncertainAt; {
	case !second.IsZero() && (first.IsZero() || second.Before(first)):
		return 1
	case !first.IsZero():
		return 0
	case missingCounts[1] > missingCounts[0]:
		return 1
	default:
		return 0
	}
}
