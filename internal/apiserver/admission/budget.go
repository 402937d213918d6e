package admission

import (
	"container/list"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// requestOverheadBytes is charged for a request's goroutine, headers and buffers. It also bounds
// the number of concurrent requests.
const requestOverheadBytes = 16 << 10

// memoryBudget accounts for the memory of the requests of one Class.
type memoryBudget struct {
	capacity       int64
	minEvictionAge time.Duration
	refusals       *prometheus.CounterVec

	mutex         sync.Mutex
	used          int64
	usedByAddress map[netip.Addr]int64
	// transfers lists the leases that wait for their client, oldest first. Only those are evicted.
	transfers list.List
}

func newMemoryBudget(capacity int64, minEvictionAge time.Duration, refusals *prometheus.CounterVec) *memoryBudget {
	return &memoryBudget{capacity: capacity, minEvictionAge: minEvictionAge, refusals: refusals, usedByAddress: map[netip.Addr]int64{}}
}

// lease is one request's share of a memoryBudget, whose mutex guards the mutable fields.
type lease struct {
	budget  *memoryBudget
	address netip.Addr
	// abort makes the request's pending read or write fail. It is never called after release.
	abort func()

	bytes         int64
	released      bool
	transfer      *list.Element
	transferStart time.Time
}

func (b *memoryBudget) newLease(address netip.Addr, abort func()) *lease {
	return &lease{budget: b, address: address, abort: abort}
}

// reserveBytes charges byteCount to the lease, evicting slow transfers if necessary. One lease is
// charged at most half of the budget, so that a response larger than the budget remains possible.
func (l *lease) reserveBytes(byteCount int64) error {
	b := l.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byteCount = min(byteCount, b.capacity/2-l.bytes)
	if l.released || !b.evictUntilAvailable(l, byteCount) {
		b.refusals.WithLabelValues("memory").Inc()
		return NewRetryError(errMemoryExhausted, retryDelay)
	}
	l.bytes += byteCount
	b.used += byteCount
	b.usedByAddress[l.address] += byteCount
	return nil
}

// evictUntilAvailable aborts transfers, oldest first, until byteCount bytes are free. A transfer
// qualifies if it has lasted minEvictionAge, or if its address uses more than the requester's would.
func (b *memoryBudget) evictUntilAvailable(requester *lease, byteCount int64) bool {
	for element := b.transfers.Front(); element != nil && b.used+byteCount > b.capacity; {
		victim := element.Value.(*lease)
		element = element.Next()
		usesMore := b.usedByAddress[victim.address] > b.usedByAddress[requester.address]+byteCount
		if victim != requester && (usesMore || time.Since(victim.transferStart) >= b.minEvictionAge) {
			b.refusals.WithLabelValues("memory_eviction").Inc()
			victim.abort()
			victim.releaseLocked()
		}
	}
	return b.used+byteCount <= b.capacity
}

// setTransferring records whether the request is waiting for its client to send or receive.
func (l *lease) setTransferring(transferring bool) {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.removeTransfer()
	if transferring && !l.released {
		l.transfer, l.transferStart = l.budget.transfers.PushBack(l), time.Now()
	}
}

func (l *lease) removeTransfer() {
	if l.transfer != nil {
		l.budget.transfers.Remove(l.transfer)
		l.transfer = nil
	}
}

func (l *lease) release() {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.releaseLocked()
}

func (l *lease) releaseLocked() {
	b := l.budget
	l.removeTransfer()
	b.used -= l.bytes
	if b.usedByAddress[l.address] -= l.bytes; b.usedByAddress[l.address] == 0 {
		delete(b.usedByAddress, l.address)
	}
	l.bytes, l.released = 0, true
}
