package mempool

import (
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// Validators receive a payment, its copies and its replacements in any order and in any bundles. The pool only decides which
// transaction must get the payment ID, and ledger.ProposalBuilder executes that one wherever another would.

// rivals has the best verified transactions with one payment ID, whether or not they hold a reservation. Either may be nil.
type rivals struct{ cancel, payment *ledger.Transaction }

func (r *rivals) addTransaction(transaction *ledger.Transaction) {
	best := &r.payment
	if transaction.Kind == protocol.OperationCancelPayment {
		best = &r.cancel
	}
	if *best == nil || transaction.CanReplace(*best) {
		*best = new(*transaction)
	}
}

// areRivals reports whether one of two transactions with a payment ID must execute instead of the other. A cancel and a payment
// are rivals whatever their account sequences, because another pool may have accepted the cancel for a different payment of that ID.
func areRivals(first, second *ledger.Transaction) bool {
	hasOneCancel := (first.Kind == protocol.OperationCancelPayment) != (second.Kind == protocol.OperationCancelPayment)
	return hasOneCancel || first.CanReplace(second) || second.CanReplace(first)
}

// recordRival records a transaction that is not the first to reserve its payment ID. It ignores one without an ID, one
// that merely races with the reserved one, and one that the sender's whole balance cannot pay.
func (r *reservations) recordRival(transaction *ledger.Transaction) {
	key, reserved := transaction.PaymentKey(), r.findPayment(transaction)
	if key == nil || (reserved != nil && !areRivals(transaction, &reserved.latest)) {
		return
	}
	if r.state.CheckFunds(transaction, r.state.GetBalance(transaction.Sender, r.state.GetDebitKey(transaction).Denom)) != nil {
		return
	}
	if r.rivals[*key] == nil {
		r.rivals[*key] = new(rivals)
	}
	if reserved != nil {
		r.rivals[*key].addTransaction(&reserved.latest)
	}
	r.rivals[*key].addTransaction(transaction)
}

// inheritRivals keeps the rivals of the payments that are still pooled. A block can skip a replacement that precedes its
// sender's previous account sequence, and its bundle then leaves the pool.
func (r *reservations) inheritRivals(previous *reservations) {
	for key, inherited := range previous.rivals {
		isPooled := r.payments.find(key) != nil || r.rivals[key] != nil
		for _, transaction := range []*ledger.Transaction{inherited.cancel, inherited.payment} {
			if transaction != nil && isPooled && checkState(r.state, transaction, true).rejection == nil {
				r.recordRival(transaction)
			}
		}
	}
}

// ListReplacements returns the transactions that must execute instead of any other with their payment ID.
func (p *Pool) ListReplacements() (replacements []*ledger.Transaction) {
	p.lockAtTip()
	defer p.mutex.Unlock()
	if p.reservations == nil {
		return nil
	}
	var isCongested resourceSet
	for resource := range isCongested {
		isCongested[resource] = p.limits.shares.IsRateUsedUp(p.limits.now(), resource)
	}
	for key, best := range p.reservations.rivals {
		if reserved := p.reservations.payments.find(key); reserved != nil {
			best.addTransaction(&reserved.latest) // It may have arrived after its rivals.
		}
		replacements = append(replacements, p.reservations.selectWinner(best, isCongested))
	}
	return replacements
}

// selectWinner prefers the cancel, unless it has a lower fee class than a payment that uses a congested resource. A sender
// could otherwise take the priority of a high fee, and then pay only for a cheap cancel.
func (r *reservations) selectWinner(best *rivals, isCongested resourceSet) *ledger.Transaction {
	if best.cancel == nil {
		return best.payment
	}
	if best.payment != nil && r.state.GetFeeClass(best.cancel) < r.state.GetFeeClass(best.payment) {
		for resource, weight := range r.limits.WeighResources(best.payment) {
			if weight > 0 && isCongested[resource] {
				return best.payment
			}
		}
	}
	return best.cancel
}
