// Package hashindex assigns dense indexes to keys in insertion order.
//
// Compared with a built-in map, an Index keeps the insertion order, needs 5 to
// 11 bytes per key on top of the key itself, and answers most misses from one
// 4-byte slot. With pointer-free keys the garbage collector never scans it.
package hashindex

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/parallel"
)

const (
	minSlotCount = 8
	// A table below minPrefetchSlotCount stays in the processor's cache.
	minPrefetchSlotCount = 1 << 14
)

// seed is random per process, so that senders cannot choose colliding keys. It
// affects only the slot layout, which no result depends on.
var seed = maphash.MakeSeed()

// Index is an insertion-ordered set of fewer than 2^31 keys. The zero value is
// empty. Concurrent reads are safe while nothing writes.
type Index[K comparable] struct {
	keys []K
	// slots is a linear-probing table whose length is a power of two and whose
	// load is at most 3/4. A slot is 0 if empty. Otherwise its low
	// log2(len(slots)) bits hold a key's index plus one, and its other bits hold
	// a tag from the key's hash.
	slots []uint32
}

// Build returns an Index that takes ownership of keys, which must be distinct. Each
// insertion is a cache miss, so it runs on all cores, which claim slots atomically.
func Build[K comparable](keys []K) Index[K] {
	const keysPerTask = 1 << 14
	index := Index[K]{keys: keys, slots: allocateSlots(len(keys))}
	mask := uint32(len(index.slots) - 1)
	parallel.ForEach((len(keys)+keysPerTask-1)/keysPerTask, func(task int) {
		for keyIndex := task * keysPerTask; keyIndex < min(len(keys), (task+1)*keysPerTask); keyIndex++ {
			position, tag := hashKey(keys[keyIndex], mask)
			for !atomic.CompareAndSwapUint32(&index.slots[position], 0, tag|uint32(keyIndex+1)) {
				position = (position + 1) & mask
			}
		}
	})
	return index
}

func hashKey[K comparable](key K, mask uint32) (position, tag uint32) {
	hash := maphash.Comparable(seed, key)
	return uint32(hash>>32) & mask, uint32(hash) &^ mask
}

// allocateSlots returns the smallest table with room for more than keyCount keys.
func allocateSlots(keyCount int) []uint32 {
	return make([]uint32, max(minSlotCount, 1<<bits.Len(uint(keyCount*4/3))))
}

// Keys returns the keys in insertion order. The caller must not modify them.
func (x *Index[K]) Keys() []K { return x.keys }

// Len returns the number of keys.
func (x *Index[K]) Len() int { return len(x.keys) }

// Find returns the index of key.
func (x *Index[K]) Find(key K) (index int, found bool) {
	if len(x.keys) == 0 {
		return 0, false
	}
	position, tag := x.probeSlots(key)
	if slot := x.slots[position]; slot != 0 {
		return int(slot^tag) - 1, true
	}
	return 0, false
}

// Prefetch loads the first slots of keyCount keys into the processor's cache. Their cache misses overlap,
// which those of consecutive calls of Find or Insert do not.
func (x *Index[K]) Prefetch(keyCount int, getKey func(index int) K) {
	if len(x.slots) < minPrefetchSlotCount {
		return
	}
	var buffer [64]uint32
	var sum uint32
	for start := 0; start < keyCount; start += len(buffer) {
		positions := buffer[:min(len(buffer), keyCount-start)]
		for index := range positions {
			positions[index], _ = hashKey(getKey(start+index), uint32(len(x.slots)-1))
		}
		for _, position := range positions {
			sum += x.slots[position]
		}
	}
	runtime.KeepAlive(sum)
}

// Insert returns the index of key, appending it first if it is new.
func (x *Index[K]) Insert(key K) (index int, inserted bool) {
	if len(x.keys) >= len(x.slots)/4*3 {
		x.rebuildSlots(len(x.keys))
		x.keys = slices.Grow(x.keys, len(x.slots)/4*3-len(x.keys))
	}
	position, tag := x.probeSlots(key)
	if slot := x.slots[position]; slot != 0 {
		return int(slot^tag) - 1, false
	}
	x.keys = append(x.keys, key)
	x.slots[position] = tag | uint32(len(x.keys))
	return len(x.keys) - 1, true
}

// Reserve makes room for keyCount further keys, so that inserting them does not allocate.
func (x *Index[K]) Reserve(keyCount int) {
	if total := len(x.keys) + keyCount; total > len(x.slots)/4*3 {
		x.keys = slices.Grow(x.keys, keyCount)
		x.rebuildSlots(total)
	}
}

// probeSlots returns the position of key's slot, or of the empty slot where it belongs.
func (x *Index[K]) probeSlots(key K) (position, tag uint32) {
	mask := uint32(len(x.slots) - 1)
	position, tag = hashKey(key, mask)
	for {
		slot := x.slots[position]
		if slot == 0 || (slot&^mask == tag && x.keys[slot&mask-1] == key) {
			return position, tag
		}
		position = (position + 1) & mask
	}
}

func (x *Index[K]) rebuildSlots(keyCount int) {
	x.slots = allocateSlots(keyCount)
	for index, key := range x.keys {
		position, tag := x.probeSlots(key)
		x.slots[position] = tag | uint32(index+1)
	}
}
