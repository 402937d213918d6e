package ledger

import (
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// A ledger executes at most one transaction per sender and payment ID. The IDs of earlier blocks are in the payment
// log. Those of the current block are in the sender's shard, because all transactions of one sender run in one shard,
// in block order.

// PaymentKey returns the key of the transaction's payment ID, or nil if it has none. The caller must not modify it.
func (t *Transaction) PaymentKey() *paymentlog.Key {
	if t.details == nil || t.details.paymentID.IsZero() {
		return nil
	}
	return &t.details.paymentKey
}

// PaymentID returns the transaction's payment ID, or zero.
func (t *Transaction) PaymentID() protocol.PaymentID {
	if t.details == nil {
		return protocol.PaymentID{}
	}
	return t.details.paymentID
}

// CanReplace reports whether t, which has the payment ID of pooled, cancels it or offers a higher fee. Only a cancel replaces
// a cancel. Its account sequence, if it has one, must be that of pooled, since only one of the two can execute.
func (t *Transaction) CanReplace(pooled *Transaction) bool {
	if sequence, other := t.AccountSequence(), pooled.AccountSequence(); sequence != nil && (other == nil || sequence.Number != other.Number) {
		return false
	}
	if isCancel := t.Kind == protocol.OperationCancelPayment; isCancel != (pooled.Kind == protocol.OperationCancelPayment) {
		return isCancel
	}
	return t.denom == pooled.denom && t.fee.Cmp(pooled.fee) > 0
}

// GetPaymentLogHead returns the commitment to the payment IDs that the blocks up to s have used.
func (s *State) GetPaymentLogHead() paymentlog.Head { return s.payments.Head() }

// WithPaymentIndex returns a state that equals s, and that, like its successors, finds earlier payment IDs in index.
// A genesis or a restored state needs it before any execution or check, unless its log is empty. index must then hold
// at least the records of GetPaymentLogHead.
func (s *State) WithPaymentIndex(index paymentlog.Index) *State {
	indexed := *s
	indexed.payments = s.payments.WithIndex(index)
	return &indexed
}

// FindPayment returns the height of the block up to s that used the payment id of sender.
func (s *State) FindPayment(sender protocol.Address, id protocol.PaymentID) (height uint64, found bool) {
	return s.payments.FindRecord(paymentlog.ComputeKey(sender, id), s.height)
}

// loadPaymentLog takes the head of the log from the protocol tree.
func (s *State) loadPaymentLog() error {
	head, err := paymentlog.DecodeHead(s.channels.GetEntry(protocol.BuildPaymentLogKey()))
	s.payments = paymentlog.NewLog(head)
	return err
}

// checkPaymentID requires that the next block accepts payment IDs, and that no block up to s used that of transaction.
func (s *State) checkPaymentID(transaction *Transaction, key *paymentlog.Key) error {
	if firstHeight := s.getFirstPaymentIDHeight(); s.height+1 < firstHeight {
		return protocol.Rejectf(protocol.CodeUpgradePending, "payment_id", transaction.PaymentID(),
			"ledger %s accepts payment IDs from height %d, when all payments of earlier releases have expired; retry then",
			s.parameters.LedgerID, firstHeight)
	}
	if height, found := s.payments.FindRecord(*key, s.height); found {
		return rejectUsedPaymentID(transaction, height)
	}
	return nil
}

// getFirstPaymentIDHeight requires that version 4 is active.
func (m *metadata) getFirstPaymentIDHeight() uint64 {
	return protocol.GetFirstPaymentIDHeight(m.active, m.parameters.view.Schedule.BlockInterval)
}

func rejectUsedPaymentID(transaction *Transaction, height uint64) error {
	return protocol.Rejectf(protocol.CodePaymentIDUsed, "payment_id", transaction.PaymentID(),
		"was used at height %d, possibly by this transaction; look the payment up, and do not pay it under another ID", height)
}

// recordPayment appends the payment ID of a charged transaction to the block's records and events.
func (e *execution) recordPayment(transaction *Transaction, key *paymentlog.Key) {
	e.paymentRecords = append(e.paymentRecords, paymentlog.NewRecord(*key, e.height))
	payment := protocol.RecordedPayment{
		Sender: transaction.Sender, PaymentID: transaction.PaymentID(), TransactionID: transaction.ID, Kind: transaction.Kind,
	}
	if transaction.Kind == protocol.OperationCancelPayment {
		payment.Cancel = protocol.CancelPayment{FeeDenom: transaction.denom.Value(), Fee: transaction.fee}
	}
	e.events.addPayment(payment)
}

// commitPayments returns the payment log after the block, and stores its head.
func (e *execution) commitPayments() paymentlog.Log {
	payments := e.base.payments.AppendBlock(e.paymentRecords)
	if len(e.paymentRecords) > 0 {
		e.channels.SetEntry(protocol.BuildPaymentLogKey(), payments.Head().Encode())
	}
	return payments
}
