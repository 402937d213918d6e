package ledger

import (
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// itemOverhead bounds the bytes of an item beyond its envelope and inline body, including the
	// framing that consensus adds.
	itemOverhead = 48
	trailerBytes = 1 + 3*protocol.HashSize + itemOverhead
)

// ProposalOptions describe the consensus block that will carry a proposal.
type ProposalOptions struct {
	// MaxBytes bounds the encoded items, trailer and framing included. 0 means no bound.
	MaxBytes int64
	// InlineBodies counts bodies toward MaxBytes.
	InlineBodies bool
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
	// DroppedBundles are the candidates in which most transactions failed. Block does not have them.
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
		execution:      s.startExecution(candidates.Proposer),
		options:        options,
		proposal:       &Proposal{Block: &Block{Proposer: candidates.Proposer}},
		remainingBytes: options.MaxBytes - trailerBytes,
	}
	builder.addRelays(slices.SortedStableFunc(slices.Values(candidates.Relays), CompareRelays))
	skipped := builder.addBundles(candidates.Bundles)
	builder.proposal.Result = builder.finishBlock(skipped)
	return builder.proposal
}

type proposalBuilder struct {
	*execution
	options  ProposalOptions
	proposal *Proposal

	usage          blockUsage
	encodedBytes   [laneCount]int64
	remainingBytes int64
}

// itemCost is what one item takes from a proposal.
type itemCost struct {
	itemWeight
	encodedBytes int64
}

func newItemCost(weight itemWeight, item protocol.BlockItem) itemCost {
	return itemCost{itemWeight: weight, encodedBytes: int64(len(item.Envelope) + len(item.Body) + itemOverhead)}
}

func (b *proposalBuilder) getRelayCost(relay *Relay) itemCost {
	return newItemCost(b.base.weighRelay(relay), relay.BuildItem(b.options.InlineBodies))
}

func (b *proposalBuilder) getBundleCost(bundle *Bundle) itemCost {
	return newItemCost(weighBundle(bundle), bundle.BuildItem(b.options.InlineBodies))
}

func (b *proposalBuilder) hasRoom(cost itemCost) bool {
	laneShare := b.options.MaxBytes / 16 * laneProperties[cost.lane].sixteenths
	return b.usage.hasRoom(cost.itemWeight) && cost.encodedBytes <= min(b.remainingBytes, laneShare-b.encodedBytes[cost.lane])
}

func (b *proposalBuilder) reserveRoom(cost itemCost) {
	b.usage.addItem(cost.itemWeight)
	b.encodedBytes[cost.lane] += cost.encodedBytes
	b.remainingBytes -= cost.encodedBytes
}

// addBundles executes candidates, and returns the transactions that the block contains but skips.
// A bundle with few failures stays as it is, because peers already hold its body. Otherwise only
// its successful transactions are included, so that failing ones cannot fill a block for free.
func (b *proposalBuilder) addBundles(candidates []*Bundle) (skipped []SkippedTransaction) {
	b.prefetchBalances(candidates)
	for _, bundle := range candidates {
		if !b.hasRoom(b.getBundleCost(bundle)) {
			break
		}
		failures := b.applyBundle(bundle)
		if 2*len(failures) <= len(bundle.Transactions) {
			skipped = appendSkipped(skipped, bundle, failures)
			b.includeBundle(bundle)
			continue
		}
		b.proposal.DroppedBundles = append(b.proposal.DroppedBundles, bundle)
		b.proposal.DroppedTransactions = appendSkipped(b.proposal.DroppedTransactions, bundle, failures)
		// Part of a bundle is within a bundle's limits, so this fails only if no transaction is left.
		if repacked, err := NewBundle(removeFailures(bundle, failures)); err == nil {
			b.proposal.RepackedBundles = append(b.proposal.RepackedBundles, repacked)
			b.includeBundle(repacked)
		}
	}
	return skipped
}

func (b *proposalBuilder) includeBundle(bundle *Bundle) {
	b.reserveRoom(b.getBundleCost(bundle))
	b.proposal.Block.Bundles = append(b.proposal.Block.Bundles, bundle)
}

func removeFailures(bundle *Bundle, failures []failure) []Transaction {
	successful := make([]Transaction, 0, len(bundle.Transactions)-len(failures))
	start := 0
	for _, failure := range failures {
		successful = append(successful, bundle.Transactions[start:failure.index]...)
		start = failure.index + 1
	}
	return append(successful, bundle.Transactions[start:]...)
}
