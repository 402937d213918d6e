package ledger

import (
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// ComputeRemainingBalances returns a lower bound of what each sender in bundles could still have spent at
// the end of block, which is the next block.
func (s *State) ComputeRemainingBalances(block *Block, bundles []*Bundle) map[bank.Key]protocol.Amount {
	balances := make(map[bank.Key]protocol.Amount)
	for _, bundle := range bundles {
		for index := range bundle.Transactions {
			key := s.GetDebitKey(&bundle.Transactions[index])
			balances[key] = s.balances.GetBalance(key)
		}
	}
	for _, bundle := range block.Bundles {
		for index := range bundle.Transactions {
			s.debitBalance(balances, &bundle.Transactions[index])
		}
	}
	return balances
}

// debitBalance empties a balance that does not cover the cost of transaction.
func (s *State) debitBalance(balances map[bank.Key]protocol.Amount, transaction *Transaction) (isCovered bool) {
	key := s.GetDebitKey(transaction)
	remaining, isCovered := balances[key].Sub(s.GetCost(transaction))
	if isCovered {
		balances[key] = remaining
	} else {
		delete(balances, key)
	}
	return isCovered
}

// CountOmittedTransactions counts the transactions of candidates that block, which leads to child, could
// also have executed. It is 0 if block uses over half of a limit, since a proposer may then have deferred them.
func (s *State) CountOmittedTransactions(block *Block, child *State, candidates []*Bundle) (omittedCount int) {
	var doubledLoad load
	isIncluded := make(map[protocol.Hash]bool, len(block.Bundles))
	for _, bundle := range block.Bundles {
		doubledLoad.addLoad(bundle.load, 2)
		isIncluded[bundle.Reference.Digest] = true
	}
	absent := slices.DeleteFunc(slices.Clone(candidates), func(bundle *Bundle) bool {
		return isIncluded[bundle.Reference.Digest] || bundle.governanceCount > 0
	})
	limits := s.Limits()
	if len(absent) == 0 || limits.findExceededResource(&doubledLoad) >= 0 || 2*len(block.Bundles) > MaxBlockBundles {
		return 0
	}
	balances := s.ComputeRemainingBalances(block, absent)
	// A credit or a new window can make child allow a transfer that exceeded an outflow limit within block.
	isOutflowContended := s.canExceedOutflow(slices.Concat(block.Bundles, absent))
	isCounted := make(map[protocol.Hash]bool)
	for _, bundle := range absent {
		for index := range bundle.Transactions {
			transaction := &bundle.Transactions[index]
			if isOutflowContended && s.hasOutflowLimit(transaction) {
				continue
			}
			// Of the transactions with one payment ID, only one could have executed.
			id := transaction.ID
			if key := transaction.PaymentKey(); key != nil {
				id = protocol.Hash{}
				copy(id[:], key[:])
			}
			if !isCounted[id] && child.CheckTransactionRules(transaction) == nil &&
				s.CheckTransactionRules(transaction) == nil && s.debitBalance(balances, transaction) {
				isCounted[id] = true
			}
		}
	}
	return len(isCounted)
}

// CountOmittedPackets is CountOmittedTransactions for the packets of the deliveries among candidates, whose
// proofs the caller has verified. options are those of an honest proposer.
func (s *State) CountOmittedPackets(
	block *Block, child *State, candidates []*Relay, options ProposalOptions,
) (omittedCount int) {
	budget := newProposalBudget(options, new(s.Limits()))
	for _, relay := range block.Relays {
		budget.reserveCapacity(newItemCost(s.weighRelay(relay), len(relay.Envelope)))
	}
	if budget.hasFilledShare(deliveryLane, 2) {
		return 0
	}
	for _, relay := range candidates {
		if relay.Body == nil {
			continue
		}
		if _, err := child.CheckRelay(relay); err == nil || errors.Is(err, channel.ErrAwaitsPredecessor) {
			omittedCount += relay.Message.Batch.PacketCount
		}
	}
	return omittedCount
}
