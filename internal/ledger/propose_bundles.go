package ledger

import "github.com/proofrelay/proofrelay/protocol"

// executeCandidates executes candidates in order until the block is full, and returns how many it used. Each
// round takes the bundles that would fit if all their transactions succeeded, so failures use no capacity.
func (b *ProposalBuilder) executeCandidates(candidates []*Bundle) (consumedCount int) {
	remaining, isInserted := b.insertReplacements(candidates)
	for len(remaining) > 0 {
		round := remaining[:b.countWholeBundles(remaining)]
		consumed := round
		isRepacked := len(round) == 0
		if isRepacked {
			isFull := b.block.counts.Transactions == b.block.limits.MaxTransactions
			if isFull || b.block.isVersion1() || !b.budget.hasCapacity(newItemCost(itemWeight{lane: transactionLane}, 0)) {
				break
			}
			round, consumed = b.selectTransactions(remaining[0]), remaining[:1]
		}
		for _, outcome := range b.block.applyBundles(round, false) {
			b.addOutcome(outcome, isRepacked || isInserted[outcome.Bundle])
		}
		for _, bundle := range consumed {
			if !isInserted[bundle] {
				consumedCount++
			}
		}
		remaining = remaining[len(consumed):]
	}
	return consumedCount
}

// countWholeBundles returns the length of the longest prefix of bundles that the block can take unchanged.
func (b *ProposalBuilder) countWholeBundles(bundles []*Bundle) int {
	budget := b.budget
	executed := b.block.load.executed
	for index, bundle := range bundles {
		cost := newItemCost(weighBundle(bundle), 0)
		executed.addLoad(bundle.load, 1)
		if !budget.hasCapacity(cost) || b.block.limits.findExceededResource(&executed) >= 0 || b.hasDeferredTransaction(bundle) {
			return index
		}
		budget.reserveCapacity(cost)
	}
	return len(bundles)
}

func (b *ProposalBuilder) hasDeferredTransaction(bundle *Bundle) bool {
	if len(b.deferredSequences)+len(b.deferredPayments) > 0 {
		for index := range bundle.Transactions {
			if b.isDeferred(&bundle.Transactions[index]) {
				return true
			}
		}
	}
	return false
}

func (b *ProposalBuilder) isDeferred(transaction *Transaction) bool {
	key := transaction.PaymentKey()
	return (key != nil && b.deferredPayments[*key]) || (transaction.AccountSequence() != nil && b.deferredSequences[transaction.Sender])
}

func (b *ProposalBuilder) deferTransaction(transaction *Transaction) {
	if key := transaction.PaymentKey(); key != nil {
		b.deferredPayments[*key] = true
	}
	if transaction.AccountSequence() != nil {
		b.deferredSequences[transaction.Sender] = true
	}
}

// selectTransactions returns at most one new bundle, with those transactions of bundle that can still execute and that
// fit. A used-up resource thus delays no transaction that does not need it.
func (b *ProposalBuilder) selectTransactions(bundle *Bundle) []*Bundle {
	var selected []Transaction
	parent := b.block.base
	nextSequences := map[protocol.Address]uint64{}
	executed := b.block.load.executed
	weight := itemWeight{lane: transactionLane}
	for index := range bundle.Transactions {
		transaction := &bundle.Transactions[index]
		nextSequence := max(nextSequences[transaction.Sender], b.block.shards[bundle.shardIndexes[index]].accountSequences[transaction.Sender])
		if b.hasExecuted(transaction) || b.hasUsedPaymentID(transaction) {
			continue
		}
		if b.isDeferred(transaction) {
			b.deferTransaction(transaction)
			continue
		}
		if parent.CheckTransactionRulesAt(transaction, nextSequence) != nil ||
			parent.CheckFunds(transaction, parent.balances.GetBalance(parent.GetDebitKey(transaction))) != nil {
			continue
		}
		nextExecuted := executed
		nextExecuted.addLoad(transaction.getLoad(), 1)
		nextWeight := weight
		nextWeight.addTransaction(transaction)
		if b.block.limits.findExceededResource(&nextExecuted) >= 0 || !b.budget.hasCapacity(newItemCost(nextWeight, 0)) {
			b.deferTransaction(transaction)
			continue
		}
		executed = nextExecuted
		weight = nextWeight
		selected = append(selected, *transaction)
		if sequence := transaction.AccountSequence(); sequence != nil {
			nextSequences[transaction.Sender] = sequence.Number + 1
		}
	}
	// Part of a bundle is within a bundle's limits, so this fails only if selected is empty.
	if repacked, err := NewBundle(selected); err == nil {
		return []*Bundle{repacked}
	}
	return nil
}

// addOutcome includes a bundle with few failures as it is, because peers already hold its body.
// Otherwise it includes only the successes, so that failing transactions cannot fill a block for free.
// Governance operations have a low limit, so a bundle that holds one may have no failure.
func (b *ProposalBuilder) addOutcome(outcome bundleOutcome, isRepacked bool) {
	hasFewFailures := outcome.failureCount == 0 ||
		(2*outcome.failureCount <= len(outcome.Transactions) && outcome.governanceCount == 0)
	if hasFewFailures && b.block.includeOutcome(outcome) == nil {
		b.includeBundle(outcome.Bundle, isRepacked)
		return
	}
	var successes []Transaction
	for transaction := range outcome.iterateSuccesses {
		successes = append(successes, *transaction)
	}
	if repacked, err := NewBundle(successes); err == nil {
		b.block.load.executed.addLoad(repacked.load, 1)
		b.includeBundle(repacked, true)
	}
}

func (b *ProposalBuilder) includeBundle(bundle *Bundle, isRepacked bool) {
	if isRepacked {
		b.repackedBundles = append(b.repackedBundles, bundle)
	}
	b.budget.reserveCapacity(newItemCost(weighBundle(bundle), 0))
	b.bundles = append(b.bundles, bundle)
}
