package ledger

import (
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
		return e.receiveBatch(&relay.Message, relay.Body)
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

func (e *execution) receiveBatch(message *protocol.RelayMessage, body *BatchBody) error {
	delivery, err := e.channels.PlanDelivery(&message.Batch, body.timeoutHeights, e.height)
	if err != nil {
		return err
	}
	payouts := body.selectPayouts(delivery.Credited)
	if body.hasUnknownDenom || !e.releasePayouts(payouts, message.FeeReceiver) {
		e.client = e.client.Freeze()
		return nil
	}
	e.channels.ApplyDelivery(delivery)
	e.counts.CreditedPackets += len(payouts)
	e.relayEvents = append(e.relayEvents, &protocol.BatchReceived{
		Batch:       message.Batch,
		ProofHeight: message.Height,
		FeeReceiver: message.FeeReceiver,
		Credited:    delivery.Credited,
		Packets:     body.Encoded,
	})
	return nil
}

func (e *execution) settleBatch(message *protocol.RelayMessage) error {
	settlement, err := e.channels.PlanSettlement(message.Batch.BatchID, message.Receipt, message.Height)
	if err != nil {
		return err
	}
	refunds, fees := e.parameters.tallySettlement(&settlement)
	if !e.releasePayouts(refunds, message.FeeReceiver) {
		e.client = e.client.Freeze()
		return nil
	}
	for _, fee := range fees {
		subtractFrom(&e.balances.Totals(fee.denom).HeldFees, fee.amount)
		e.payFee(message.FeeReceiver, fee.denom, fee.amount)
	}
	e.channels.ApplySettlement(settlement)
	e.counts.AcknowledgedPackets += settlement.Acknowledged.Count()
	e.counts.RefundedPackets += len(refunds)
	e.relayEvents = append(e.relayEvents, &protocol.BatchSettled{
		Batch:        settlement.Batch.BatchHeader,
		ProofHeight:  message.Height,
		FeeReceiver:  message.FeeReceiver,
		Acknowledged: settlement.Acknowledged,
		Refunded:     settlement.Refunded,
	})
	return nil
}

// tallySettlement returns the refunds of a settlement, each of the amount and the delivery share,
// and the settlement shares that it earns.
func (p *Parameters) tallySettlement(settlement *channel.Settlement) (refunds []payout, fees denomSums) {
	batch := settlement.Batch
	if settlement.Acknowledged.Count() == batch.PacketCount {
		// The common case needs no packet, which makes it independent of the size of the batch.
		for _, fee := range batch.Fees {
			fees.addAmount(p.denomIndexes[fee.Denom], fee.Amount)
		}
		return nil, fees
	}
	refunds = make([]payout, 0, settlement.Refunded.Count())
	// This ledger encoded the body and holds the fees, so it parses and their sum fits.
	_ = batch.ScanPackets(batch.Body, func(index int, packet protocol.Packet, _ []byte) {
		denom, isRefunded := p.denomIndexes[packet.Denom], settlement.Refunded.IsSet(index)
		if isRefunded || settlement.Acknowledged.IsSet(index) {
			fees.addAmount(denom, packet.Fee)
		}
		if isRefunded {
			addTo(&packet.Amount, packet.Fee)
			refunds = append(refunds, payout{key: bank.Key{Address: packet.Sender, Denom: denom}, amount: packet.Amount})
		}
	})
	return refunds, fees
}

func (e *execution) pruneReceipts(message *protocol.RelayMessage) error {
	pruning, err := e.channels.PlanPruning(message.Batch.StreamID, message.SendState)
	if err != nil {
		return err
	}
	e.channels.ApplyPruning(pruning)
	e.relayEvents = append(e.relayEvents, &protocol.ReceiptsPruned{StreamID: pruning.ChannelID, PrunedBelow: pruning.PrunedBelow})
	return nil
}
