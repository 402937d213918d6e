package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// The last step of a draft precedes the slot by an eighth of the block interval, but at most by
// maxDraftLead. The earlier steps are twice that far apart.
const maxDraftLead = 500 * time.Millisecond

// maxStepTransactions bounds one step, and a proposal without a draft. It exceeds a full block at the default
// rate. After a failed round, a proposer that took the whole pool would time out too, with a larger block.
const maxStepTransactions = 500_000

// A cancel, a speed-up or a higher fee can arrive after the draft has executed what it must precede. The proposer then
// starts the draft again, at its last step and, for a later arrival, at the slot. Any customer can cause that, so it
// applies only up to maxRestartedTransactions, which take the proposer and the voters about 0.15 s each.
const maxRestartedTransactions = 131_072

// draft is the local validator's next proposal, to which it adds bundles during the slot.
type draft struct {
	parent  *ledger.State
	builder *ledger.ProposalBuilder
	// consumed holds the digests of the candidates that builder has executed.
	consumed map[protocol.Hash]bool
	// includedCount counts the bundles of the block, and transactionCount their transactions.
	includedCount    int
	transactionCount int
	// isOvertaken is set once a candidate with a higher fee had to precede one of consumed.
	isOvertaken bool
}

func (d *draft) omitConsumed(candidates []*ledger.Bundle) []*ledger.Bundle {
	return slices.DeleteFunc(candidates, func(bundle *ledger.Bundle) bool {
		return d.consumed[bundle.Reference.Digest]
	})
}

// selectForStep returns the first candidates with which the draft fills at most three quarters of a block.
// The rest is left to the pool's fair order at the slot, so that an early flood cannot keep later transactions
// out. A backlog must not stop the drafting, because the fullest blocks need it most.
func (d *draft) selectForStep(candidates []*ledger.Bundle) []*ledger.Bundle {
	remainingCount := d.parent.Limits().MaxTransactions*3/4 - d.transactionCount
	return limitTransactions(d.omitConsumed(candidates), min(remainingCount, maxStepTransactions))
}

// selectForSlot returns the candidates that complete the proposal.
func (d *draft) selectForSlot(candidates []*ledger.Bundle) []*ledger.Bundle {
	if d.parent.Version() == protocol.Version1 {
		return candidates
	}
	return limitTransactions(d.omitConsumed(candidates), max(d.transactionCount/2, maxStepTransactions))
}

// limitTransactions returns the longest prefix of candidates that has at most remainingCount transactions.
func limitTransactions(candidates []*ledger.Bundle, remainingCount int) []*ledger.Bundle {
	for index, candidate := range candidates {
		if remainingCount -= len(candidate.Transactions); remainingCount < 0 {
			return candidates[:index]
		}
	}
	return candidates
}

// draftSlot passes a draft from draftProposals to BuildProposal.
type draftSlot struct {
	options ledger.ProposalOptions
	timer   packetTimer

	// mutex is held for a whole step, so BuildProposal never gets a builder that is in use.
	mutex   sync.Mutex
	current *draft
	// closedHeight is the latest height that needs no more drafting.
	closedHeight uint64
}

// openDraft returns the draft on top of parent, which it starts if necessary. It requires s.mutex.
func (s *draftSlot) openDraft(parent *ledger.State) *draft {
	if s.current == nil || s.current.parent != parent {
		options := s.options
		options.PacketBudget = s.timer.computeBudget(parent.Parameters().BlockInterval(), parent.Limits().MaxTransactions)
		s.current = &draft{parent: parent, builder: parent.StartProposal(options), consumed: map[protocol.Hash]bool{}}
	}
	return s.current
}

// checkDraft is openDraft with the replacements of mempool. If canRestart is set, it replaces an overtaken draft by an
// empty one. It requires s.mutex.
func (s *draftSlot) checkDraft(parent *ledger.State, mempool Mempool, canRestart bool) *draft {
	replacements := mempool.ListReplacements()
	current := s.openDraft(parent)
	current.builder.SetReplacements(replacements)
	if len(current.consumed) == 0 || current.transactionCount > maxRestartedTransactions {
		return current
	}
	current.isOvertaken = current.isOvertaken || mempool.IsDraftOvertaken(current.consumed)
	if canRestart && (current.isOvertaken || current.builder.HasExecutedReplaced()) {
		s.current = nil
		current = s.openDraft(parent)
		current.builder.SetReplacements(replacements)
	}
	return current
}

// takeDraft ends the drafting on top of parent, and gives the result to the caller.
func (s *draftSlot) takeDraft(parent *ledger.State, mempool Mempool) *draft {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.checkDraft(parent, mempool, true)
	s.current = nil
	s.closedHeight = parent.Height() + 1
	return taken
}

// discardThrough releases a draft whose height another validator's proposal has finalized.
func (s *draftSlot) discardThrough(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = nil
	s.closedHeight = height
}

// draftProposals runs the steps of each slot that ends with a local proposal, until ctx ends.
func (r *Replica) draftProposals(ctx context.Context) error {
	for {
		delay, isLastStep := planDraftStep(r.options.Genesis.Schedule, r.options.Now())
		if err := poll.Sleep(ctx, delay); err != nil {
			return err
		}
		if r.options.IsExpectedProposer(protocol.PublicKey(r.options.Mesh.LocalID())) {
			r.extendDraft(r.options.Tip.Latest().State, isLastStep)
		}
	}
}

// planDraftStep returns the delay from now to the next step, which is positive also if now is the time of a step.
func planDraftStep(schedule protocol.Schedule, now time.Time) (delay time.Duration, isLastStep bool) {
	lead := min(schedule.BlockInterval/8, maxDraftLead)
	untilLastStep := schedule.GetNextSlotTime(now.Add(lead)).Sub(now) - lead
	delay = (untilLastStep-1)%(2*lead) + 1
	return delay, delay == untilLastStep
}

// extendDraft executes the pool's new bundles, and announces those that the block has gained.
func (r *Replica) extendDraft(parent *ledger.State, isLastStep bool) {
	r.drafts.mutex.Lock()
	defer r.drafts.mutex.Unlock()
	// A version 1 block executes its relay messages first, and those arrive last.
	if parent.Version() == protocol.Version1 || parent.CheckVersion() != nil ||
		parent.Height() < r.drafts.closedHeight {
		return
	}
	// The candidates are listed first, so that the draft is compared with all of them.
	candidates := r.options.Mempool.ListCandidates()
	current := r.drafts.checkDraft(parent, r.options.Mempool, isLastStep)
	candidates = current.selectForStep(candidates)
	included, consumedCount := current.builder.AddBundles(candidates)
	for _, consumed := range candidates[:consumedCount] {
		current.consumed[consumed.Reference.Digest] = true
	}
	order := bundleOrder{height: parent.Height() + 1, firstIndex: uint64(current.includedCount), isLast: isLastStep}
	for _, bundle := range included {
		if !current.consumed[bundle.Reference.Digest] {
			r.options.Bodies.AddBundle(bundle) // It is repacked, so peers will fetch it.
		}
		current.transactionCount += len(bundle.Transactions)
		order.references = append(order.references, bundle.Reference)
	}
	current.includedCount += len(included)
	if current.includedCount == 0 {
		return
	}
	r.options.Mesh.Broadcast(peer.TypeBundleOrder, order.encode())
	if isLastStep {
		current.builder.HashChanges()
	} else {
		current.builder.HashAppended()
	}
}
