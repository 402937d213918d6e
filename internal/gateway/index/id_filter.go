package index

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/protocol"
)

// Every new watch and every resubmission looks up a transaction that no block has executed yet. Such a transaction
// can only be in the blocks of its validity window, so a Bloom filter of the IDs that were written most recently
// answers without the database. A false positive only costs the database read.

const (
	// A generation takes 16 MiB. Its IDs span a validity window at 30,000 transactions/s, with 2% of false positives.
	filterWordCount  = 1 << 21
	idsPerGeneration = 10_000_000
)

type idFilter struct {
	// mutex serializes the writers.
	mutex sync.Mutex
	state atomic.Pointer[filterState]
	// idCount and lastHeights describe state.generations.
	idCount     int
	lastHeights [2]uint64
}

type filterState struct {
	// generations holds the current one first. An unused one is nil.
	generations [2][]atomic.Uint64
	// lastUnfilteredHeight is the highest written height whose IDs the generations may lack.
	lastUnfilteredHeight uint64
}

// selectBits returns the word of id, and its bits in that word. An ID is a hash already.
func selectBits(id *protocol.Hash) (wordIndex, mask uint64) {
	for _, value := range id[8:13] {
		mask |= 1 << (value % 64)
	}
	return binary.LittleEndian.Uint64(id[:]) % filterWordCount, mask
}

// addBlock must precede the write of block.
func (f *idFilter) addBlock(block *VerifiedBlock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, event := range block.Events {
		included, ok := event.(*protocol.TransactionsIncluded)
		if !ok {
			continue
		}
		state := f.state.Load()
		if state.generations[0] == nil || f.idCount >= idsPerGeneration {
			state = f.startGeneration()
		}
		for index := range included.Transactions {
			wordIndex, mask := selectBits(&included.Transactions[index].ID)
			state.generations[0][wordIndex].Or(mask)
		}
		f.idCount += len(included.Transactions)
		f.lastHeights[0] = max(f.lastHeights[0], block.Height())
	}
}

// startGeneration drops the oldest generation. It requires f.mutex.
func (f *idFilter) startGeneration() *filterState {
	previous := f.state.Load()
	f.state.Store(&filterState{
		generations:          [2][]atomic.Uint64{make([]atomic.Uint64, filterWordCount), previous.generations[0]},
		lastUnfilteredHeight: max(previous.lastUnfilteredHeight, f.lastHeights[1]),
	})
	f.idCount, f.lastHeights = 0, [2]uint64{0, f.lastHeights[0]}
	return f.state.Load()
}

// mayContain is false only if no written block from firstHeight on has id.
func (f *idFilter) mayContain(id *protocol.Hash, firstHeight uint64) bool {
	state := f.state.Load()
	wordIndex, mask := selectBits(id)
	for _, words := range state.generations {
		if words != nil && words[wordIndex].Load()&mask == mask {
			return true
		}
	}
	return max(firstHeight, 1) <= state.lastUnfilteredHeight
}
