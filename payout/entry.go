package payout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// Withdrawal is a request for one payment.
type Withdrawal struct {
	// ID is the caller's idempotency key. It is unique among all withdrawals of the sender, forever.
	ID string `json:"id"`
	// Receiver is an address of either ledger.
	Receiver string `json:"receiver"`
	protocol.Coin
	Memo string `json:"memo,omitempty"`
}

// HasSamePayment reports whether w and other differ at most in their IDs and in the spelling of a value.
func (w Withdrawal) HasSamePayment(other Withdrawal) bool {
	return w.Coin == other.Coin && norm.NFC.String(w.Memo) == norm.NFC.String(other.Memo) &&
		(w.Receiver == other.Receiver || normalizeAddress(w.Receiver) == normalizeAddress(other.Receiver))
}

// normalizeAddress returns the form of protocol.FormatAddress for a valid address, and any other text unchanged.
func normalizeAddress(text string) string {
	if normalized := strings.ToLower(strings.TrimSpace(text)); normalized != text {
		if _, _, err := protocol.ParseAnyAddress("receiver", text); err == nil {
			return normalized
		}
	}
	return text
}

// checkUnchanged returns ErrReusedID unless w pays the same as known, which has its ID and is in state.
func (w Withdrawal) checkUnchanged(known Withdrawal, state State) error {
	if w.HasSamePayment(known) {
		return nil
	}
	return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", w.ID, "is %s as %s %s to %s with memo %s",
		state, known.Amount, known.Denom, known.Receiver, protocol.QuoteText(known.Memo)), ErrReusedID)
}

// State is the progress of a withdrawal.
type State string

// States of an Entry.
const (
	// StateUnsigned means that the store has no transaction that could pay the withdrawal.
	StateUnsigned State = "unsigned"
	// StateSigned means that Entry.Transaction may have been submitted.
	StateSigned State = "signed"
	// StateSaved means that a finalized block has the transfer.
	StateSaved State = "saved"
	// StatePaid is final.
	StatePaid State = "paid"
	// StateRefunded is final: every attempt that Options.MaxRefundRetries allows was refunded.
	StateRefunded State = "refunded"
)

// Entry is a withdrawal and its progress.
type Entry struct {
	Withdrawal
	State State `json:"state"`
	// TransactionID names the only transaction, besides OtherAttempts, that can pay the withdrawal. It is zero in StateUnsigned.
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	// Transaction is set in StateSigned.
	Transaction protocol.SignedTransaction `json:"transaction,omitempty"`
	// AnnouncementID, unless it is zero, names the transaction that must execute before Transaction is submitted.
	AnnouncementID protocol.Hash `json:"announcement_id,omitzero"`
	// OtherAttempts has the imported transactions that may pay the withdrawal too. Each takes the place of
	// TransactionID after a proof that the previous one never pays.
	OtherAttempts []Attempt `json:"other_attempts,omitempty"`
	// RefundedIDs lists the transfers that were executed and did not pay the withdrawal.
	RefundedIDs []protocol.Hash `json:"refunded_ids,omitempty"`
	// ExpiredCount counts the transactions that no block included.
	ExpiredCount int `json:"expired_count,omitempty"`
	// Failure is why the call stopped working on the entry. It is not stored, and is no outcome: the withdrawal may
	// have been paid, or may still be.
	Failure error `json:"-"`

	// key is the normalized ID.
	key string
	// nextSearchHeight is the lowest height whose payments markReusedIDs has not compared with the entry.
	nextSearchHeight uint64
}

// isEditable reports whether no transaction binds the ID to its contents.
func (e *Entry) isEditable() bool { return e.State == StateUnsigned && len(e.RefundedIDs) == 0 }

// selectEntries returns the entries in one of states that have no Failure.
func selectEntries(entries []*Entry, states ...State) (selected []*Entry) {
	for _, entry := range entries {
		if entry.Failure == nil && slices.Contains(states, entry.State) {
			selected = append(selected, entry)
		}
	}
	return selected
}

func (e *Entry) setState(state State, transactionID protocol.Hash) {
	e.State = state
	e.TransactionID = transactionID
	e.Transaction = nil
	e.AnnouncementID = protocol.Hash{}
}

// applyStatus changes State only on a proof. An endpoint's claim to lack blocks is a Failure.
func (e *Entry) applyStatus(status *client.Status, hasExpired bool, rejection error) {
	switch status.State {
	case client.StateCredited, client.StateAcknowledged, client.StateExecuted:
		e.setState(StatePaid, status.ID)
	case client.StateRefunded:
		// This is not final yet, because a block may have a replacement that the store lacks.
		e.selectNextAttempt()
		e.RefundedIDs = append(e.RefundedIDs, status.ID)
	case client.StateNotIncluded:
		e.selectNextAttempt()
		e.ExpiredCount++
	case client.StateSaved, client.StateUndetermined:
		e.setState(StateSaved, status.ID)
		if errors.Is(status.Cause, client.ErrHistoryPruned) {
			e.Failure = status.Cause
		}
	case client.StateUnknown:
		e.Failure = rejection
		if status.HistoryIncomplete && hasExpired {
			e.Failure = cmp.Or(status.Cause, client.ErrHistoryPruned)
		}
	}
}
