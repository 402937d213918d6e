package mempool

import (
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxFinalizedDigests is about what 21 validators seal during the longest validity window.
const maxFinalizedDigests = 32_768

// RemoveFinalized removes the bundles that a finalized block included or repacked, and records why it
// skipped transactions. The validator calls it just before it publishes result.State to the tip.
//
// Such a bundle is ignored if a lagging peer resends it, so its failed transactions reserve no funds.
func (p *Pool) RemoveFinalized(block *ledger.Block, result *ledger.Result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sampleBlock(block)
	p.limits.senderFailures.AdvanceTime(p.limits.now())
	included := make(map[*entry]bool, len(block.Bundles))
	unpooledFirstIDs := make(map[protocol.Hash]bool)
	for _, bundle := range block.Bundles {
		p.finalizedDigests.Add(bundle.Reference.Digest, struct{}{})
		if pooled := p.entries[bundle.Reference.Digest]; pooled != nil {
			included[pooled] = true
		} else {
			unpooledFirstIDs[bundle.Transactions[0].ID] = true
		}
	}
	p.removeEntries(included)
	if len(unpooledFirstIDs) > 0 {
		p.removeRepackedEntries(block, result.State, unpooledFirstIDs)
	}
	if parent := p.options.Tip.Latest(); parent != nil && parent.Height+1 == result.State.Height() {
		p.markExpired(parent.State, block)
	}
	if len(result.Skipped) > 0 {
		p.recordSkipped(block, result.Skipped)
	}
}

func (p *Pool) recordSkipped(block *ledger.Block, skipped []ledger.SkippedTransaction) {
	reasons := make(map[protocol.Hash]error, len(skipped))
	for _, transaction := range skipped {
		reasons[transaction.ID] = transaction.Reason
	}
	for _, bundle := range block.Bundles {
		for index := range bundle.Transactions {
			if reason := reasons[bundle.Transactions[index].ID]; reason != nil {
				p.recordFailure(&bundle.Transactions[index], reason, p.reservations)
			}
		}
	}
}

// removeRepackedEntries removes the entries of which block has only the successful transactions. A
// block does not name them, so they are recognized by the first ID of the new bundle. An entry with a
// transaction that cannot have failed is kept, so that a proposer cannot evict it by including a part.
// It requires p.mutex.
func (p *Pool) removeRepackedEntries(block *ledger.Block, state *ledger.State, firstIDs map[protocol.Hash]bool) {
	overlapping := p.findEntries(firstIDs)
	if len(overlapping) == 0 {
		return
	}
	var bundles []*ledger.Bundle
	for _, pooled := range overlapping {
		bundles = append(bundles, pooled.bundle)
	}
	balances := p.options.Tip.Latest().State.ComputeRemainingBalances(block, bundles)
	findFailure := func(transaction *ledger.Transaction) error {
		if err := state.CheckTransactionRules(transaction); err != nil {
			return err
		}
		return state.CheckFunds(transaction, balances[state.GetDebitKey(transaction)])
	}
	repacked := make(map[*entry]bool)
	for _, pooled := range overlapping {
		if pooled.hasTransaction(func(transaction *ledger.Transaction) bool { return findFailure(transaction) == nil }) {
			continue
		}
		repacked[pooled] = true
		p.finalizedDigests.Add(pooled.bundle.Reference.Digest, struct{}{})
		for index := range pooled.transactions {
			p.recordFailure(&pooled.transactions[index], findFailure(&pooled.transactions[index]), p.reservations)
		}
	}
	p.removeEntries(repacked)
}

// findEntries returns the entries that hold any of ids. It requires p.mutex.
func (p *Pool) findEntries(ids map[protocol.Hash]bool) (found []*entry) {
	for _, pooled := range p.entries {
		if pooled.hasTransaction(func(transaction *ledger.Transaction) bool { return ids[transaction.ID] }) {
			found = append(found, pooled)
		}
	}
	return found
}

func (e *entry) hasTransaction(isMatch func(*ledger.Transaction) bool) bool {
	for index := range e.transactions {
		if isMatch(&e.transactions[index]) {
			return true
		}
	}
	return false
}
