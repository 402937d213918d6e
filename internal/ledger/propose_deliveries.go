package ledger

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// ReservedShareDivisor makes a quarter of a full delivery lane the share of recent batches, and
// another quarter the share of the oldest ones.
const ReservedShareDivisor = 4

// IsRecent reports whether a batch of sourceHeight is new traffic, as opposed to backlog, when the
// counterparty's newest known height is latestHeight.
func (p *Parameters) IsRecent(sourceHeight, latestHeight uint64) bool {
	return sourceHeight > latestHeight || latestHeight-sourceHeight < p.recentBlockCount
}

// deliveryCandidate is a batch that competes for a full delivery lane.
type deliveryCandidate struct {
	cost     itemCost
	isRecent bool
	// deadline is the lowest later height at which this batch, or an ordered batch that depends on
	// it, has more expired packets.
	deadline uint64
	// predecessor, in an ordered stream, is the candidate that must be delivered first.
	predecessor *deliveryCandidate
	isSelected  bool
}

// selectMessages removes from messages, which are in block order, the deliveries that exceed their
// lane. Recent batches get a reserved share, so a backlog does not delay new traffic. The oldest get
// one, so nothing starves them. The rest of the lane goes to the earliest deadlines.
func (b *ProposalBuilder) selectMessages(messages []*Relay) []*Relay {
	deliveries := slices.DeleteFunc(slices.Clone(messages), func(relay *Relay) bool { return relay.getLane() != deliveryLane })
	if b.hasCapacityForAll(deliveries) {
		return messages
	}
	candidates, candidatesByKey := b.listDeliveryCandidates(deliveries)
	recent := slices.DeleteFunc(slices.Clone(candidates), func(candidate *deliveryCandidate) bool { return !candidate.isRecent })
	budget := b.budget
	selectShare(&budget, recent, ReservedShareDivisor)
	selectShare(&budget, candidates, ReservedShareDivisor)
	slices.SortStableFunc(candidates, func(left, right *deliveryCandidate) int { return cmp.Compare(left.deadline, right.deadline) })
	selectShare(&budget, candidates, 1)
	return slices.DeleteFunc(messages, func(relay *Relay) bool {
		candidate := candidatesByKey[relay.Key()]
		return candidate != nil && !candidate.isSelected
	})
}

func (b *ProposalBuilder) hasCapacityForAll(relays []*Relay) bool {
	tentative := b.budget
	for _, relay := range relays {
		cost := b.getRelayCost(relay)
		if !tentative.hasCapacity(cost) {
			return false
		}
		tentative.reserveCapacity(cost)
	}
	return true
}

// listDeliveryCandidates returns, in block order, one candidate for each batch that can have an effect.
func (b *ProposalBuilder) listDeliveryCandidates(deliveries []*Relay) (candidates []*deliveryCandidate, byKey map[protocol.RelayKey]*deliveryCandidate) {
	byKey = make(map[protocol.RelayKey]*deliveryCandidate, len(deliveries))
	for _, relay := range deliveries {
		key := relay.Key()
		batch := &relay.Message.Batch
		if _, err := b.block.base.CheckRelay(relay); byKey[key] != nil || (err != nil && !errors.Is(err, channel.ErrAwaitsPredecessor)) {
			continue
		}
		candidate := &deliveryCandidate{
			cost:     b.getRelayCost(relay),
			isRecent: b.block.parameters.IsRecent(batch.SourceHeight, b.block.client.LatestHeight()),
			deadline: relay.Body.findNextTimeout(b.block.height),
		}
		if batch.Ordered {
			candidate.predecessor = byKey[protocol.RelayKey{Kind: key.Kind, StreamID: key.StreamID, Index: key.Index - 1}]
		}
		candidates = append(candidates, candidate)
		byKey[key] = candidate
	}
	for _, candidate := range slices.Backward(candidates) {
		if predecessor := candidate.predecessor; predecessor != nil {
			predecessor.deadline = min(predecessor.deadline, candidate.deadline)
		}
	}
	return candidates, byKey
}

// findNextTimeout returns the lowest timeout height above height.
func (b *BatchBody) findNextTimeout(height uint64) uint64 {
	next := uint64(math.MaxUint64)
	for _, timeoutHeight := range b.layout.TimeoutHeights {
		if timeoutHeight > height {
			next = min(next, timeoutHeight)
		}
	}
	return next
}

// selectShare selects, in order, further candidates that fit budget, until they fill 1/divisor of
// the delivery lane.
func selectShare(budget *proposalBudget, candidates []*deliveryCandidate, divisor int) {
	share := newProposalBudget(budget.options, budget.usage.limits)
	for _, candidate := range candidates {
		if share.hasFilledShare(deliveryLane, divisor) {
			return
		}
		isInOrder := candidate.predecessor == nil || candidate.predecessor.isSelected
		if !candidate.isSelected && isInOrder && budget.hasCapacity(candidate.cost) {
			candidate.isSelected = true
			budget.reserveCapacity(candidate.cost)
			share.reserveCapacity(candidate.cost)
		}
	}
}
