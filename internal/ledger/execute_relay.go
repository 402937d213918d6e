package ledger

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/protocol"
)

// applyRelay executes one relay message. If it fails, nothing has changed.
func (e *execution) applyRelay(relay *Relay) error {
	switch relay.Message.Kind {
	case protocol.RelayHeader:
		return e.updateClient(e.client.AddHeader(relay.header))
	case protocol.RelayEvidence:
		return e.updateClient(e.client.AddEvidence(relay.header, relay.conflictingHeader))
	}
	root, err := e.client.GetRoot(relay.Message.Height)
	if err != nil {
		return err
	}
	if err := relay.VerifyProof(root); err != nil {
		return err
	}
	switch relay.getLane() {
	case deliveryLane:
		return e.receiveBatch(relay)
	case settlementLane:
		return e.settleBatch(&relay.Message)
	default:
		return e.pruneReceipts(&relay.Message)
	}
}

func (e *execution) updateClient(client *counterparty.Client, err error) error {
	if err == nil {
		e.client = client
	}
	return err
}

func (e *execution) receiveBatch(relay *Relay) error {
	message := &relay.Message
	body := relay.Body
	if err := e.checkVersion1Delivery(&message.Batch); err != nil {
		return err
	}
	// In version 2 only proposers apply this rule.
	if e.active.Version >= protocol.Version3 {
		if err := e.checkVersion1Declines(e.channels.View, relay, e.height); err != nil {
			return err
		}
	}
	denoms := e.table.listInboundDenoms(body)
	denomStates := e.denomStates
	if e.table.hasFlowLimits {
		denomStates = slices.Clone(denomStates) // A message that freezes the client must count no flow.
	}
	isClosed := func(denom bank.DenomIndex) bool { return denom == unlistedDenom || e.table.Denoms[denom].Paused }
	admitsAll := !e.table.hasFlowLimits && !slices.ContainsFunc(denoms, isClosed)
	delivery, err := e.channels.PlanDelivery(relay.getIncomingBatch(), e.height, func(index int) bool {
		if admitsAll {
			return true
		}
		payment := &body.payments[index]
		denom := denoms[payment.denomOffset]
		return denom != unlistedDenom && admitPayment(&e.table.Denoms[denom], &denomStates[denom].flow, payment)
	})
	if err != nil {
		return err
	}
	queued := queuedDelivery{body: body, denoms: denoms, credited: delivery.Credited}
	e.payouts = queued.appendPayouts(e.payouts[:0])
	// A version 1 stream has only the denoms of the genesis, so another shows a Byzantine counterparty.
	hasForgedDenom := !protocol.IsSharedStream(message.Batch.StreamID) && slices.Contains(denoms, unlistedDenom)
	if hasForgedDenom || !e.releasePayouts(e.payouts, message.FeeReceiver) {
		e.client = e.client.Freeze()
		return nil
	}
	e.denomStates = denomStates
	e.channels.ApplyDelivery(e.parameters.Inbound(), delivery)
	e.queueDelivery(queued)
	e.counts.CreditedPackets += delivery.Credited.Count()
	e.events.relays = append(e.events.relays, &protocol.BatchReceived{
		Batch:       message.Batch,
		ProofHeight: message.Height,
		FeeReceiver: message.FeeReceiver,
		Credited:    delivery.Credited,
		Packets:     body.Encoded,
	})
	return nil
}

// listInboundDenoms returns this ledger's index of each of body.denoms.
func (t *parameterTable) listInboundDenoms(body *BatchBody) []bank.DenomIndex {
	denoms := make([]bank.DenomIndex, len(body.denoms))
	for offset, name := range body.denoms {
		denoms[offset] = findDenom(t.inboundDenomIndexes, name)
	}
	return denoms
}

// admitPayment reports whether governance allows the credit of payment, and then counts it in current.
func admitPayment(denom *protocol.DenomParameters, current *flow, payment *incomingPayment) bool {
	if denom.Paused || denom.FlowLimit.WindowSeconds == 0 {
		return !denom.Paused
	}
	inflow, ok := payment.amount.Add(payment.fee)
	if !ok || !current.allowsInflow(&denom.FlowLimit, inflow) {
		return false
	}
	current.addFlow(&current.credited, inflow)
	return true
}

func (m *metadata) planSettlement(channels channel.View, message *protocol.RelayMessage) (channel.Settlement, error) {
	return channels.PlanSettlement(m.parameters.Outbound(), message, m.active.Version, m.GetMaxDeclinedTimeoutHeight(message.Batch.StreamID))
}

func (e *execution) settleBatch(message *protocol.RelayMessage) error {
	settlement, err := e.planSettlement(e.channels.View, message)
	if err != nil {
		return err
	}
	tally := e.table.tallySettlement(&settlement)
	if !e.releasePayouts(tally.refunds, message.FeeReceiver) {
		e.client = e.client.Freeze()
		return nil
	}
	for _, refund := range tally.refunds {
		e.queueCredit(refund.key, refund.amount)
		e.denomStates[refund.key.Denom].flow.undoOutflow(settlement.Batch.SourceHeight, *refund.amount)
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
		e.recordSettlementPayments(message, &tally)
	}
	return nil
}

func (e *execution) recordSettlementPayments(message *protocol.RelayMessage, tally *settlementTally) {
	payments := e.events.settlementPayments
	payments = append(payments, tally.refundPayments...)
	slices.SortFunc(tally.fees, func(left, right denomSum) int { return cmp.Compare(left.denom, right.denom) })
	for _, fee := range tally.fees {
		if !fee.amount.IsZero() {
			payments = append(payments, protocol.SettlementPayment{
				BatchID: message.Batch.BatchID, Account: message.FeeReceiver, Denom: e.table.Denoms[fee.denom].Name, Fee: fee.amount,
			})
		}
	}
	e.events.settlementPayments = payments
}

// settlementTally is what a settlement does to tokens.
type settlementTally struct {
	// refunds are each of the amount and the delivery share.
	refunds []payout
	// refundPayments describe the refunds for the block's events.
	refundPayments []protocol.SettlementPayment
	// fees are the settlement shares that the message earns.
	fees denomSums
	// acknowledged is the outflow that became final. Without flow limits it may be missing.
	acknowledged denomSums
}

func (t *parameterTable) tallySettlement(settlement *channel.Settlement) (tally settlementTally) {
	batch := settlement.Batch
	if settlement.Acknowledged.Count() == batch.PacketCount && !t.hasFlowLimits {
		// The common case needs no packet, which makes it independent of the size of the batch.
		for _, fee := range batch.Fees {
			tally.fees.addAmount(t.getDenomIndex(fee.Denom), fee.Amount)
		}
		return tally
	}
	tally.refunds = make([]payout, 0, settlement.Refunded.Count())
	tally.refundPayments = make([]protocol.SettlementPayment, 0, cap(tally.refunds))
	amounts := make([]protocol.Amount, cap(tally.refunds))
	var denom bank.DenomIndex
	// This ledger locked these tokens, so the sums fit.
	batch.ScanUnsettledPackets(func(index int, packet protocol.Packet, _ []byte) {
		isRefunded := settlement.Refunded.IsSet(index)
		if !isRefunded && !settlement.Acknowledged.IsSet(index) {
			return
		}
		if t.Denoms[denom].Name != packet.Denom {
			denom = t.getDenomIndex(packet.Denom)
		}
		tally.fees.addAmount(denom, packet.Fee)
		outflow := packet.Amount
		addTo(&outflow, packet.Fee)
		if !isRefunded {
			tally.acknowledged.addAmount(denom, outflow)
			return
		}
		tally.refundPayments = append(tally.refundPayments, protocol.SettlementPayment{
			BatchID: batch.BatchID, IsRefund: true, PacketIndex: index,
			Account: packet.Sender, Denom: t.Denoms[denom].Name, Amount: packet.Amount, Fee: packet.Fee,
		})
		amount := &amounts[len(tally.refunds)]
		*amount = outflow
		tally.refunds = append(tally.refunds, payout{key: bank.Key{Address: packet.Sender, Denom: denom}, amount: amount})
	})
	return tally
}

func (e *execution) pruneReceipts(message *protocol.RelayMessage) error {
	pruning, err := e.channels.PlanPruning(message.Batch.StreamID, message.SendState, e.active.Version)
	if err != nil {
		return err
	}
	e.channels.ApplyPruning(pruning)
	e.events.relays = append(e.events.relays, &protocol.ReceiptsPruned{StreamID: pruning.StreamID, PrunedBelow: pruning.PrunedBelow})
	return nil
}
