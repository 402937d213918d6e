package ledger

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// ProposalOptions describe the consensus block that will carry a proposal.
type ProposalOptions struct {
	// MaxBytes bounds the encoded items, trailer and framing included. 0 means no bound.
	MaxBytes int64
	// PacketBudget is the number of packets that validators can credit or refund without delaying the block. It limits
	// only the work on a backlog, as propose_deliveries.go describes. 0 means no limit.
	PacketBudget int
	// OnPlan, if set, receives the block of Propose before its transactions are executed. The proposal has
	// the same contents unless a bundle is repacked, a payment is replaced or a refund freezes the light client.
	OnPlan func(planned *Block)
}

// Proposal is a valid block and its outcome.
type Proposal struct {
	Block *Block
	// Result equals the result of Execute for Block.
	Result *Result
	// RepackedBundles are the bundles of Block that hold a part of a candidate, or copies of replacements. Peers may lack
	// their bodies.
	RepackedBundles []*Bundle
}

// Propose builds and executes the next block, for which CheckVersion must pass. candidates.Relays may be in
// any order, and candidates.Bundles are taken in order until the block is full. It does not modify candidates.
func (s *State) Propose(candidates *Block, options ProposalOptions) *Proposal {
	return s.StartProposal(options).Complete(candidates)
}

// ProposalBuilder is Propose in steps, for a proposer that fixes its bundles during the slot. It is not safe for
// concurrent use, and must not be used after Finish.
type ProposalBuilder struct {
	block           *execution
	budget          proposalBudget
	relays          []*Relay
	bundles         []*Bundle
	repackedBundles []*Bundle
	// After a transaction that did not fit, its sender's later account sequences wait too, and so does whatever it replaces.
	deferredSequences map[protocol.Address]bool
	deferredPayments  map[paymentlog.Key]bool
	// queuedBundles are candidates that wait for the relay messages of a version 1 block.
	queuedBundles []*Bundle
	// replacements is described in propose_replacements.go. hasReplacements is by the shard of their senders.
	replacements    map[paymentlog.Key]*Transaction
	hasReplacements [shardCount]bool
}

// StartProposal starts the next block, for which CheckVersion must pass.
func (s *State) StartProposal(options ProposalOptions) *ProposalBuilder {
	block := s.startBlock()
	return &ProposalBuilder{
		block:             block,
		budget:            newProposalBudget(options, &block.limits),
		deferredSequences: map[protocol.Address]bool{},
		deferredPayments:  map[paymentlog.Key]bool{},
	}
}

// AddBundles executes further candidates, and returns the bundles that the block has gained for good: some of
// candidates, and new bundles with a part of another's transactions. The block is full if consumedCount is less
// than len(candidates). A version 1 block gains its bundles only in Finish.
func (b *ProposalBuilder) AddBundles(candidates []*Bundle) (included []*Bundle, consumedCount int) {
	if b.block.isVersion1() {
		b.queuedBundles = append(b.queuedBundles, candidates...)
		return nil, len(candidates)
	}
	start := len(b.bundles)
	consumedCount = b.executeCandidates(candidates)
	return b.bundles[start:len(b.bundles):len(b.bundles)], consumedCount
}

// HashChanges is like Execution.HashChanges.
func (b *ProposalBuilder) HashChanges() { b.block.hashChanges() }

// HashAppended is like Execution.HashAppended.
func (b *ProposalBuilder) HashAppended() { b.block.hashAppended() }

// Complete calls ProposalOptions.OnPlan, adds the remaining candidates, and returns the block.
func (b *ProposalBuilder) Complete(candidates *Block) *Proposal {
	if options := b.budget.options; options.OnPlan != nil {
		// Transactions do not affect which relay messages apply, and a trial run only queues the credits.
		trial := b.block.base.StartProposal(options)
		trial.block.isTrial = true
		trial.addRelays(candidates.Relays)
		bundles := slices.Concat(b.bundles, b.queuedBundles, candidates.Bundles)
		bundles = bundles[:trial.countWholeBundles(bundles)]
		options.OnPlan(&Block{Proposer: candidates.Proposer, Relays: trial.relays, Bundles: bundles})
	}
	b.AddBundles(candidates.Bundles)
	return b.Finish(candidates.Proposer, candidates.Relays)
}

// Finish adds those of relays, which may be in any order, that apply and fit, and returns the block.
func (b *ProposalBuilder) Finish(proposer protocol.Address, relays []*Relay) *Proposal {
	if b.block.isVersion1() {
		b.finishVersion1(proposer, relays)
	} else {
		b.block.finishTransactions()
		b.addRelays(relays)
	}
	return &Proposal{
		Block:           &Block{Proposer: proposer, Relays: b.relays, Bundles: b.bundles},
		Result:          b.block.finishBlock(proposer, b.relays),
		RepackedBundles: b.repackedBundles,
	}
}
