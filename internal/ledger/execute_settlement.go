package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// A block can refund millions of packets, and its relay messages run in series. The work per packet is therefore done
// on all cores: tallySettlements parses the packets before the messages run, the shards credit the refunds, and the
// event log encodes them. A tally depends only on the batch and on the packets that the message settles. If an
// earlier message of the block has changed those, settleBatch computes the tally again.

// refundedPacket has no pointer, so the garbage collector does not scan a block's refunds.
type refundedPacket struct {
	sender      protocol.Address
	denom       bank.DenomIndex
	packetIndex uint16
	amount      protocol.Amount
	// fee is the returned delivery share.
	fee protocol.Amount
}

// getOutflow returns what the sender gets back. This ledger locked these tokens, so the sum fits.
func (r *refundedPacket) getOutflow() protocol.Amount {
	outflow := r.amount
	addTo(&outflow, r.fee)
	return outflow
}

// settlementTally is what a settlement does to tokens. It is immutable.
type settlementTally struct {
	settlement channel.Settlement
	// refunds is in packet order, and refundOrder sorts it by the shard of the sender.
	refunds     []refundedPacket
	refundOrder shardOrder
	// refunded is the outflow of refunds.
	refunded denomSums
	// fees are the settlement shares that the message earns, by ascending denom.
	fees denomSums
	// acknowledged is the outflow that became final. Without flow limits it may be missing.
	acknowledged denomSums
}

func (m *metadata) planSettlement(channels channel.View, message *protocol.RelayMessage) (channel.Settlement, error) {
	return channels.PlanSettlement(m.parameters.Outbound(), message, m.active.Version, m.GetMaxDeclinedTimeoutHeight(message.Batch.StreamID))
}

// mayRefund is false for a relay that is no settlement, and for the receipt of a wholly credited batch.
func (s *State) mayRefund(relay *Relay) bool {
	return relay.getLane() == settlementLane && relay.Message.Receipt.Count() < s.weighRelay(relay).entryCount
}

// tallySettlements tallies, against the parent state, those of relays that have to parse their packets.
func (e *execution) tallySettlements(relays []*Relay) {
	settlements := slices.DeleteFunc(slices.Clone(relays), func(relay *Relay) bool {
		return relay.getLane() != settlementLane || (!e.table.hasFlowLimits && !e.base.mayRefund(relay))
	})
	tallies := make([]*settlementTally, len(settlements))
	parallel.ForEach(len(settlements), func(index int) {
		if settlement, err := e.planSettlement(e.base.channels.View, &settlements[index].Message); err == nil {
			tallies[index] = e.table.tallySettlement(settlement)
		}
	})
	e.tallies = make(map[*Relay]*settlementTally, len(settlements))
	for index, relay := range settlements {
		e.tallies[relay] = tallies[index]
	}
}

func (e *execution) settleBatch(relay *Relay) error {
	message := &relay.Message
	settlement, err := e.planSettlement(e.channels.View, message)
	if err != nil {
		return err
	}
	if e.isTrial {
		e.channels.ApplySettlement(settlement)
		return nil
	}
	tally := e.tallies[relay]
	if tally == nil || !bytes.Equal(tally.settlement.Refunded, settlement.Refunded) ||
		!bytes.Equal(tally.settlement.Acknowledged, settlement.Acknowledged) {
		tally = e.table.tallySettlement(settlement)
	}
	if !e.releaseSums(tally.refunded) {
		e.client = e.client.Freeze()
		return nil
	}
	e.queueRefunds(tally)
	for _, sum := range tally.refunded {
		e.denomStates[sum.denom].flow.undoOutflows(settlement.Batch.SourceHeight, func(yield func(protocol.Amount) bool) {
			for index := range tally.refunds {
				if refund := &tally.refunds[index]; refund.denom == sum.denom && !yield(refund.getOutflow()) {
					return
				}
			}
		})
	}
	for _, sum := range tally.acknowledged {
		current := &e.denomStates[sum.denom].flow
		current.addFlow(&current.acknowledged, sum.amount)
	}
	for _, fee := range tally.fees {
		subtractFrom(&e.balances.Totals(fee.denom).HeldFees, fee.amount)
		e.creditAccount(message.FeeReceiver, fee.denom, fee.amount)
	}
	e.channels.ApplySettlement(settlement)
	e.counts.AcknowledgedPackets += settlement.Acknowledged.Count()
	e.counts.RefundedPackets += len(tally.refunds)
	e.events.relays = append(e.events.relays, &protocol.BatchSettled{
		Batch:        settlement.Batch.BatchHeader,
		ProofHeight:  message.Height,
		FeeReceiver:  message.FeeReceiver,
		Acknowledged: settlement.Acknowledged,
		Refunded:     settlement.Refunded,
	})
	if e.active.Version >= protocol.Version4 {
		e.events.settlements.addSettlement(e.table, tally, message.FeeReceiver)
	}
	return nil
}

func (t *parameterTable) tallySettlement(settlement channel.Settlement) *settlementTally {
	tally := &settlementTally{settlement: settlement}
	if batch := settlement.Batch; settlement.Acknowledged.Count() == batch.PacketCount && !t.hasFlowLimits {
		// The common case needs no packet, which makes it independent of the size of the batch.
		for _, fee := range batch.Fees {
			tally.fees.addAmount(t.getDenomIndex(fee.Denom), fee.Amount)
		}
	} else {
		t.tallyPackets(tally)
	}
	slices.SortFunc(tally.fees, func(left, right denomSum) int { return cmp.Compare(left.denom, right.denom) })
	return tally
}

// tallyPackets fills in tally from its settlement. This ledger locked these tokens, so the sums fit.
func (t *parameterTable) tallyPackets(tally *settlementTally) {
	settlement := &tally.settlement
	tally.refunds = make([]refundedPacket, 0, settlement.Refunded.Count())
	var denom bank.DenomIndex
	settlement.Batch.ScanUnsettledPackets(func(index int, packet protocol.Packet, _ []byte) {
		isRefunded := settlement.Refunded.IsSet(index)
		if !isRefunded && !settlement.Acknowledged.IsSet(index) {
			return
		}
		if t.Denoms[denom].Name != packet.Denom {
			denom = t.getDenomIndex(packet.Denom)
		}
		tally.fees.addAmount(denom, packet.Fee)
		settled := refundedPacket{sender: packet.Sender, denom: denom, packetIndex: uint16(index), amount: packet.Amount, fee: packet.Fee}
		if isRefunded {
			tally.refunded.addAmount(denom, settled.getOutflow())
			tally.refunds = append(tally.refunds, settled)
		} else {
			tally.acknowledged.addAmount(denom, settled.getOutflow())
		}
	})
	tally.refundOrder = newShardOrder(len(tally.refunds), func(index int) *protocol.Address { return &tally.refunds[index].sender })
}

func (e *execution) queueRefunds(tally *settlementTally) {
	if len(tally.refunds) > 0 {
		e.refunds = append(e.refunds, tally)
		e.countQueuedPackets(&tally.refundOrder)
	}
}

func (t *settlementTally) creditShard(balances *bank.Editor, shardIndex int) {
	for _, index := range t.refundOrder.listIndexes(shardIndex) {
		refund := &t.refunds[index]
		balances.Credit(bank.Key{Address: refund.sender, Denom: refund.denom}, refund.getOutflow())
	}
}
