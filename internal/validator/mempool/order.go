package mempool

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

// The order of a proposal's candidates matters when they exceed a resource of a block. It
// is pool policy: no validator judges another's order, so it cannot cost a proposer its round.
//
//  1. The fair order takes one bundle of each origin per round, so that no origin can crowd the others out.
//  2. The fee order sorts that by fee class. A bundle has the lowest class of its transactions, so a high fee carries
//     no low one along, also not in the mixed bundle of an earlier release or of a faulty peer.
//  3. The two are merged by their use of the binding resource. The fee order supplies shedding.PriorityShare of any prefix, and the fair order the
//     rest, so the minimum fee progresses under any demand.
//
// In each step a governance operation comes first, and an entry follows its predecessors.

// sortCandidates returns the entries in the order of a proposal. It requires p.mutex.
func (p *Pool) sortCandidates() []*entry {
	return mergeByFee(p.sortFairly(), p.findBindingResource())
}

// findBindingResource returns the resource that all transactions share if the pool exceeds a block of it, and otherwise the
// most used one. It requires p.mutex.
func (p *Pool) findBindingResource() int {
	total := p.usage.total[:]
	if p.reservations == nil || total[ledger.TransactionResource] > p.reservations.limits.MaxTransactions {
		return ledger.TransactionResource
	}
	return slices.Index(total, slices.Max(total))
}

// sortFairly requires p.mutex.
func (p *Pool) sortFairly() []*entry {
	roundCounts := make(map[*origin]int, len(p.origins))
	for _, pooled := range p.queue {
		pooled.round = roundCounts[pooled.origin]
		roundCounts[pooled.origin]++
		if isGovernanceBundle(pooled.transactions) && p.reservations.findHolder(pooled.transactions[0].ID) == pooled {
			pooled.round = governanceRound
		}
		for predecessor := range pooled.predecessors {
			pooled.round = max(pooled.round, predecessor.round)
			pooled.feeClass = min(pooled.feeClass, predecessor.feeClass)
		}
	}
	return slices.SortedStableFunc(slices.Values(p.queue), func(left, right *entry) int { return left.round - right.round })
}

const governanceRound = -1

// getRank returns the sort key of the fee order.
func (e *entry) getRank() protocol.FeeClass {
	if e.round == governanceRound {
		return protocol.MaxFeeClass + 1
	}
	return e.feeClass
}

// mergeByFee merges fairOrder with its fee order.
func mergeByFee(fairOrder []*entry, resource int) []*entry {
	compareRanks := func(left, right *entry) int { return cmp.Compare(right.getRank(), left.getRank()) }
	if slices.IsSortedFunc(fairOrder, compareRanks) {
		return fairOrder
	}
	feeOrder := slices.SortedStableFunc(slices.Values(fairOrder), compareRanks)
	merged := make([]*entry, 0, len(fairOrder))
	isMerged := make(map[*entry]bool, len(fairOrder))
	takeNext := func(order *[]*entry) (weight int) {
		for isMerged[(*order)[0]] {
			*order = (*order)[1:]
		}
		next := (*order)[0]
		isMerged[next] = true
		merged = append(merged, next)
		return next.reserved[resource]
	}
	var priorityWeight, fairWeight int
	for len(merged) < cap(merged) {
		if float64(priorityWeight) <= shedding.PriorityShare*float64(priorityWeight+fairWeight) {
			priorityWeight += takeNext(&feeOrder)
		} else {
			fairWeight += takeNext(&fairOrder)
		}
	}
	return merged
}

// IsDraftOvertaken reports whether a proposal that begins with the bundles of isDrafted, by digest, would leave out a bundle
// in favor of a lower fee class.
func (p *Pool) IsDraftOvertaken(isDrafted map[protocol.Hash]bool) bool {
	p.lockAtTip()
	defer p.mutex.Unlock()
	blockWeight := p.reservations.limits.MaxTransactions
	if slices.Max(p.usage.total[:]) <= blockWeight {
		return false
	}
	candidates := p.sortCandidates()
	for resource, total := range p.usage.total {
		if total > blockWeight && isOvertakenIn(resource, blockWeight, candidates, isDrafted) {
			return true
		}
	}
	return false
}

// isOvertakenIn is IsDraftOvertaken for one resource, of which a block holds blockWeight.
func isOvertakenIn(resource, blockWeight int, candidates []*entry, isDrafted map[protocol.Hash]bool) bool {
	draftedWeight := 0
	lowestDraftedClass := protocol.MaxFeeClass
	for _, pooled := range candidates {
		if weight := pooled.reserved[resource]; weight > 0 && isDrafted[pooled.bundle.Reference.Digest] {
			draftedWeight += weight
			lowestDraftedClass = min(lowestDraftedClass, pooled.feeClass)
		}
	}
	remainingWeight := blockWeight
	for _, pooled := range candidates {
		if remainingWeight <= 0 {
			break
		}
		weight := pooled.reserved[resource]
		remainingWeight -= weight
		if weight > 0 && !isDrafted[pooled.bundle.Reference.Digest] {
			if draftedWeight += weight; draftedWeight > blockWeight && pooled.feeClass > lowestDraftedClass {
				return true
			}
		}
	}
	return false
}

// EstimateFeeClass returns the lowest fee class that, at the latest flush, the rate limit admitted without delay and no
// backlog kept out of the next block. It takes no lock.
func (p *Pool) EstimateFeeClass() protocol.FeeClass { return protocol.FeeClass(p.feeEstimate.Load()) }

// computeFeeEstimate is for a payment with an ID. The scarcer resources must not raise what everybody pays. It requires p.mutex.
func (p *Pool) computeFeeEstimate() protocol.FeeClass {
	if p.reservations == nil {
		return 0
	}
	return max(p.estimateFeeClassOf(ledger.TransactionResource), p.estimateFeeClassOf(ledger.PaymentIDResource))
}

// estimateFeeClassOf requires p.mutex.
func (p *Pool) estimateFeeClassOf(resource int) protocol.FeeClass {
	estimate := p.limits.shares.FindUncongestedFeeClass(p.limits.now(), resource)
	blockWeight := p.reservations.limits.MaxTransactions
	if p.usage.total[resource] <= blockWeight {
		return estimate
	}
	// The result is above the highest class that, with the classes above it, fills the fee order's share.
	remainingWeight := int(shedding.PriorityShare * float64(blockWeight))
	for class := protocol.MaxFeeClass; class >= estimate; class-- {
		if remainingWeight -= p.usage.byFeeClass[class][resource]; remainingWeight <= 0 {
			return min(class+1, protocol.MaxFeeClass)
		}
	}
	return estimate
}
