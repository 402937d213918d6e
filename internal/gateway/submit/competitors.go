package submit

import (
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Several pending transactions can have one sender and payment ID, and a block executes at most one of them. The others
// are losers. They are not sent again, and stay pending for two block intervals, so that their watches see the rejection.

// paymentKey names what competing transactions share.
type paymentKey struct {
	sender    protocol.Address
	paymentID protocol.PaymentID
}

// addCompetitor requires s.mutex.
func (s *Submitter) addCompetitor(added *transaction) {
	if key := (paymentKey{added.sender, added.paymentID}); !added.paymentID.IsZero() {
		s.competitors[key] = append(s.competitors[key], added)
	}
}

// removeCompetitor requires s.mutex.
func (s *Submitter) removeCompetitor(removed *transaction) {
	if removed.paymentID.IsZero() {
		return
	}
	key := paymentKey{removed.sender, removed.paymentID}
	s.competitors[key] = slices.DeleteFunc(s.competitors[key], func(other *transaction) bool { return other == removed })
	if len(s.competitors[key]) == 0 {
		delete(s.competitors, key)
	}
}

// RejectLosers ends the resubmission of the transactions whose payment IDs a finalized event gives to others, and
// returns their IDs.
func (s *Submitter) RejectLosers(recorded *protocol.PaymentsRecorded) (loserIDs []protocol.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for index := range recorded.Payments {
		winner := &recorded.Payments[index]
		for _, competitor := range s.competitors[paymentKey{winner.Sender, winner.PaymentID}] {
			if competitor.id != winner.TransactionID {
				competitor.lossTime = now
				competitor.lastFailure = protocol.Rejectf(protocol.CodePaymentIDUsed, "payment_id", winner.PaymentID,
					"was used by transaction %s", winner.TransactionID)
				loserIDs = append(loserIDs, competitor.id)
			}
		}
	}
	return loserIDs
}

// removeLosers returns due without the losers, and forgets the old ones. It requires s.mutex.
func (s *Submitter) removeLosers(due []*transaction, now time.Time) []*transaction {
	return slices.DeleteFunc(due, func(candidate *transaction) bool {
		isLoser := !candidate.lossTime.IsZero()
		if isLoser && now.Sub(candidate.lossTime) > 2*s.options.Schedule.BlockInterval {
			s.removePending(candidate)
		}
		return isLoser
	})
}
