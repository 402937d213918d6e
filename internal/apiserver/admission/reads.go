package admission

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/netip"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
)

const (
	// maxAddressQuotas is the number of addresses whose quota outlives their connections.
	maxAddressQuotas = 1 << 16
	// quotaShardCount spreads the lock that every request takes, and that a new address holds while it allocates.
	quotaShardCount  = 64
	readBurstSeconds = 4
	// A response is in memory as loaded and as encoded. JSON adds base64 text and a growing buffer.
	binaryCopyCount = 2
	jsonCopyCount   = 6
	// overflowWait replaces the timeout of a long poll whose address already holds half of the budget,
	// so that its clients still see each block in time.
	overflowWait = 100 * time.Millisecond
)

// addressQuota is what the requests of one address share.
type addressQuota struct {
	address    netip.Addr
	requests   *rate.Limiter
	intake     *rate.Limiter
	connects   *rate.Limiter
	readSlots  *semaphore.Weighted
	buildSlots *semaphore.Weighted
	// readBytes goes into debt, since the size of a response is known only once it is being built.
	readBytes *rate.Limiter
	// classRequests bounds the sum of the connections' own rates.
	classRequests classLimiters
}

func (c *Controller) getQuota(address netip.Addr) *addressQuota {
	shard := c.quotas[maphash.Comparable(c.quotaSeed, address)%quotaShardCount]
	if quota, isFound := shard.Get(address); isFound {
		return quota
	}
	bytesPerSecond := c.limits.AddressReadBytesPerSecond
	quota := &addressQuota{
		address:    address,
		requests:   newRateLimiter(c.limits.AddressRequestRate),
		intake:     newRateLimiter(c.limits.AddressIntakeRate),
		connects:   newRateLimiter(c.limits.AddressConnectRate),
		readSlots:  semaphore.NewWeighted(int64(max(1, c.limits.MaxConcurrentReads/2))),
		buildSlots: semaphore.NewWeighted(maxConcurrentBuilds / 2),
		readBytes:  rate.NewLimiter(rate.Limit(bytesPerSecond), readBurstSeconds*bytesPerSecond),
	}
	if previous, isFound, _ := shard.PeekOrAdd(address, quota); isFound {
		return previous
	}
	return quota
}

// BeginRead waits until the request may search or load stored data, which it then may until EndRead
// or until its response is encoded. An address first waits for its own slots and byte rate, so it
// never has more than half of MaxConcurrentReads ahead of another address in the shared queue.
//
// Like the other functions in this file, it needs the context of a request that WrapHandler admitted. BeginRead and
// EndRead also accept that of DetachContext, from one goroutine at a time.
func BeginRead(ctx context.Context) error {
	r := getRequestState(ctx)
	if r.heldSlots != nil {
		return nil
	}
	return r.acquireSlots(ctx, r.quota.readSlots, r.controller.readSlots, func() {
		if debt := -r.quota.readBytes.Tokens(); debt > 0 {
			r.controller.refusals.WithLabelValues("read_rate").Inc()
			r.clearWriteDeadline()
			select {
			case <-time.After(time.Duration(debt / float64(r.quota.readBytes.Limit()) * float64(time.Second))):
			case <-ctx.Done():
			}
		}
	})
}

// acquireSlots takes one of addressSlots, calls waitForRate, and takes one of sharedSlots. endRead returns both.
func (r *requestState) acquireSlots(ctx context.Context, addressSlots, sharedSlots *semaphore.Weighted, waitForRate func()) error {
	defer r.startWaiting()()
	acquireSlot := func(slots *semaphore.Weighted) bool {
		if ctx.Err() == nil && slots.TryAcquire(1) {
			return true
		}
		r.clearWriteDeadline()
		return slots.Acquire(ctx, 1) == nil
	}
	if !acquireSlot(addressSlots) {
		return context.Cause(ctx)
	}
	waitForRate()
	if !acquireSlot(sharedSlots) {
		addressSlots.Release(1)
		return context.Cause(ctx)
	}
	r.heldSlots = []*semaphore.Weighted{sharedSlots, addressSlots}
	return nil
}

// EndRead returns the slot of BeginRead. A handler calls it before it waits for anything else.
func EndRead(ctx context.Context) { getRequestState(ctx).endRead() }

func (r *requestState) endRead() {
	for _, slots := range r.heldSlots {
		slots.Release(1)
	}
	r.heldSlots = nil
}

// ReserveResponseBytes charges byteCount more bytes of the response's protobuf encoding, with all
// their copies, to the memory budget and to the address's byte rate, before the handler loads them.
func ReserveResponseBytes(ctx context.Context, byteCount int64) error {
	r := getRequestState(ctx)
	// A response that is being built cannot be evicted, so it must leave room for other addresses.
	maxBytes := min(apilimits.MaxResponseBytes, r.class.MemoryBytes/2/r.copyCount)
	if total := r.responseBytes + byteCount; total > maxBytes {
		r.controller.refusals.WithLabelValues("response_size").Inc()
		return connect.NewError(connect.CodeResourceExhausted, fmt.Errorf(
			"response would have %d bytes, above the limit of %d; request less, or set omit_large_bodies", total, maxBytes))
	}
	if r.responseBytes == 0 { // The request may have waited since its admission.
		if err := r.checkPinnedBytes(); err != nil {
			return err
		}
	}
	memoryBytes := byteCount * r.copyCount
	if err := r.prepayBytes(memoryBytes); err != nil {
		return err
	}
	r.responseBytes += byteCount
	ChargeReadBytes(ctx, memoryBytes/binaryCopyCount)
	return nil
}

// ReserveStreamBuffer charges a buffer of byteCount through which the handler copies the whole response. The written
// bytes are then not charged, since they leave the memory.
func ReserveStreamBuffer(ctx context.Context, byteCount int64) error {
	r := getRequestState(ctx)
	err := r.reserveBytes(byteCount)
	r.isStreamed = err == nil
	return err
}

// ChargeReadBytes charges to the address's byte rate data that the request loads but does not return.
func ChargeReadBytes(ctx context.Context, byteCount int64) {
	limiter := getRequestState(ctx).quota.readBytes
	limiter.ReserveN(time.Now(), min(int(byteCount), limiter.Burst()))
}

// WaitForSignal is one wait of a long poll. It reports whether signal was closed before deadline. The
// request is evictable meanwhile, so one address's polls cannot exclude another's requests.
func WaitForSignal(ctx context.Context, signal <-chan struct{}, deadline time.Time) (isSignaled bool, err error) {
	r := getRequestState(ctx)
	timeout := time.Until(deadline)
	if timeout <= 0 {
		return false, nil
	}
	if r.lease.GetUsage().AddressBytes > r.class.MemoryBytes/2 {
		timeout = min(timeout, overflowWait)
	}
	r.endRead()
	defer r.startWaiting()()
	select {
	case <-signal:
		return true, nil
	case <-time.After(timeout):
		return false, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// startWaiting makes the request evictable, by cancellation of its context, until stopWaiting.
func (r *requestState) startWaiting() (stopWaiting func()) {
	if r.lease == nil {
		return func() {}
	}
	r.isWaiting.Store(true)
	r.lease.SetEvictable(true)
	return func() {
		r.lease.SetEvictable(false)
		r.isWaiting.Store(false)
	}
}
