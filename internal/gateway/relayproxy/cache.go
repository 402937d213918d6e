package relayproxy

import (
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxTableBytes holds the batches of a 12 s block at 100,000 transfers per second.
	maxTableBytes      = 128 << 20
	entryOverheadBytes = 512
	// maxIdleDuration exceeds the time for which a validator retains a height.
	maxIdleDuration = time.Minute
)

// boundedTable is a map that evicts its least recently stored values, when they are old or above
// maxTableBytes. It is not safe for concurrent use.
type boundedTable[K comparable, V any] struct {
	entries   *simplelru.LRU[K, tableEntry[V]]
	byteCount int
	// onOverflow, if set, receives each value that is evicted because of maxTableBytes.
	onOverflow func(value V)
}

type tableEntry[V any] struct {
	value     V
	byteCount int
	storeTime time.Time
}

func newBoundedTable[K comparable, V any]() *boundedTable[K, V] {
	table := new(boundedTable[K, V])
	table.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, evicted tableEntry[V]) { table.byteCount -= evicted.byteCount })
	return table
}

// findValue returns the zero value for a missing key.
func (t *boundedTable[K, V]) findValue(key K) V {
	entry, _ := t.entries.Peek(key)
	return entry.value
}

func (t *boundedTable[K, V]) storeValue(key K, value V, byteCount int) {
	entry := tableEntry[V]{value: value, byteCount: byteCount + entryOverheadBytes, storeTime: time.Now()}
	t.entries.Remove(key)
	t.entries.Add(key, entry)
	t.byteCount += entry.byteCount
	for {
		_, oldest, found := t.entries.GetOldest()
		if !found || (t.byteCount <= maxTableBytes && entry.storeTime.Sub(oldest.storeTime) < maxIdleDuration) {
			return
		}
		if t.byteCount > maxTableBytes && t.onOverflow != nil {
			t.onOverflow(oldest.value)
		}
		t.entries.RemoveOldest()
	}
}

// answerKey identifies a query or, if method is empty, one relay message. The header has only a height.
type answerKey struct {
	height    uint64
	method    string
	arguments protocol.Hash
	message   protocol.RelayKey
}

// answer has its other fields once done is closed. Its value must not be modified.
type answer struct {
	done  chan struct{}
	value any
	err   error
	// expiryTime is zero for a proven or unfinished answer. The cache's mutex guards it.
	expiryTime time.Time
}

func (a *answer) waitForValue(ctx context.Context) (any, error) {
	select {
	case <-a.done:
		return a.value, newUnavailableError(a.err)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// newUnavailableError hides the code of an upstream's error, which says nothing about the relayer's request.
func newUnavailableError(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(connect.CodeUnavailable, err)
}

// answerCache lets concurrent and later requests share upstream answers.
type answerCache struct {
	mutex sync.Mutex
	table *boundedTable[answerKey, *answer]
}

func newAnswerCache() *answerCache { return &answerCache{table: newBoundedTable[answerKey, *answer]()} }

func (c *answerCache) findAnswer(key answerKey, now time.Time) *answer {
	if found := c.table.findValue(key); found != nil && (found.expiryTime.IsZero() || now.Before(found.expiryTime)) {
		return found
	}
	return nil
}

func (c *answerCache) hasAnswer(key answerKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.findAnswer(key, time.Now()) != nil
}

// joinAnswer returns the answer to key. If it is new, the caller must call finishAnswer.
func (c *answerCache) joinAnswer(key answerKey) (joined *answer, isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if joined = c.findAnswer(key, time.Now()); joined != nil {
		return joined, false
	}
	joined = &answer{done: make(chan struct{})}
	c.table.storeValue(key, joined, 0)
	return joined, true
}

// finishAnswer publishes the value and err of finished.
func (c *answerCache) finishAnswer(key answerKey, finished *answer, byteCount int, expiryTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	finished.expiryTime = expiryTime
	c.table.storeValue(key, finished, byteCount)
	close(finished.done)
}
