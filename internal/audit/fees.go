package audit

import "github.com/proofrelay/proofrelay/protocol"

// heldFeeChanges sums what one block adds to DenomSupply.HeldFees and takes from it. In version 2 every fee
// and deposit passes through that amount, so a block that pays out more than it collected is detected.
type heldFeeChanges struct {
	// isComplete is false if an amount is unknown: the block settles a batch of pruned history, or it is a
	// version 1 block with transactions, whose proposer's fees have no event.
	isComplete bool
	// transferFees holds the whole fee of each of the block's transfers, by batch and packet index.
	transferFees map[protocol.BatchID][]protocol.Amount
	denoms       []heldFeeChange
}

type heldFeeChange struct {
	denom           string
	collected, paid protocol.Amount
}

func (h *heldFeeChanges) getChange(denom string) *heldFeeChange {
	for index := range h.denoms {
		if h.denoms[index].denom == denom {
			return &h.denoms[index]
		}
	}
	h.denoms = append(h.denoms, heldFeeChange{denom: denom})
	return &h.denoms[len(h.denoms)-1]
}

// addCollected and addPaid ignore overflow: a supply fits the amount type, and a wrong sum fails the comparison.
func (h *heldFeeChanges) addCollected(denom string, amount protocol.Amount) {
	change := h.getChange(denom)
	change.collected, _ = change.collected.Add(amount)
}

func (h *heldFeeChanges) addPaid(denom string, amount protocol.Amount) {
	change := h.getChange(denom)
	change.paid, _ = change.paid.Add(amount)
}

// addEvent applies the events that name no packet or channel, and ignores all others.
func (h *heldFeeChanges) addEvent(event protocol.Event) {
	switch event := event.(type) {
	case *protocol.TransactionsIncluded:
		h.isComplete = h.isComplete && event.Detailed
		h.recordTransferFees(event)
	case *protocol.SendsExecuted:
		for index := range event.Sends {
			h.addCollected(event.Sends[index].Denom, event.Sends[index].Fee)
		}
	case *protocol.PaymentsRecorded:
		for index := range event.Payments {
			if payment := &event.Payments[index]; payment.Kind == protocol.OperationCancelPayment {
				h.addCollected(payment.Cancel.FeeDenom, payment.Cancel.Fee)
			}
		}
	case *protocol.ValidatorFeesPaid:
		for _, payment := range event.Payments {
			h.addPaid(payment.Denom, payment.Amount)
		}
	}
}

func (h *heldFeeChanges) recordTransferFees(event *protocol.TransactionsIncluded) {
	if h.transferFees == nil {
		h.transferFees = make(map[protocol.BatchID][]protocol.Amount)
	}
	AddTransferFees(h.transferFees, event)
}

// AddTransferFees stores the whole fee of each transfer of event in feesByBatch, at the index of its packet.
func AddTransferFees(feesByBatch map[protocol.BatchID][]protocol.Amount, event *protocol.TransactionsIncluded) {
	for index := range event.Transactions {
		if included := &event.Transactions[index]; included.Kind == protocol.OperationTransfer {
			fees := feesByBatch[included.BatchID]
			fees = append(fees, make([]protocol.Amount, max(0, included.PacketIndex+1-len(fees)))...)
			fees[included.PacketIndex] = included.Fee
			feesByBatch[included.BatchID] = fees
		}
	}
}

// addSentPacket collects the fee of the packet's transfer, except for the delivery share, which travels with it.
func (h *heldFeeChanges) addSentPacket(id protocol.BatchID, index int, packet *protocol.Packet) {
	if fees := h.transferFees[id]; index < len(fees) {
		h.addCollected(packet.Denom, fees[index])
	}
	h.addPaid(packet.Denom, packet.Fee)
}

// checkHeldFees precedes checkSupplies, which replaces l.Supplies.
func (l *ledgerAudit) checkHeldFees(summary *protocol.BlockSummary) {
	for index, supply := range summary.Supplies {
		var previous protocol.Amount
		if index < len(l.Supplies) {
			previous = l.Supplies[index].HeldFees
		}
		change := l.heldFees.getChange(supply.Denom)
		available, _ := previous.Add(change.collected)
		if expected, ok := available.Sub(change.paid); l.heldFees.isComplete && (!ok || expected != supply.HeldFees) {
			l.reportf(PromiseBackedSupply, "the held fees of %s went from %s to %s, but the block collected %s and paid %s",
				supply.Denom, previous, supply.HeldFees, change.collected, change.paid)
		}
	}
}
