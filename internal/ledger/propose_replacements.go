package ledger

import (
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// A replacement is a transaction that must execute instead of any other with its payment ID. In front of each candidate
// with such another one, the builder executes a new bundle with a copy of the replacement. The result therefore depends
// neither on the order of the candidates nor on what else they hold, and execution discards the copies that are not needed.
// The candidate itself stays whole, because voters have its body (journal/replacement-copies.md).

// SetReplacements sets the replacements for the candidates that are added from now on. Their signatures must be verified,
// and their payment keys distinct.
func (b *ProposalBuilder) SetReplacements(replacements []*Transaction) {
	b.replacements = make(map[paymentlog.Key]*Transaction, len(replacements))
	b.hasReplacements = [shardCount]bool{}
	for _, replacement := range replacements {
		b.replacements[*replacement.PaymentKey()] = replacement
		b.hasReplacements[getShardIndex(&replacement.Sender)] = true
	}
}

// HasExecutedReplaced reports whether the block has used the payment ID of a replacement for another transaction.
func (b *ProposalBuilder) HasExecutedReplaced() bool {
	for _, replacement := range b.replacements {
		if b.hasUsedPaymentID(replacement) && !b.hasExecuted(replacement) {
			return true
		}
	}
	return false
}

func (b *ProposalBuilder) hasExecuted(transaction *Transaction) bool {
	_, found := b.block.shards[getShardIndex(&transaction.Sender)].chargedIDs.Find([idPrefixSize]byte(transaction.ID[:]))
	return found
}

func (b *ProposalBuilder) hasUsedPaymentID(transaction *Transaction) (found bool) {
	if key := transaction.PaymentKey(); key != nil {
		_, found = b.block.shards[getShardIndex(&transaction.Sender)].paymentKeys.Find(*key)
	}
	return found
}

// ListCopies returns the bundles of copies that a proposal on top of s executes among candidates, if it has replacements.
func (s *State) ListCopies(candidates []*Bundle, replacements []*Transaction) []*Bundle {
	builder := s.StartProposal(ProposalOptions{})
	builder.SetReplacements(replacements)
	_, isInserted := builder.insertReplacements(candidates)
	return slices.Collect(maps.Keys(isInserted))
}

// insertReplacements returns candidates with the bundles of copies among them, and the set of those bundles.
func (b *ProposalBuilder) insertReplacements(candidates []*Bundle) (bundles []*Bundle, isInserted map[*Bundle]bool) {
	if len(b.replacements) == 0 {
		return candidates, nil
	}
	isInserted = make(map[*Bundle]bool)
	for _, candidate := range candidates {
		for _, inserted := range packBundles(b.copyReplacements(candidate)) {
			isInserted[inserted] = true
			bundles = append(bundles, inserted)
		}
		bundles = append(bundles, candidate)
	}
	return bundles, isInserted
}

// copyReplacements returns the transactions that must execute before candidate: the replacements of its transactions and,
// for one with an account sequence, the sender's earlier sequenced transactions in candidate.
func (b *ProposalBuilder) copyReplacements(candidate *Bundle) (copies []Transaction) {
	var needsPredecessors map[protocol.Address]bool
	for index, shardIndex := range slices.Backward(candidate.shardIndexes) {
		if !b.hasReplacements[shardIndex] {
			continue
		}
		transaction := &candidate.Transactions[index]
		if replacement := b.findReplacement(transaction); replacement != nil {
			copies = append(copies, *replacement)
			if replacement.AccountSequence() != nil {
				if needsPredecessors == nil {
					needsPredecessors = make(map[protocol.Address]bool)
				}
				needsPredecessors[transaction.Sender] = true
			}
		} else if needsPredecessors[transaction.Sender] && transaction.AccountSequence() != nil {
			copies = append(copies, *transaction)
		}
	}
	slices.Reverse(copies)
	return copies
}

// findReplacement returns the other transaction that must execute instead of transaction, or nil.
func (b *ProposalBuilder) findReplacement(transaction *Transaction) *Transaction {
	if key := transaction.PaymentKey(); key != nil {
		if replacement := b.replacements[*key]; replacement != nil && replacement.ID != transaction.ID && !b.hasUsedPaymentID(transaction) {
			return replacement
		}
	}
	return nil
}

// packBundles divides transactions, of which there are at most protocol.MaxBundleTransactions, into bundles.
func packBundles(transactions []Transaction) []*Bundle {
	if len(transactions) == 0 {
		return nil
	}
	if bundle, err := NewBundle(transactions); err == nil {
		return []*Bundle{bundle}
	}
	half := len(transactions) / 2 // One transaction always fits.
	return append(packBundles(transactions[:half]), packBundles(transactions[half:])...)
}
