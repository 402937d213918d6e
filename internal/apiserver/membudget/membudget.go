package membudget

import (
	"container/list"
	"iter"
	"net/netip"
	"sync"
	"time"
)

// Usage describes a lease to a Policy.
type Usage struct {
	Lease    *Lease
	Address  netip.Addr
	Priority int
	Bytes    int64
	// AddressBytes is the sum of Bytes over all leases of Address, in all budgets of a Pool.
	AddressBytes int64
	// EvictableSince is the time of the last SetEvictable(true).
	EvictableSince time.Time
}

// Policy returns the lease to evict so that requester can grow by byteCount, or nil to refuse it.
// candidates yields the other evictable leases, those of one budget oldest first. It runs with the budget locked.
type Policy func(requester Usage, byteCount int64, candidates iter.Seq[Usage]) *Lease

// guaranteedDivisor selects the part of a budget that it can use however full its Pool is.
const guaranteedDivisor = 8

// Pool limits the sum of what several budgets use above their guaranteed parts. It is safe for concurrent use.
type Pool struct {
	CapacityBytes int64

	// mutex is also that of each of budgets, so that one can evict the leases of another.
	mutex     sync.Mutex
	usedBytes int64
	budgets   []*Budget
}

// Budget is a number of bytes that leases share. It is safe for concurrent use.
type Budget struct {
	// pool may be nil. The budget is also full while pool is.
	pool          *Pool
	capacityBytes int64
	selectVictim  Policy

	mutex     *sync.Mutex
	usedBytes int64
	evictable list.List
	*addressUsage
}

// addressUsage is shared by the budgets of a Pool, so that an address cannot look light by using all of them.
// Bytes are pinned while their lease is not evictable. The maps have no zero values.
type addressUsage struct {
	addressBytes       map[netip.Addr]int64
	pinnedAddressBytes map[netip.Addr]int64
	pinnedBytes        int64
}

func addAddressBytes(totals map[netip.Addr]int64, address netip.Addr, byteCount int64) {
	if totals[address] += byteCount; totals[address] == 0 {
		delete(totals, address)
	}
}

func (u *addressUsage) addPinnedBytes(address netip.Addr, byteCount int64) {
	u.pinnedBytes += byteCount
	addAddressBytes(u.pinnedAddressBytes, address, byteCount)
}

// New returns a budget of capacityBytes.
func New(capacityBytes int64, selectVictim Policy) *Budget {
	usage := &addressUsage{addressBytes: map[netip.Addr]int64{}, pinnedAddressBytes: map[netip.Addr]int64{}}
	return &Budget{selectVictim: selectVictim, capacityBytes: capacityBytes, mutex: new(sync.Mutex), addressUsage: usage}
}

// JoinPool must precede the first lease.
func (b *Budget) JoinPool(pool *Pool) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	b.pool = pool
	b.mutex = &pool.mutex
	pool.budgets = append(pool.budgets, b)
	b.addressUsage = pool.budgets[0].addressUsage
}

// addUsedBytes reports false, and changes nothing, if a positive byteCount does not fit. It needs the mutex.
func (b *Budget) addUsedBytes(byteCount int64) bool {
	if b.usedBytes+byteCount > b.capacityBytes {
		return false
	}
	guaranteedBytes := b.capacityBytes / guaranteedDivisor
	pooledBytes := max(b.usedBytes+byteCount, guaranteedBytes) - max(b.usedBytes, guaranteedBytes)
	if b.pool != nil {
		if b.pool.usedBytes+pooledBytes > b.pool.CapacityBytes {
			return false
		}
		b.pool.usedBytes += pooledBytes
	}
	b.usedBytes += byteCount
	return true
}

// Lease is one request's share of a Budget, whose mutex guards the mutable fields.
type Lease struct {
	budget   *Budget
	address  netip.Addr
	priority int
	abort    func()

	bytes          int64
	isReleased     bool
	element        *list.Element
	evictableSince time.Time
}

// NewLease returns an empty lease that is not evictable. Eviction releases it and calls abort, which
// must neither block nor use the budget. abort is never called after Release has returned.
func (b *Budget) NewLease(address netip.Addr, priority int, abort func()) *Lease {
	return &Lease{budget: b, address: address, priority: priority, abort: abort}
}

// ReserveBytes adds byteCount to the lease, evicting others if necessary. It reports false if the
// policy refuses, or if the lease was released or evicted.
func (l *Lease) ReserveBytes(byteCount int64) bool {
	b := l.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if l.isReleased {
		return false
	}
	for !b.addUsedBytes(byteCount) {
		victim := b.selectVictim(l.describeUsage(), byteCount, l.listCandidates(byteCount))
		if victim == nil {
			return false
		}
		victim.abort()
		victim.releaseLocked()
	}
	l.bytes += byteCount
	addAddressBytes(b.addressBytes, l.address, byteCount)
	if l.element == nil {
		b.addPinnedBytes(l.address, byteCount)
	}
	return true
}

// ReleaseBytes returns byteCount of the lease's bytes to the budget, unless the lease was released or evicted.
func (l *Lease) ReleaseBytes(byteCount int64) {
	l.ReserveBytes(-byteCount)
}

// minPinnedDivisor selects the part of a budget that an address may pin, however much the others do.
const minPinnedDivisor = 16

// IsWithinPinnedShare reports whether the other leases of l's address leave as many bytes unpinned as they pin.
func (l *Lease) IsWithinPinnedShare() bool {
	b := l.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var ownBytes int64
	if l.element == nil {
		ownBytes = l.bytes
	}
	return b.pinnedAddressBytes[l.address]-ownBytes <= max(b.capacityBytes-b.pinnedBytes+ownBytes, b.capacityBytes/minPinnedDivisor)
}

// GetPinnedAddressBytes returns the bytes that the leases of l's address pin.
func (l *Lease) GetPinnedAddressBytes() int64 {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	return l.budget.pinnedAddressBytes[l.address]
}

// GetUsage returns the lease's current usage.
func (l *Lease) GetUsage() Usage {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	return l.describeUsage()
}

func (l *Lease) describeUsage() Usage {
	return Usage{
		Lease:          l,
		Address:        l.address,
		Priority:       l.priority,
		Bytes:          l.bytes,
		AddressBytes:   l.budget.addressBytes[l.address],
		EvictableSince: l.evictableSince,
	}
}

// listCandidates yields the leases whose eviction can make room for byteCount. If only the pool is full, those of its
// budgets alternate, and each budget's oldest come first.
func (l *Lease) listCandidates(byteCount int64) iter.Seq[Usage] {
	return func(yield func(Usage) bool) {
		b := l.budget
		cursors := []*list.Element{b.evictable.Front()}
		if b.pool != nil && b.usedBytes+byteCount <= b.capacityBytes {
			for _, other := range b.pool.budgets {
				if other != b && other.usedBytes > other.capacityBytes/guaranteedDivisor {
					cursors = append(cursors, other.evictable.Front())
				}
			}
		}
		for hasMore := true; hasMore; {
			hasMore = false
			for index, element := range cursors {
				if element == nil {
					continue
				}
				if candidate := element.Value.(*Lease); candidate != l && !yield(candidate.describeUsage()) {
					return
				}
				cursors[index], hasMore = element.Next(), true
			}
		}
	}
}

// SetEvictable records whether abort would promptly free the request's memory.
func (l *Lease) SetEvictable(isEvictable bool) {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.setEvictableLocked(isEvictable)
}

// Detach replaces the lease's abort function, and makes the lease evictable unless it is empty.
func (l *Lease) Detach(abort func()) {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.abort = abort
	l.setEvictableLocked(l.bytes > 0)
}

func (l *Lease) setEvictableLocked(isEvictable bool) {
	l.removeFromEvictable()
	if isEvictable && !l.isReleased {
		l.element = l.budget.evictable.PushBack(l)
		l.evictableSince = time.Now()
		l.budget.addPinnedBytes(l.address, -l.bytes)
	}
}

func (l *Lease) removeFromEvictable() {
	if l.element != nil {
		l.budget.evictable.Remove(l.element)
		l.element = nil
		l.budget.addPinnedBytes(l.address, l.bytes)
	}
}

// Release returns the lease's bytes to the budget. It is idempotent.
func (l *Lease) Release() {
	l.budget.mutex.Lock()
	defer l.budget.mutex.Unlock()
	l.releaseLocked()
}

func (l *Lease) releaseLocked() {
	b := l.budget
	l.removeFromEvictable()
	b.addUsedBytes(-l.bytes)
	addAddressBytes(b.addressBytes, l.address, -l.bytes)
	b.addPinnedBytes(l.address, -l.bytes)
	l.bytes = 0
	l.isReleased = true
}
