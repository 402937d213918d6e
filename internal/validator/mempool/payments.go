package mempool

import (
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// Several processes may sign the same payment at once, and only one of their transactions can execute. The pool
// therefore reserves each sender's payment ID for the first transaction that has it, and treats a later one in one of
// three ways:
//
//   - A cancel or a higher fee is a replacement. One per block is pooled beside the first, and reserves only the funds
//     that it needs beyond that. A proposal executes it instead of the first (replacements.go).
//   - A client's other transactions are refused with protocol.CodePaymentIDPending before any signature is verified.
//   - In a peer's bundle they stay without a reservation, like a duplicate. Two honest payers cause one such loser, so
//     only further ones are charged to the sender.
//
// A loser takes no space in a block, so it does not count toward the pool's capacity either: a race would otherwise make
// the pool refuse other senders before a block is full. The limits on a peer's failed transactions bound its memory
// (trim.go).

// reservedPayment is the reservation of one payment ID.
type reservedPayment struct {
	// latest is the first transaction with the ID, or its latest replacement.
	latest ledger.Transaction
	// cost is what the transactions with the ID have reserved of the balance that pays for latest.
	cost       protocol.Amount
	isReplaced bool
	// loserID is the first transaction with the ID that was pooled without a reservation, or zero.
	loserID shortID
}

// findPayment returns the reservation of the payment ID of transaction, or nil.
func (r *reservations) findPayment(transaction *ledger.Transaction) *reservedPayment {
	if key := transaction.PaymentKey(); key != nil {
		return r.payments.find(*key)
	}
	return nil
}

// checkReplacement returns a *protocol.Rejection unless transaction may join the reservation p, which may be nil.
func (p *reservedPayment) checkReplacement(transaction *ledger.Transaction) error {
	if p == nil || (!p.isReplaced && transaction.CanReplace(&p.latest)) {
		return nil
	}
	return protocol.Rejectf(protocol.CodePaymentIDPending, "payment_id", transaction.PaymentID(),
		"transaction %s with this ID is pooled; only one cancel or higher fee per block is admitted beside it", p.latest.ID)
}

// getSharedCost returns the reserved funds that transaction can also use, because only one of the transactions with
// its payment ID executes. replaced may be nil.
func (r *reservations) getSharedCost(replaced *reservedPayment, transaction *ledger.Transaction) protocol.Amount {
	if replaced == nil || r.state.GetDebitKey(&replaced.latest) != r.state.GetDebitKey(transaction) {
		return protocol.Amount{}
	}
	return replaced.cost
}

// reservePayment records the payment ID of transaction, if it has one, and the funds that it holds.
func (r *reservations) reservePayment(transaction *ledger.Transaction, cost protocol.Amount) {
	key := transaction.PaymentKey()
	if key == nil {
		return
	}
	payment := r.payments.find(*key)
	if payment == nil {
		payment = r.payments.set(*key, reservedPayment{})
	} else {
		payment.isReplaced = !r.isRebuilding
	}
	payment.latest = *transaction
	payment.cost = cost
}

// recordLoser charges the sender of a verified transaction that lost its payment ID, unless it is the first to do so.
// It requires p.mutex.
func (p *Pool) recordLoser(transaction *ledger.Transaction) {
	switch payment, id := p.reservations.findPayment(transaction), shortID(transaction.ID[:]); payment.loserID {
	case shortID{}:
		payment.loserID = id
	case id:
	default:
		p.limits.senderFailures.AddWeight(transaction.Sender, transaction.SignatureCount())
	}
}
