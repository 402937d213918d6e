package ledger

import (
	"cmp"
	"iter"
	"slices"
)

// newestRefundsDivisor reserves a quarter of a block's refunds for the newest batches, so that a backlog of refunds does
// not delay those of new traffic.
const newestRefundsDivisor = 4

// selectSettlements removes from messages, which are in block order, the settlements that the block leaves for later.
// Customers wait for refunds, so those go first. The other settlements cost almost nothing, and fill the lane.
func (b *ProposalBuilder) selectSettlements(messages []*Relay, deliveredCount int) []*Relay {
	base := b.block.base
	settlements := filterLane(messages, settlementLane)
	refunds := slices.DeleteFunc(slices.Clone(settlements), func(relay *Relay) bool { return !base.mayRefund(relay) })
	maxRefundCount := 0
	for _, relay := range refunds {
		maxRefundCount += base.weighRelay(relay).entryCount - relay.Message.Receipt.Count()
	}
	packetBudget := b.budget.options.PacketBudget
	refundBudget := max(packetBudget-deliveredCount, packetBudget/2)
	if maxRefundCount <= refundBudget && b.hasCapacityForAll(settlements) {
		return messages
	}
	slices.SortStableFunc(refunds, func(left, right *Relay) int {
		return cmp.Compare(base.getSourceHeight(left), base.getSourceHeight(right))
	})
	budget := b.budget
	isSelected := make(map[*Relay]bool)
	refundCount := 0
	selectRelay := func(relay *Relay) bool {
		cost := b.getRelayCost(relay)
		if isSelected[relay] || !budget.hasCapacity(cost) {
			return false
		}
		isSelected[relay] = true
		budget.reserveCapacity(cost)
		return true
	}
	selectRefunds := func(relays iter.Seq2[int, *Relay], divisor int) {
		for _, relay := range relays {
			if refundCount >= refundBudget/divisor || budget.hasFilledShare(settlementLane, divisor) {
				return
			}
			if settlement, err := b.block.planSettlement(base.channels.View, &relay.Message); err == nil && selectRelay(relay) {
				refundCount += settlement.Refunded.Count()
			}
		}
	}
	selectRefunds(slices.Backward(refunds), newestRefundsDivisor)
	selectRefunds(slices.All(refunds), 1)
	for _, relay := range settlements {
		if !base.mayRefund(relay) {
			selectRelay(relay)
		}
	}
	return slices.DeleteFunc(messages, func(relay *Relay) bool { return relay.getLane() == settlementLane && !isSelected[relay] })
}

// getSourceHeight returns the height of the batch of a settlement that satisfies mayRefund.
func (s *State) getSourceHeight(settlement *Relay) uint64 {
	batch, _ := s.channels.GetStoredBatch(settlement.Message.Batch.BatchID)
	return batch.SourceHeight
}
