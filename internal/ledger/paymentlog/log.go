// Package paymentlog is the set of payment IDs that a ledger has used.
//
// The set only grows, and is too large for memory or for a Merkle tree. It is therefore an append-only log of records,
// and the state commits only to its Head: the record count and a hash chain over the records. Each validator keeps the
// finalized records in an Index of its own. A Log is the view of one state, and holds in memory the records of the
// recent blocks that the index may still lack. Invariants:
//
//   - A Log is immutable, so the records of an abandoned proposal disappear with its state.
//   - Each record is in the index or in memory. A Log drops records from memory only after the index has counted them.
//   - The index may be ahead of a Log, so a lookup ignores records above the height of its state.
//   - A lookup never reports a used ID as unused. One that would need a missing index panics.
package paymentlog

import (
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/hashindex"
)

// Index finds finalized records. It must be safe for concurrent use.
type Index interface {
	// CountRecords returns the length of the prefix of the log that FindRecord covers. It never decreases.
	CountRecords() uint64
	// FindRecord returns the height of the record with key. It has no error, because execution has no correct way to
	// continue without the answer: an index that cannot answer must repair itself first, or end the process.
	FindRecord(key Key) (height uint64, found bool)
}

// blockKeys has the records that one block appended.
type blockKeys struct {
	height uint64
	// endCount is the length of the log after the block.
	endCount uint64
	keys     hashindex.Index[Key]
}

// Log is the payment log of one state. The zero value is an empty log without an index.
type Log struct {
	head  Head
	index Index
	// indexedCount is the number of records that precede recent, and that only index can find.
	indexedCount uint64
	recent       []*blockKeys
}

// NewLog returns the log that ends at head. Unless that is empty, lookups need WithIndex.
func NewLog(head Head) Log { return Log{head: head, indexedCount: head.Count} }

// Head returns the commitment to all records.
func (l *Log) Head() Head { return l.head }

// WithIndex returns l with another index, which must hold every record that l does not hold in memory.
func (l *Log) WithIndex(index Index) Log {
	if count := index.CountRecords(); count < l.indexedCount {
		panic(fmt.Sprintf("payment index has %d records, expected at least %d", count, l.indexedCount))
	}
	next := *l
	next.index = index
	return next
}

// FindRecord returns the height of the block that used key. stateHeight is the height of the state that l belongs to.
func (l *Log) FindRecord(key Key, stateHeight uint64) (height uint64, found bool) {
	for _, block := range l.recent {
		if _, found := block.keys.Find(key); found {
			return block.height, true
		}
	}
	if l.indexedCount == 0 {
		return 0, false
	}
	if l.index == nil {
		panic(fmt.Sprintf("payment log has %d records outside memory, but no index", l.indexedCount))
	}
	if height, found = l.index.FindRecord(key); !found || height > stateHeight {
		return 0, false
	}
	return height, true
}

// AppendBlock returns the log after the next block, whose records may be none.
func (l *Log) AppendBlock(records []Record) Log {
	next := *l
	if len(l.recent) > 0 && l.index != nil {
		coveredCount := l.index.CountRecords()
		for len(next.recent) > 0 && next.recent[0].endCount <= coveredCount {
			next.indexedCount = next.recent[0].endCount
			next.recent = next.recent[1:]
		}
	}
	// The copy releases the dropped blocks, and keeps two children of l from sharing an element.
	next.recent = slices.Clone(next.recent)
	if len(records) == 0 {
		return next
	}
	next.head = l.head.Extend(records)
	block := &blockKeys{height: records[0].Height(), endCount: next.head.Count}
	block.keys.Reserve(len(records))
	for index := range records {
		block.keys.Insert(records[index].Key())
	}
	next.recent = append(next.recent, block)
	return next
}
