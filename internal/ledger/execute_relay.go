package ledger

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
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
		return e.settleBatch(relay)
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

func (e *execution) pruneReceipts(message *protocol.RelayMessage) error {
	pruning, err := e.channels.PlanPruning(message.Batch.StreamID, message.SendState, e.active.Version)
	if err != nil {
		return err
	}
	e.channels.ApplyPruning(pruning)
	e.events.relays = append(e.events.relays, &protocol.ReceiptsPruned{StreamID: pruning.StreamID, PrunedBelow: pruning.PrunedBelow})
	return nil
}
