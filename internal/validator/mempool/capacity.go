package mempool

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// minCapacity is the least capacity for light senders. A request is admitted whole, so at a low rate a few
	// heavy ones would otherwise fill the pool.
	minCapacity = 32_768
	// consensusAllowance is how long after its slot a block may be finalized before a pool that is
	// filled at the whole rate reaches its capacity.
	consensusAllowance = 2 * time.Second
	// Peers' bundles may take bytesPerPeerTransaction for each unit of limits.peerCapacity, and at least minPeerBytes. That
	// is twice what a block allows, because half of a bundle may fail.
	bytesPerPeerTransaction = 768
	minPeerBytes            = 256 << 20
)

// resourceSet is indexed like ledger.Weights.
type resourceSet [ledger.ResourceCount]bool

func (s *resourceSet) addUsed(weights ledger.Weights) {
	for resource, weight := range weights {
		s[resource] = s[resource] || weight > 0
	}
}

// demand is the weights of reserved transactions, since no others take room in a block.
type demand struct {
	total, heavy ledger.Weights
	byFeeClass   [feeClassCount]ledger.Weights
}

// usage is a sum of entries.
type usage struct {
	// demand is the sum of byScarcest, without what waits for another resource. A backlog of one resource thus takes no more
	// of the others than a block of it does. updateDemand computes it.
	demand
	// byScarcest divides the entries by the resource of which they take most.
	byScarcest                                 [ledger.ResourceCount]demand
	reservedCount, transactionCount, byteCount int
}

func (u *usage) addEntry(added *entry) {
	part := &u.byScarcest[slices.Index(added.reserved[:], slices.Max(added.reserved[:]))]
	part.total.Add(added.reserved)
	part.byFeeClass[added.feeClass].Add(added.reserved)
	for resource, weight := range added.heavy {
		part.heavy[resource] += min(weight, added.reserved[resource])
	}
	u.reservedCount += added.reserved[ledger.TransactionResource]
	u.transactionCount += len(added.transactions)
	u.byteCount += added.byteCount
}

// updateDemand must follow the changes of p.usage. It requires p.mutex.
func (p *Pool) updateDemand() {
	sum := &p.usage.demand
	*sum = demand{}
	for scarcest := range p.usage.byScarcest {
		part := &p.usage.byScarcest[scarcest]
		if part.total[scarcest] == 0 {
			continue
		}
		blockShare := min(1, float64(p.reservations.limits.MaxTransactions)/float64(part.total[scarcest]))
		for resource := range sum.total {
			share := blockShare
			if resource == scarcest {
				share = 1
			}
			sum.total[resource] += int(share * float64(part.total[resource]))
			sum.heavy[resource] += int(share * float64(part.heavy[resource]))
			for feeClass := range sum.byFeeClass {
				sum.byFeeClass[feeClass][resource] += int(share * float64(part.byFeeClass[feeClass][resource]))
			}
		}
	}
}

// capacity is the weight of one resource at which the pool refuses the lowest fee, before the lower bound of minCapacity.
type capacity int

// getCapacityDuration is one interval until the slot, because whatever does not fit a block would wait a further one. It
// requires p.mutex.
func (p *Pool) getCapacityDuration(now time.Time) time.Duration {
	schedule := p.options.Schedule
	sinceSlot := now.Sub(schedule.GetNextSlotTime(p.limits.blocks.commitTime))
	return schedule.BlockInterval + min(max(sinceSlot, 0), consensusAllowance)
}

func (l *limits) getCapacity(resource int, duration time.Duration) capacity {
	return capacity((l.rate + l.failedRates[resource]) * duration.Seconds())
}

// getClassLimit lets each fee class exceed the limit of the one below, because it goes first in the block. The highest
// stays below limits.peerCapacity.
func (c capacity) getClassLimit(feeClass protocol.FeeClass) int {
	limit := max(int(c), minCapacity)
	if feeClass > 0 {
		limit += limit * (8 + int(feeClass)) / 64
	}
	return limit
}

// getHeavyLimit leaves the last sixteenth to light senders and to higher fees.
func (c capacity) getHeavyLimit() int { return int(c - c/16) }

// getRoom returns the weight of resource that level may still add, which can be negative.
//
// Requests are admitted whole and at several validators at once, so they can exceed a limit by several blocks. That excess
// takes no room from a higher fee class, and that of heavy senders takes none from light ones.
func (u *usage) getRoom(base capacity, level shedding.Level, resource int) int {
	if level.IsHeavy() && level.FeeClass == 0 {
		return base.getHeavyLimit() - u.total[resource]
	}
	counted := 0
	for feeClass := range protocol.MaxFeeClass + 1 {
		if counted += u.byFeeClass[feeClass][resource]; feeClass < level.FeeClass {
			counted = min(counted, base.getClassLimit(feeClass))
		}
	}
	if !level.IsHeavy() {
		counted = min(counted, u.total[resource]-max(0, u.heavy[resource]-base.getHeavyLimit()))
	}
	return base.getClassLimit(level.FeeClass) - counted
}

// lacksRoom reports whether the pool is too full for a group of level. weights is the sum of the group and of the earlier ones
// of its request. It requires p.mutex.
//
// Only a request that finds a resource below its limit may exceed that limit. Each fee class could otherwise add a whole
// request at each validator.
func (p *Pool) lacksRoom(level shedding.Level, resources resourceSet, weights ledger.Weights, unverifiedWeight int) bool {
	duration := p.getCapacityDuration(p.options.Now())
	for resource, isUsed := range resources {
		if !isUsed {
			continue
		}
		base, requiredWeight := p.limits.getCapacity(resource, duration), 1
		if p.usage.total[resource] >= base.getClassLimit(level.FeeClass) {
			requiredWeight = weights[resource]
		}
		if p.usage.getRoom(base, level, resource) < unverifiedWeight+requiredWeight {
			return true
		}
	}
	return false
}

// hasPeerRoom reports whether the pool has memory for another bundle of source. Transactions that wait for a scarce resource
// may take as much again as the others. It requires p.mutex.
func (p *Pool) hasPeerRoom(source *origin) bool {
	return p.usage.total[ledger.TransactionResource]+source.unverifiedWeight < p.limits.peerCapacity &&
		p.usage.reservedCount < 2*p.limits.peerCapacity &&
		p.usage.byteCount < max(minPeerBytes, bytesPerPeerTransaction*p.limits.peerCapacity)
}
