package eventlog

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	maxCachedBlocks = 256
	// maxCachedEvents can be exceeded only by a single block.
	maxCachedEvents = 1 << 17
)

// BlockCache shares among readers an immutable value per height, whose size is proportional to the
// block's event count. Concurrent readers of one height cause one load. It is safe for concurrent use.
type BlockCache[T any] struct {
	mutex      sync.Mutex
	entries    *simplelru.LRU[uint64, *cacheEntry[T]]
	eventCount int
}

type cacheEntry[T any] struct {
	once       sync.Once
	value      T
	err        error
	eventCount int // guarded by the cache's mutex
}

// NewBlockCache returns an empty cache.
func NewBlockCache[T any]() *BlockCache[T] {
	c := new(BlockCache[T])
	// NewLRU fails only for a size that is not positive.
	c.entries, _ = simplelru.NewLRU(maxCachedBlocks, func(_ uint64, entry *cacheEntry[T]) { c.eventCount -= entry.eventCount })
	return c
}

// GetOrLoad returns the value for height, from load if it is not cached. Errors are neither cached nor
// shared, because another caller's load may have begun before the block was stored.
func (c *BlockCache[T]) GetOrLoad(height uint64, load func() (value T, eventCount int, err error)) (T, error) {
	c.mutex.Lock()
	entry, isCached := c.entries.Get(height)
	if !isCached {
		entry = new(cacheEntry[T])
		c.entries.Add(height, entry)
	}
	c.mutex.Unlock()
	hasLoaded := false
	entry.once.Do(func() {
		hasLoaded = true
		var eventCount int
		entry.value, eventCount, entry.err = load()
		c.recordLoad(height, entry, eventCount)
	})
	if entry.err != nil && !hasLoaded {
		value, _, err := load()
		return value, err
	}
	return entry.value, entry.err
}

func (c *BlockCache[T]) recordLoad(height uint64, entry *cacheEntry[T], eventCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current, _ := c.entries.Peek(height); current != entry {
		return
	}
	if entry.err != nil {
		c.entries.Remove(height)
		return
	}
	entry.eventCount = eventCount
	for c.eventCount += eventCount; c.eventCount > maxCachedEvents && c.entries.Len() > 1; {
		c.entries.RemoveOldest()
	}
}

// Clear removes all values.
func (c *BlockCache[T]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Purge()
}
