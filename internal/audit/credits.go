package audit

import "github.com/proofrelay/proofrelay/protocol"

// settlementCredits compares a block's SettlementsPaid events with the packets that its BatchSettled events settled.
type settlementCredits struct {
	// expected has the credits of the batches that were sent in the checked blocks. Both maps are keyed by a payment
	// without its Fee, because two settlements of one batch can pay shares to one account.
	expected, listed map[protocol.SettlementPayment]protocol.Amount
	// isUnknown marks the batches of pruned history.
	isUnknown map[protocol.BatchID]bool
}

func newSettlementCredits() settlementCredits {
	return settlementCredits{
		expected:  map[protocol.SettlementPayment]protocol.Amount{},
		listed:    map[protocol.SettlementPayment]protocol.Amount{},
		isUnknown: map[protocol.BatchID]bool{},
	}
}

func addCredit(credits map[protocol.SettlementPayment]protocol.Amount, payment protocol.SettlementPayment) {
	if key := omitFee(payment); payment.IsRefund || !payment.Fee.IsZero() {
		credits[key], _ = credits[key].Add(payment.Fee) // A wrong sum fails the comparison.
	}
}

// expectPacket records the credits for the packet at index, which event settles.
func (c *settlementCredits) expectPacket(event *protocol.BatchSettled, index int, packet *protocol.Packet) {
	payment := protocol.SettlementPayment{BatchID: event.Batch.BatchID, Account: event.FeeReceiver, Denom: packet.Denom, Fee: packet.Fee}
	addCredit(c.expected, payment)
	if event.Refunded.IsSet(index) {
		payment.IsRefund = true
		payment.PacketIndex = index
		payment.Account = packet.Sender
		payment.Amount = packet.Amount
		addCredit(c.expected, payment)
	}
}

// addListedCredits follows the block's BatchSettled events.
func (l *ledgerAudit) addListedCredits(event *protocol.SettlementsPaid) {
	for _, payment := range event.Payments {
		if _, isRepeated := l.credits.listed[omitFee(payment)]; isRepeated && payment.IsRefund {
			l.reportf(PromiseOneOutcome, "settlements_paid refunds packet %d of batch %v twice", payment.PacketIndex, payment.BatchID)
		}
		if !l.credits.isUnknown[payment.BatchID] {
			addCredit(l.credits.listed, payment)
		}
	}
}

func omitFee(payment protocol.SettlementPayment) protocol.SettlementPayment {
	payment.Fee = protocol.Amount{}
	return payment
}

// checkCredits runs at the end of a block.
func (l *ledgerAudit) checkCredits() {
	if !l.hasVersion4Event {
		return
	}
	mismatchCount := 0
	for payment, expected := range l.credits.expected {
		if listed, isListed := l.credits.listed[payment]; !isListed || listed != expected {
			mismatchCount++
		}
		delete(l.credits.listed, payment)
	}
	if mismatchCount > 0 || len(l.credits.listed) > 0 {
		l.reportf(PromiseBackedSupply, "settlements_paid omits or misstates %d credits of the settled packets, and lists %d others",
			mismatchCount, len(l.credits.listed))
	}
}
