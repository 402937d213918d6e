package payout

import (
	"cmp"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// Attempt is a transaction in StateSigned or StateSaved. Its fields are those of Entry.
type Attempt struct {
	State          State                      `json:"state"`
	TransactionID  protocol.Hash              `json:"transaction_id"`
	Transaction    protocol.SignedTransaction `json:"transaction,omitempty"`
	AnnouncementID protocol.Hash              `json:"announcement_id,omitzero"`
}

// getExpiryHeight returns 0 in StateSaved.
func (a Attempt) getExpiryHeight() uint64 {
	transaction, err := protocol.DecodeTransaction(a.Transaction)
	if err != nil {
		return 0
	}
	return transaction.ValidUntilHeight
}

// listAttempts returns the transactions of e that have no outcome.
func (e *Entry) listAttempts() []Attempt {
	if e.State != StateSigned && e.State != StateSaved {
		return nil
	}
	current := Attempt{State: e.State, TransactionID: e.TransactionID, Transaction: e.Transaction, AnnouncementID: e.AnnouncementID}
	return append([]Attempt{current}, e.OtherAttempts...)
}

// selectNextAttempt replaces the transaction of e by the first of OtherAttempts. Without one, e becomes unsigned.
func (e *Entry) selectNextAttempt() {
	next := Attempt{State: StateUnsigned}
	if len(e.OtherAttempts) > 0 {
		next, e.OtherAttempts = e.OtherAttempts[0], e.OtherAttempts[1:]
	}
	e.State, e.TransactionID, e.Transaction, e.AnnouncementID = next.State, next.TransactionID, next.Transaction, next.AnnouncementID
}

// mergeRecord adds another record of the same withdrawal to e. isKnown means that the store has had its transaction.
func (e *Entry) mergeRecord(record *Entry, isKnown bool) {
	switch {
	case e.State == StatePaid:
	case record.State == StatePaid:
		e.setState(StatePaid, record.TransactionID)
	case isKnown:
	case record.State == StateRefunded:
		e.RefundedIDs = append(e.RefundedIDs, record.TransactionID)
	case record.State != StateUnsigned:
		if e.State == StateRefunded && !slices.Contains(e.RefundedIDs, e.TransactionID) {
			e.RefundedIDs = append(e.RefundedIDs, e.TransactionID)
		}
		e.OtherAttempts = append(e.listAttempts(), record.listAttempts()...)
		// A transaction that is still valid must not be submitted before the outcome of an older one is known.
		slices.SortStableFunc(e.OtherAttempts, func(a, b Attempt) int { return cmp.Compare(a.getExpiryHeight(), b.getExpiryHeight()) })
		e.selectNextAttempt()
	}
}
