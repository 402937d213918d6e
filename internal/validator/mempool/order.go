package mempool

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/validator/mempool/shedding"
	"github.com/proofrelay/proofrelay/protocol"
)

// The order of a proposal's candidates matters when they exceed a block, and when two of them have one payment ID. It
// is pool policy: no validator judges another's order, so it cannot cost a proposer its round.
//
//  1. The fair order takes one bundle of each origin per round, so that no origin can crowd the others out.
//  2. The fee order sorts that by fee class. A bundle has the lowest class of its transactions, so a high fee carries
//     no low one along, also not in the mixed bundle of an earlier release or of a faulty peer.
//  3. The two are merged by weight. The fee order supplies shedding.PriorityShare of any prefix, and the fair order the
//     rest, so the minimum fee progresses under any demand.
//  4. A bundle with a cancel or a speed-up moves in front of the bundle with the payment that it replaces.
//
// In each step a governance operation comes first, and an entry follows its predecessors.

// sortCandidates returns the entries in the order of a proposal. It requires p.mutex.
func (p *Pool) sortCandidates() []*entry {
	return p.promoteReplacements(mergeByFee(p.sortFairly()))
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
func mergeByFee(fairOrder []*entry) []*entry {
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
		return next.weight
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

// listReplacements returns the entries that must precede replaced, because they cancel or speed up its payments.
// While the ledger is congested, one of a lower fee class does not. A sender could otherwise take the capacity of a high
// fee, and then pay only for a cheap cancel. It requires p.mutex.
func (p *Pool) listReplacements(replaced *entry) (replacements []*entry) {
	for _, replacement := range replaced.replacements {
		isPooled := replacement.bundle != nil && p.entries[replacement.bundle.Reference.Digest] == replacement
		if isPooled && len(replacement.predecessors) == 0 && (replacement.feeClass >= replaced.feeClass || p.getAdmittedFeeClass() == 0) {
			replacements = append(replacements, replacement)
		}
	}
	return replacements
}

// promoteReplacements requires p.mutex.
func (p *Pool) promoteReplacements(entries []*entry) []*entry {
	if !slices.ContainsFunc(entries, func(pooled *entry) bool { return len(pooled.replacements) > 0 }) {
		return entries
	}
	ordered := make([]*entry, 0, len(entries))
	isVisited := make(map[*entry]bool, len(entries))
	var visitEntry func(*entry)
	visitEntry = func(visited *entry) {
		if isVisited[visited] {
			return
		}
		isVisited[visited] = true
		for _, replacement := range p.listReplacements(visited) {
			visitEntry(replacement)
		}
		ordered = append(ordered, visited)
	}
	for _, pooled := range entries {
		visitEntry(pooled)
	}
	return ordered
}

// IsDraftOvertaken reports whether a proposal that begins with the bundles of isDrafted, by digest, would execute a
// payment before its replacement, or leave out a bundle in favor of a lower fee class.
func (p *Pool) IsDraftOvertaken(isDrafted map[protocol.Hash]bool) bool {
	p.lockAtTip()
	defer p.mutex.Unlock()
	isLate := func(pooled *entry) bool { return !isDrafted[pooled.bundle.Reference.Digest] }
	draftedWeight := 0
	lowestDraftedClass := protocol.MaxFeeClass
	for _, pooled := range p.queue {
		if isLate(pooled) {
			continue
		}
		if slices.ContainsFunc(p.listReplacements(pooled), isLate) {
			return true
		}
		draftedWeight += pooled.weight - pooled.loserWeight
		lowestDraftedClass = min(lowestDraftedClass, pooled.feeClass)
	}
	if p.weight <= p.reservations.limits.MaxTransactions {
		return false
	}
	for _, pooled := range p.listNextBlock() {
		if isLate(pooled) {
			draftedWeight += pooled.weight - pooled.loserWeight
			if draftedWeight > p.reservations.limits.MaxTransactions && pooled.feeClass > lowestDraftedClass {
				return true
			}
		}
	}
	return false
}

// listNextBlock returns the candidates that fit one block. It requires p.mutex.
func (p *Pool) listNextBlock() []*entry {
	candidates := p.sortCandidates()
	remainingWeight := p.reservations.limits.MaxTransactions
	for index, pooled := range candidates {
		if remainingWeight -= pooled.weight - pooled.loserWeight; remainingWeight < 0 {
			return candidates[:index]
		}
	}
	return candidates
}

// EstimateFeeClass returns the lowest fee class that, at the latest flush, the rate limit admitted without delay and no
// backlog kept out of the next block. It takes no lock.
func (p *Pool) EstimateFeeClass() protocol.FeeClass { return protocol.FeeClass(p.feeEstimate.Load()) }

// computeFeeEstimate requires p.mutex.
func (p *Pool) computeFeeEstimate() protocol.FeeClass {
	if p.reservations == nil {
		return 0
	}
	estimate := p.getAdmittedFeeClass()
	blockWeight := p.reservations.limits.MaxTransactions
	if p.weight <= blockWeight {
		return estimate
	}
	var weights [feeClassCount]int
	for _, pooled := range p.queue {
		weights[pooled.feeClass] += pooled.weight - pooled.loserWeight
	}
	// The result is above the highest class that, with the classes above it, fills the fee order's share.
	remainingWeight := int(shedding.PriorityShare * float64(blockWeight))
	for class := protocol.MaxFeeClass; class >= estimate; class-- {
		if remainingWeight -= weights[class]; remainingWeight <= 0 {
			return min(class+1, protocol.MaxFeeClass)
		}
	}
	return estimate
}

// getAdmittedFeeClass requires p.mutex.
func (p *Pool) getAdmittedFeeClass() protocol.FeeClass {
	return p.limits.shares.FindUncongestedFeeClass(p.limits.now())
}
