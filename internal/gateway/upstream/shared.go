package upstream

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

const (
	// The rates are of queries that are not cached. Each allows a burst of two seconds' worth.
	clientQueryRate = 200
	totalQueryRate  = 2000
	maxQuotaClients = 1 << 14
	quotaRetryDelay = 100 * time.Millisecond
	// bytesPerQuery makes a large answer count as several queries.
	bytesPerQuery = 128 << 10

	maxCachedBytes     = 64 << 20
	entryOverheadBytes = 1 << 10
)

// queryKey identifies a query. Its answer may be reused while the gateway's tip is at height.
type queryKey struct {
	method    string
	arguments string
	height    uint64
}

// sharedAnswer has its other fields once done is closed.
type sharedAnswer struct {
	done  chan struct{}
	value any
	err   error
}

// sharedRequests merges identical queries, and limits the rate of different ones.
type sharedRequests struct {
	mutex sync.Mutex
	// answers is cleared whole when it is full. Most entries are obsolete after one block anyway.
	answers      map[queryKey]*sharedAnswer
	cachedBytes  int
	clientQuotas *simplelru.LRU[netip.Addr, *clientQuota]
	totalQuota   *rate.Limiter
}

func newSharedRequests() *sharedRequests {
	r := &sharedRequests{
		answers:    map[queryKey]*sharedAnswer{},
		totalQuota: rate.NewLimiter(totalQueryRate, 2*totalQueryRate),
	}
	r.clientQuotas, _ = simplelru.NewLRU[netip.Addr, *clientQuota](maxQuotaClients, nil) // The size is positive.
	return r
}

// clientQuota is what the queries of one address share.
type clientQuota struct {
	queries *rate.Limiter
	// blockSlot precedes Source.blockSlot, so an address has at most one download ahead of another's.
	blockSlot *semaphore.Weighted
	// blockQueue bounds the requests that hold or wait for blockSlot.
	blockQueue *semaphore.Weighted
}

// getClientQuota requires r.mutex.
func (r *sharedRequests) getClientQuota(clientAddress netip.Addr) *clientQuota {
	quota, isFound := r.clientQuotas.Get(clientAddress)
	if !isFound {
		quota = &clientQuota{
			queries:    rate.NewLimiter(clientQueryRate, 2*clientQueryRate),
			blockSlot:  semaphore.NewWeighted(1),
			blockQueue: semaphore.NewWeighted(2 * clientQueryRate),
		}
		r.clientQuotas.Add(clientAddress, quota)
	}
	return quota
}

// acquireBlockSlot waits for the blockSlot of the caller's address, unless key already has an answer to join. It must
// precede shareAnswer, so that no other address joins a download that is still in this address's queue.
func (r *sharedRequests) acquireBlockSlot(ctx context.Context, key queryKey) (release func(), err error) {
	r.mutex.Lock()
	answer, quota := r.answers[key], r.getClientQuota(caller.FromContext(ctx).Address)
	r.mutex.Unlock()
	if answer != nil {
		return func() {}, nil
	}
	if !quota.blockQueue.TryAcquire(1) {
		return nil, newBlockQueueError()
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if quota.blockSlot.Acquire(ctx, 1) != nil {
		quota.blockQueue.Release(1)
		return nil, newBlockQueueError()
	}
	return func() {
		quota.blockSlot.Release(1)
		quota.blockQueue.Release(1)
	}, nil
}

func newBlockQueueError() error {
	return admission.NewRetryError(errors.New("too many GetBlock requests are waiting"), quotaRetryDelay)
}

// fetchFunc returns an answer, which nobody may modify afterwards, and its approximate size.
type fetchFunc[T any] func(ctx context.Context) (value T, byteCount int, err error)

// shareAnswer returns the answer to key. The first caller starts fetch, and pays for it from its quota.
func shareAnswer[T any](ctx context.Context, s *Source, key queryKey, fetch fetchFunc[T]) (value T, err error) {
	clientAddress := caller.FromContext(ctx).Address
	answer, quota, err := s.shared.joinInFlightQuery(key, clientAddress)
	if err != nil {
		return value, err
	}
	runFetch := func() {
		// Other callers may have joined, so the fetch outlives ctx.
		fetchCtx, cancel := context.WithTimeout(s.lifetime, requestTimeout)
		defer cancel()
		var byteCount int
		answer.value, byteCount, answer.err = fetch(fetchCtx)
		quota.ReserveN(time.Now(), min(byteCount/bytesPerQuery, quota.Burst()))
		s.shared.finishQuery(key, answer, byteCount)
	}
	if quota != nil && clientAddress.IsValid() {
		// The request's memory budget pays for the fetch, so the request must last as long, even if it is canceled.
		runFetch()
	} else if quota != nil {
		go runFetch()
	}
	select {
	case <-answer.done:
		return answer.value.(T), answer.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// joinInFlightQuery returns the answer to key. If that is new, it also returns the quota of clientAddress.
func (r *sharedRequests) joinInFlightQuery(key queryKey, clientAddress netip.Addr) (*sharedAnswer, *rate.Limiter, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if answer := r.answers[key]; answer != nil {
		return answer, nil, nil
	}
	quota := r.getClientQuota(clientAddress).queries
	// The emptier the total quota, the less of its own a client may have used, so the heaviest is refused first.
	usedFraction := 1 - quota.Tokens()/float64(quota.Burst())
	freeFraction := r.totalQuota.Tokens() / float64(r.totalQuota.Burst())
	// The gateway's own query has no address. Every wallet needs its answer, so no flood may refuse it.
	if clientAddress.IsValid() && (usedFraction > freeFraction || !quota.Allow() || !r.totalQuota.Allow()) {
		cause := fmt.Errorf(
			"uncached %s queries exceed %d/s per address or %d/s in total",
			key.method,
			clientQueryRate,
			totalQueryRate,
		)
		return nil, nil, admission.NewRetryError(cause, quotaRetryDelay)
	}
	answer := &sharedAnswer{done: make(chan struct{})}
	r.answers[key] = answer
	return answer, quota, nil
}

func (r *sharedRequests) finishQuery(key queryKey, answer *sharedAnswer, byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if answer.err != nil {
		delete(r.answers, key)
	} else if r.cachedBytes += byteCount + entryOverheadBytes; r.cachedBytes > maxCachedBytes {
		clear(r.answers)
		r.cachedBytes = 0
	}
	close(answer.done)
}

func (r *sharedRequests) deleteAnswer(key queryKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.answers, key)
}
