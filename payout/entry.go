package payout

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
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
	return w.Coin == other.Coin && (w.Memo == other.Memo || norm.NFC.String(w.Memo) == norm.NFC.String(other.Memo)) &&
		(w.Receiver == other.Receiver || migrate.NormalizeAddress(w.Receiver) == migrate.NormalizeAddress(other.Receiver))
}

// State is the progress of a withdrawal.
type State string

// States of an Entry. The last three are final.
const (
	// StateUnsigned means that the store knows no transaction that could pay the withdrawal.
	StateUnsigned State = "unsigned"
	// StateSigned means that a transaction may have been submitted.
	StateSigned State = "signed"
	// StateSaved means that a finalized block has the transfer.
	StateSaved State = "saved"
	// StatePaid means that the receiver has the funds.
	StatePaid State = "paid"
	// StateRefunded means that the sender has the funds again. Paying the receiver takes a new ID.
	StateRefunded State = "refunded"
	// StateCancelled means that a cancellation has used the ID. Paying the receiver takes a new ID.
	StateCancelled State = "cancelled"
)

// IsFinal reports whether the state can no longer change.
func (s State) IsFinal() bool { return s == StatePaid || s == StateRefunded || s == StateCancelled }

// isUsed reports whether an executed transaction has used the withdrawal's ID.
func (s State) isUsed() bool { return s == StateSaved || s.IsFinal() }

// Entry is a withdrawal and its progress.
type Entry struct {
	Withdrawal
	State State `json:"state"`
	// TransactionID names the transaction that used the ID or, in StateSigned, the latest that this store has signed for it.
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	// ValidUntilHeight is, in StateSigned, the last height that can execute that transaction. It is 0 if an earlier release signed it.
	ValidUntilHeight uint64 `json:"valid_until_height,omitempty"`
	// IsClosed is set in StateRefunded and StateCancelled. Release 0.4.0 stored those states without it, and without proof that no other
	// spelling or release has paid the ID.
	IsClosed bool `json:"is_closed,omitempty"`
	// Failure is why the call stopped working on the entry. It is not stored, and is no outcome: the withdrawal may
	// have been paid, or may still be.
	Failure error `json:"-"`

	// key is the normalized ID, which is the identifier of the payment ID.
	key string
	progress
	// isChanged means that the store lacks the current state.
	isChanged bool
	// isDeclined is set in StateSaved if the transfer can no longer be credited.
	isDeclined bool
	// unconfirmedEnd is the entry of release 0.4.0 that reopenUnconfirmed has replaced, or nil.
	unconfirmedEnd *Entry
	// claims has the payment IDs that the latest lookup found still to be reserved. needsHome is its paytext.Verdict.NeedsHome.
	claims    []paytext.Slot
	needsHome bool
}

// reopenUnconfirmed makes a stored refund or cancellation without IsClosed subject to a lookup.
func (e *Entry) reopenUnconfirmed() {
	if (e.State == StateRefunded || e.State == StateCancelled) && !e.IsClosed {
		e.unconfirmedEnd, e.State = new(*e), StateSigned
	}
}

// progress is what a Payer remembers about an unpaid withdrawal between rounds.
type progress struct {
	// searched equals the withdrawal once it is proven that no earlier release has paid it or ever will.
	searched Withdrawal
	// admitted equals the withdrawal once it has passed every check, and for as long as the payment loop has it.
	admitted Withdrawal
	// isClosing means that the ID is cancelled or refunded, and that the loop only has to cancel its other payment IDs.
	isClosing bool
}

func (e *Entry) isAdmitted() bool { return e.admitted == e.Withdrawal }

// selectEntries returns the entries in one of states that have no Failure.
func selectEntries(entries []*Entry, states ...State) (selected []*Entry) {
	for _, entry := range entries {
		if entry.Failure == nil && slices.Contains(states, entry.State) {
			selected = append(selected, entry)
		}
	}
	return selected
}

func selectOpenEntries(entries []*Entry) []*Entry {
	return selectEntries(entries, StateUnsigned, StateSigned, StateSaved)
}

func selectUnpaidEntries(entries []*Entry) []*Entry {
	return slices.DeleteFunc(selectEntries(entries, StateUnsigned, StateSigned), func(entry *Entry) bool { return entry.isClosing })
}

// partitionAdmitted separates the entries that the payment loop has from the others.
func partitionAdmitted(entries []*Entry) (admitted, others []*Entry) {
	for _, entry := range entries {
		if entry.isAdmitted() {
			admitted = append(admitted, entry)
		} else {
			others = append(others, entry)
		}
	}
	return admitted, others
}

// CheckReuse returns ErrReusedID if the transaction of e has executed, and made another payment than withdrawal, which has
// the same ID. The state of e then says nothing about withdrawal, which can never be paid.
func (e *Entry) CheckReuse(withdrawal Withdrawal) error {
	if !e.State.isUsed() || e.State == StateCancelled || e.HasSamePayment(withdrawal) {
		return nil
	}
	return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", withdrawal.ID, "is %s as %s %s to %s with memo %s by transaction %s",
		e.State, e.Amount, e.Denom, e.Receiver, protocol.QuoteText(e.Memo), e.TransactionID), ErrReusedID)
}

// applyPayment takes the executed transaction that has the ID of e. If that paid something else, e gets a Failure and keeps its state.
func (e *Entry) applyPayment(payment Withdrawal, state State, transactionID protocol.Hash) {
	used := Entry{Withdrawal: payment, State: state, TransactionID: transactionID}
	if err := used.CheckReuse(e.Withdrawal); err != nil {
		e.Failure = err
		return
	}
	e.isChanged = e.isChanged || e.State != state || e.TransactionID != transactionID
	e.State, e.TransactionID, e.ValidUntilHeight = state, transactionID, 0
	e.IsClosed, e.isClosing = state == StateRefunded || state == StateCancelled, false
}

// applyStatus takes the status of a payment ID of e on ledger. Only a proven transaction changes e.
func (e *Entry) applyStatus(ledger *client.Ledger, status *client.Status) {
	switch {
	case status.Included.Height == 0:
		return
	case status.State == client.StateCancelled:
		e.applyPayment(Withdrawal{}, StateCancelled, status.ID)
		return
	case status.ChannelID != 0:
		e.Failure = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", e.ID,
			"was used by transaction %s on channel %d", status.ID, status.ChannelID), ErrReusedID)
		return
	}
	e.applyPayment(describePayment(ledger, status), State(migrate.ConvertState(status.State)), status.ID)
	e.isDeclined = status.Declined || status.Refundable
	if e.Failure == nil && e.State == StateSaved && errors.Is(status.Cause, client.ErrHistoryPruned) {
		e.Failure = status.Cause
	}
}

// describePayment returns what an included send or transfer of ledger pays.
func describePayment(ledger *client.Ledger, status *client.Status) Withdrawal {
	if status.Kind == protocol.OperationTransfer {
		ledger = ledger.Counterparty()
	}
	return Withdrawal{
		Receiver: protocol.FormatAddress(ledger.ID(), status.Packet.Receiver),
		Coin:     protocol.Coin{Denom: status.Packet.Denom, Amount: status.Packet.Amount},
		Memo:     status.Packet.Memo,
	}
}

// summarizeFailures returns the first Failure of entries with the number of others, or nil.
func summarizeFailures(entries []*Entry) (first error) {
	otherCount := 0
	for _, entry := range entries {
		if first == nil {
			first = entry.Failure
		} else if entry.Failure != nil {
			otherCount++
		}
	}
	if otherCount > 0 {
		return fmt.Errorf("%d withdrawals are refused, the first with %w", otherCount+1, first)
	}
	return first
}
