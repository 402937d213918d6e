package ledger

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// When the candidates exceed a relay lane or ProposalOptions.PacketBudget, the proposer chooses among them. This is
// policy, and no validity rule (journal/catch-up-budget.md).
//
//   - Recent batches go first, so a backlog does not delay new traffic. The budget does not limit them.
//   - The backlog gets the rest of the budget, and at least a quarter of it. The oldest batches have a share, so
//     nothing starves them, and the others go by their earliest timeout.
//   - A batch that is close to its timeout may exceed the budget, because a late block is better than a refund.
//   - Refunds get what deliveries leave of the budget, and at least half of it.
const (
	// RecentShareDivisor reserves half of the delivery lane for recent batches. The lane holds three intervals at the
	// source's limit, and one and a half are recent, so all of them fit.
	RecentShareDivisor = 2
	// oldestShareDivisor reserves a quarter of the lane, or half of the backlog's budget if that is less.
	oldestShareDivisor = 4
	// urgentBlockCount is the distance from its timeout at which a batch may exceed the budget. That many full lanes hold
	// 15 minutes at the source's limit, which is more than can accumulate within the default timeout.
	urgentBlockCount = 25
)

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

// selectDeliveries removes from messages, which are in block order, the deliveries that the block leaves for later. It
// also returns the packets of the others.
func (b *ProposalBuilder) selectDeliveries(messages []*Relay) (selected []*Relay, packetCount int) {
	deliveries := filterLane(messages, deliveryLane)
	for _, relay := range deliveries {
		packetCount += relay.Message.Batch.PacketCount
	}
	packetBudget := b.budget.options.PacketBudget
	if packetCount <= packetBudget && b.hasCapacityForAll(deliveries) {
		return messages, packetCount
	}
	candidates, candidatesByKey := b.listDeliveryCandidates(deliveries)
	budget := b.budget
	selectShare(&budget, candidates, RecentShareDivisor, func(candidate *deliveryCandidate) bool { return candidate.isRecent })
	recentCount := budget.countPackets(deliveryLane)
	backlogBudget := max(packetBudget-recentCount, packetBudget/4)
	countBacklog := func() int { return budget.countPackets(deliveryLane) - recentCount }
	selectShare(&budget, candidates, oldestShareDivisor, func(*deliveryCandidate) bool { return countBacklog() < backlogBudget/2 })
	slices.SortStableFunc(candidates, func(left, right *deliveryCandidate) int { return cmp.Compare(left.deadline, right.deadline) })
	selectShare(&budget, candidates, 1, func(candidate *deliveryCandidate) bool {
		return countBacklog() < backlogBudget || candidate.isRecent || candidate.deadline <= b.block.height+urgentBlockCount
	})
	return slices.DeleteFunc(messages, func(relay *Relay) bool {
		candidate := candidatesByKey[relay.Key()]
		return candidate != nil && !candidate.isSelected
	}), budget.countPackets(deliveryLane)
}

func filterLane(relays []*Relay, target lane) []*Relay {
	return slices.DeleteFunc(slices.Clone(relays), func(relay *Relay) bool { return relay.getLane() != target })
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

// selectShare selects, in order, further candidates that are eligible and fit budget, until they fill 1/divisor of
// the delivery lane.
func selectShare(budget *proposalBudget, candidates []*deliveryCandidate, divisor int, isEligible func(*deliveryCandidate) bool) {
	share := newProposalBudget(budget.options, budget.usage.limits)
	share.extraDeliveryBytes = budget.extraDeliveryBytes
	for _, candidate := range candidates {
		if share.hasFilledShare(deliveryLane, divisor) {
			return
		}
		isInOrder := candidate.predecessor == nil || candidate.predecessor.isSelected
		if !candidate.isSelected && isInOrder && isEligible(candidate) && budget.hasCapacity(candidate.cost) {
			candidate.isSelected = true
			budget.reserveCapacity(candidate.cost)
			share.reserveCapacity(candidate.cost)
		}
	}
}
