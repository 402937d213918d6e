package ledger

import (
	"math"
	"slices"
)

// ProposalOptions describe the consensus block that will carry a proposal.
type ProposalOptions struct {
	// MaxBytes bounds the encoded items, trailer and framing included. 0 means no bound.
	MaxBytes int64
	// InlineBodies counts bodies toward MaxBytes.
	InlineBodies bool
	// OnPlan, if set, receives the block before its transactions are executed. The proposal has the
	// same contents unless a bundle is dropped.
	OnPlan func(planned *Block)
}

// RejectedRelay is a candidate that failed in execution.
type RejectedRelay struct {
	Relay  *Relay
	Reason error
}

// Proposal is a valid block and its outcome.
type Proposal struct {
	Block *Block
	// Result equals the result of Execute for Block.
	Result *Result

	// RejectedRelays does not list candidates that were left out for lack of room or of need.
	RejectedRelays []RejectedRelay
	// DroppedBundles are the candidates in which too many transactions failed. Block does not have them.
	DroppedBundles []*Bundle
	// DroppedTransactions are the failed transactions of DroppedBundles.
	DroppedTransactions []SkippedTransaction
	// RepackedBundles are the bundles of Block that hold the other transactions of DroppedBundles.
	// No peer has their bodies yet.
	RepackedBundles []*Bundle
}

// Propose builds and executes the next block. candidates.Relays may be in any order, and
// candidates.Bundles are taken in order until one does not fit. It does not modify candidates.
func (s *State) Propose(candidates *Block, options ProposalOptions) *Proposal {
	if options.MaxBytes <= 0 {
		options.MaxBytes = math.MaxInt64
	}
	builder := &proposalBuilder{
		execution: s.startExecution(candidates.Proposer),
		budget:    proposalBudget{options: options, remainingBytes: options.MaxBytes - trailerBytes},
		proposal:  &Proposal{Block: &Block{Proposer: candidates.Proposer}},
	}
	builder.addRelays(slices.SortedStableFunc(slices.Values(candidates.Relays), CompareRelays))
	if options.OnPlan != nil {
		bundleCount := builder.budget.countFittingBundles(candidates.Bundles)
		options.OnPlan(&Block{Proposer: candidates.Proposer, Relays: builder.proposal.Block.Relays, Bundles: candidates.Bundles[:bundleCount]})
	}
	builder.finishRelayLanes()
	skipped := builder.addBundles(candidates.Bundles)
	builder.proposal.Result = builder.finishBlock(skipped)
	return builder.proposal
}

type proposalBuilder struct {
	*execution
	budget   proposalBudget
	proposal *Proposal
}

// addBundles executes candidates, and returns the transactions that the block contains but skips.
// Each round takes the bundles that would fit if all were included, so dropped ones use no room.
func (b *proposalBuilder) addBundles(candidates []*Bundle) (skipped []SkippedTransaction) {
	for {
		bundleCount := b.budget.countFittingBundles(candidates)
		if bundleCount == 0 {
			return skipped
		}
		for _, outcome := range b.applyBundles(candidates[:bundleCount]) {
			skipped = append(skipped, b.addOutcome(outcome)...)
		}
		candidates = candidates[bundleCount:]
	}
}

// addOutcome includes a bundle with few failures as it is, because peers already hold its body.
// Otherwise it includes only the successes, so that failing transactions cannot fill a block for free.
// Governance operations have a low limit, so a bundle that holds one may have no failure.
func (b *proposalBuilder) addOutcome(outcome bundleOutcome) (skipped []SkippedTransaction) {
	failed := outcome.listSkipped()
	if 2*len(failed) <= len(outcome.Transactions) && (len(failed) == 0 || outcome.governanceCount == 0) {
		b.includeBundle(outcome.Bundle)
		return failed
	}
	b.proposal.DroppedBundles = append(b.proposal.DroppedBundles, outcome.Bundle)
	b.proposal.DroppedTransactions = append(b.proposal.DroppedTransactions, failed...)
	var successes []Transaction
	for transaction := range outcome.iterateSuccesses {
		successes = append(successes, *transaction)
	}
	// Part of a bundle is within a bundle's limits, so this fails only if successes is empty.
	if repacked, err := NewBundle(successes); err == nil {
		b.proposal.RepackedBundles = append(b.proposal.RepackedBundles, repacked)
		b.includeBundle(repacked)
	}
	return nil
}

func (b *proposalBuilder) includeBundle(bundle *Bundle) {
	b.budget.reserveRoom(b.budget.getBundleCost(bundle))
	b.proposal.Block.Bundles = append(b.proposal.Block.Bundles, bundle)
}
