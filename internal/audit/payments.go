package audit

import "github.com/proofrelay/proofrelay/protocol"

type paymentKey struct {
	sender protocol.Address
	id     protocol.PaymentID
}

// checkPayments requires that no payment ID of a block was used in the checked blocks before, that each belongs to an
// executed transaction of its kind, and that each cancel has one.
func (l *ledgerAudit) checkPayments(events []protocol.Event) {
	unmatched := make(map[protocol.Hash]protocol.OperationKind)
	for _, event := range events {
		recorded, ok := event.(*protocol.PaymentsRecorded)
		if !ok {
			continue
		}
		for _, payment := range recorded.Payments {
			key := paymentKey{sender: payment.Sender, id: payment.PaymentID}
			if _, isUsed := l.paymentKeys[key]; isUsed {
				l.reportf(PromiseOneOutcome, "transaction %s uses payment ID %s of %s again",
					payment.TransactionID, payment.PaymentID, protocol.FormatAddress(l.LedgerID, payment.Sender))
			}
			l.paymentKeys[key] = struct{}{}
			unmatched[payment.TransactionID] = payment.Kind
		}
	}
	for _, event := range events {
		included, ok := event.(*protocol.TransactionsIncluded)
		if !ok {
			continue
		}
		for index := range included.Transactions {
			transaction := &included.Transactions[index]
			if kind, isRecorded := unmatched[transaction.ID]; isRecorded && kind == transaction.Kind {
				delete(unmatched, transaction.ID)
			} else if transaction.Kind == protocol.OperationCancelPayment {
				l.reportf(PromiseOneOutcome, "the cancel %s uses no payment ID", transaction.ID)
			}
		}
	}
	if len(unmatched) > 0 {
		l.reportf(PromiseOneOutcome, "%d payment IDs are used by no executed transaction of their kind", len(unmatched))
	}
}
