package admission

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

// RequestOverheadBytes is charged for a request's goroutine, headers and buffers. It also bounds
// the number of concurrent requests.
const RequestOverheadBytes = 24 << 10

// NewBudget returns the memory budget of class. When it is full, it evicts the oldest request of the
// address that uses the most, if that is more than the requester's would use. Failing that, it evicts
// a request that has waited MinEvictionAge, but never one of an address that uses less than the
// requester's other requests do.
func (c *Controller) NewBudget(class Class) *membudget.Budget {
	budget := membudget.New(class.MemoryBytes, func(requester membudget.Usage, byteCount int64, candidates iter.Seq[membudget.Usage]) *membudget.Lease {
		var victim membudget.Usage
		slowBefore := time.Now().Add(-c.limits.MinEvictionAge)
		for candidate := range candidates {
			usesMore := candidate.AddressBytes > requester.AddressBytes+byteCount
			usesLess := candidate.AddressBytes < requester.AddressBytes-requester.Bytes
			isSlow := !class.IsStream && !candidate.EvictableSince.After(slowBefore)
			if (usesMore || (isSlow && !usesLess)) && candidate.AddressBytes > victim.AddressBytes {
				victim = candidate
			}
			if victim.AddressBytes > class.MemoryBytes/2 {
				break // No other address can use more.
			}
		}
		if victim.Lease != nil {
			c.refusals.WithLabelValues("memory_eviction").Inc()
		}
		return victim.Lease
	})
	if class.Pool != nil {
		budget.JoinPool(class.Pool)
	}
	return budget
}

// checkPinnedBytes refuses a request unless its address leaves others as much memory as its running handlers hold.
// Those cannot be evicted, and a client can make many of them block, as on a queue, a timer or an upstream.
func (r *requestState) checkPinnedBytes() error {
	if r.class.IsStream || r.lease.IsWithinPinnedShare() {
		return nil
	}
	r.controller.refusals.WithLabelValues("memory").Inc()
	return NewRetryError(errMemoryExhausted, retryDelay)
}

// CheckQueueShare refuses a request that is about to queue while its address pins three eighths of the class. Queued
// requests then stay below the half at which checkPinnedBytes refuses all of that address.
func CheckQueueShare(ctx context.Context) error {
	r, isAdmitted := ctx.Value(requestStateKey{}).(*requestState)
	if !isAdmitted || r.lease.GetPinnedAddressBytes() <= r.class.MemoryBytes/8*3 {
		return nil
	}
	r.controller.refusals.WithLabelValues("memory").Inc()
	return NewRetryError(errors.New("the queued requests of this address hold too much memory"), retryDelay)
}
