package bank

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
)

// update is a change with its key.
type update struct {
	key Key
	change
}

// sortUpdates returns the written changes ordered by address, then denom.
func (e *Editor) sortUpdates() []update {
	var offsets [shardCount + 1]int
	for index := range e.shards {
		offsets[index+1] = offsets[index] + e.shards[index].countWritten()
	}
	updates := make([]update, offsets[shardCount])
	parallel.ForEach(shardCount, func(index int) {
		e.shards[index].copySorted(updates[offsets[index]:offsets[index+1]])
	})
	return updates
}

func (s *shard) countWritten() (writtenCount int) {
	for index := range s.changes {
		if s.changes[index].written {
			writtenCount++
		}
	}
	return writtenCount
}

// copySorted fills output with the shard's written changes. It sorts integers
// that pack 32 address bits with an index, and compares whole keys only on ties.
func (s *shard) copySorted(output []update) {
	keys := s.keys.Keys()
	order := make([]uint64, 0, len(output))
	for index := range keys {
		if s.changes[index].written {
			order = append(order, uint64(binary.BigEndian.Uint32(keys[index].Address[1:]))<<32|uint64(index))
		}
	}
	slices.Sort(order)
	tieStart := 0
	for position, packed := range order {
		output[position] = update{key: keys[uint32(packed)], change: s.changes[uint32(packed)]}
		if next := position + 1; next == len(order) || order[next]>>32 != packed>>32 {
			slices.SortFunc(output[tieStart:next], compareUpdates)
			tieStart = next
		}
	}
}

func compareUpdates(a, b update) int {
	return cmp.Or(a.key.Address.Compare(b.key.Address), cmp.Compare(a.key.Denom, b.key.Denom))
}
