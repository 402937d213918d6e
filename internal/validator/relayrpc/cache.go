package relayrpc

import (
	"sync"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/protocol"
)

// Capacities of the caches of one height. Past them, values are computed for each request.
const (
	maxCachedPages    = 8
	maxCachedMessages = 8192
)

type pageKey struct {
	start protocol.BatchID
	limit int
	// minSourceHeight applies only to pages of batches.
	minSourceHeight uint64
}

// heightCache holds the answers for one height. Cached values are shared and must not be modified.
type heightCache struct {
	height       uint64
	batchPages   pageCache[proofrelayv1.ListOutgoingBatchesResponse]
	receiptPages pageCache[proofrelayv1.ListReceiptsResponse]
	// messages holds items whose bodies alias the state.
	messages memoTable[protocol.RelayKey, protocol.BlockItem]
}

// cacheSet holds a cache for each height that the tip retains.
type cacheSet struct {
	mutex  sync.Mutex
	caches [chain.RecentBlockCount]*heightCache
}

func (s *cacheSet) getCache(height uint64) *heightCache {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot := &s.caches[height%chain.RecentBlockCount]
	if *slot == nil || (*slot).height != height {
		cache := &heightCache{height: height}
		cache.batchPages.otherPages.capacity = maxCachedPages
		cache.receiptPages.otherPages.capacity = maxCachedPages
		cache.messages.capacity = maxCachedMessages
		*slot = cache
	}
	return *slot
}

// memoTable computes the value of each of its first capacity keys once, also under concurrent calls.
type memoTable[K comparable, V any] struct {
	capacity int
	mutex    sync.Mutex
	getters  map[K]func() (V, error)
}

func (t *memoTable[K, V]) getOrCompute(key K, compute func() (V, error)) (V, error) {
	t.mutex.Lock()
	getter, found := t.getters[key]
	if !found {
		getter = sync.OnceValues(compute)
		if t.getters == nil {
			t.getters = make(map[K]func() (V, error))
		}
		if len(t.getters) < t.capacity {
			t.getters[key] = getter
		}
	}
	t.mutex.Unlock()
	return getter()
}
