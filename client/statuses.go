package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// State is how far a transaction has come.
//
//	type State string
//
//	// HasReached reports whether s is target, comes after it, or is final.
//	func (s State) HasReached(target State) bool
//
//	// IsFinal reports whether the state can no longer change.
//	func (s State) IsFinal() bool
type State = txstatus.State

// Transaction states. All but StateUnknown and StatePending are verified.
const (
	// StateUnknown means that no validator showed the transaction. It may still be executed.
	// Its value is "unknown".
	StateUnknown State = txstatus.StateUnknown
	// StatePending means that a validator claims to hold the transaction in its pool.
	// Its value is "pending".
	StatePending State = txstatus.StatePending
	// StateNotIncluded means that the transaction expired and never was or will be executed.
	// Its value is "not_included".
	StateNotIncluded State = txstatus.StateNotIncluded
	// StateExecuted means that a transaction other than a transfer is in a finalized block.
	// Its value is "executed".
	StateExecuted State = txstatus.StateExecuted
	// StateSaved means that a transfer is in a finalized block, and will be credited or refunded.
	// Its value is "saved".
	StateSaved State = txstatus.StateSaved
	// StateUndetermined means that a transfer is in a finalized block, but that the data which would show its
	// outcome is unreachable or pruned. It may have been credited. Status.Cause says what is missing.
	// Its value is "undetermined".
	StateUndetermined State = txstatus.StateUndetermined
	// StateCredited means that the receiver has the funds.
	// Its value is "credited".
	StateCredited State = txstatus.StateCredited
	// StateAcknowledged means that the source ledger has recorded the credit.
	// Its value is "acknowledged".
	StateAcknowledged State = txstatus.StateAcknowledged
	// StateRefunded means that the sender has the funds again, and the receiver never will.
	// Its value is "refunded".
	StateRefunded State = txstatus.StateRefunded
	// StateCancelled means that a cancel has used the payment ID, so no payment with that ID was or will be executed.
	// Its value is "cancelled".
	StateCancelled State = txstatus.StateCancelled
	// StateConflict means that a different payment, Status.Winner, has used the transaction's payment ID.
	// Its value is "conflict".
	StateConflict State = txstatus.StateConflict
)

// Milestone is the block in which a transaction changed state. Height is 0 if there is none.
//
//	type Milestone struct {
//		Height uint64
//		// Time is when the validators voted for the block.
//		Time time.Time
//		// FeeReceiver is the relayer that was paid for a credit or a settlement.
//		FeeReceiver protocol.Address
//	}
type Milestone = txstatus.Milestone

// Status describes a transaction.
//
//	type Status struct {
//		ID    protocol.Hash
//		State State
//		// PaymentID is set if the query named it, or had the signed bytes of a transaction that has one.
//		PaymentID protocol.PaymentID
//		// UnusedHeight, if not 0, is a height up to which a quorum attests that no transaction has used PaymentID.
//		UnusedHeight uint64
//		// Winner is set in StateConflict.
//		Winner *Status
//
//		// HistoryIncomplete is set in StateUnknown, StatePending or StateUndetermined if the transaction or its
//		// outcome could be in a gap from before protocol version 4.
//		HistoryIncomplete bool
//		// Cause says why one of those states is all that is known, or is nil. It matches ErrUnavailable or
//		// ErrHistoryPruned.
//		Cause error
//
//		// LastFailure is one validator's unverified reason for not executing the transaction, or nil.
//		LastFailure error
//
//		// Kind and the fields below are set once the transaction is included.
//		Kind     protocol.OperationKind
//		Included Milestone
//		// Packet holds the payment of a transfer or a send. The Fee of a transfer is its delivery share. For a cancel
//		// that was found by its payment ID, it has the Sender and the fee's Denom.
//		Packet protocol.Packet
//		// Fee is the whole fee of a send or a transfer. A version 1 block does not record that of a transfer.
//		Fee protocol.Amount
//		// ChannelID is the channel of a transfer, an OpenChannel or a CloseChannel.
//		ChannelID uint64
//		// BatchID holds the packet of a transfer.
//		protocol.BatchID
//		PacketIndex int
//		Sequence    uint64
//		Ordered     bool
//
//		// Credited is a block of the destination. It is zero if that block is pruned or unreachable.
//		Credited Milestone
//		// Settled is the block of the source that acknowledged or refunded the transfer. It is zero if pruned.
//		Settled Milestone
//		// DestinationHeight is a height at which a transfer in StateSaved is proven not to be credited.
//		// It is 0 if only the inclusion was looked up, as by GetInclusion or on the way through a wait.
//		DestinationHeight uint64
//		// Declined is set in StateSaved if the destination took the transfer's batch without crediting it.
//		Declined bool
//		// Decline has the cause and the refund time if the destination did that before the transfer's timeout. It stays
//		// set in StateRefunded. It is nil if the destination's block is pruned or unreachable.
//		Decline *protocol.Decline
//		// DeclinedTimeoutHeight, if not 0, replaces the higher timeout of a version 1 transfer if Declined is set and
//		// the source runs version 3.
//		DeclinedTimeoutHeight uint64
//
//		// Refundable is set in StateSaved if the transfer now waits only for a relayer to prove its
//		// timeout, or that of an earlier packet of its ordered channel.
//		Refundable bool
//		// contains filtered or unexported fields
//	}
type Status = txstatus.Status

// Reference identifies a transaction in a query. An ID alone finds an executed transaction. StateNotIncluded
// also depends on the transaction's network, ledger and validity window, so it needs a reference from
// NewReference or ParseReference, which take those from bytes that hash to the ID.
//
//	type Reference struct {
//		ID protocol.Hash
//		// ValidUntilHeight is the transaction's own in a result of NewReference. Setting it proves nothing.
//		ValidUntilHeight uint64
//		// contains filtered or unexported fields
//	}
//
//	// LedgerID returns the ledger that the transaction was signed for, or "" if r has only an ID.
//	func (r Reference) LedgerID() string
//
//	// String returns the ID and, if they are known, a period and the signed bytes in base64url. Those reveal the
//	// transaction's contents but have no signature, so nobody can submit them.
//	func (r Reference) String() string
type Reference = txstatus.Reference

// NewReference returns the Reference of a signed transaction, whose signatures it verifies.
func NewReference(signed protocol.SignedTransaction) (Reference, error) {
	return txstatus.NewReference(signed)
}

// ParseReference parses a transaction ID or the result of Reference.String.
func ParseReference(text string) (Reference, error) {
	return txstatus.ParseReference(text)
}

// GetStatus returns the verified status of a transaction of this ledger. If another transaction has used its payment
// ID, and reference has more than an ID, the result is the status of that one, or StateConflict if it pays something else.
func (l *Ledger) GetStatus(ctx context.Context, reference Reference) (*Status, error) {
	return txquery.GetStatus(ctx, l.inner, reference)
}

// GetStatuses returns the status of each of references, in order. Included transactions that share
// a batch share its few requests. Each other transaction costs a request to most endpoints.
func (l *Ledger) GetStatuses(ctx context.Context, references []Reference) ([]*Status, error) {
	return txquery.GetStatuses(ctx, l.inner, references)
}

// RefreshTransfers updates the proven statuses of included transfers of this ledger in place. Those that share a batch share
// its few requests. After an error, each status is still valid.
func (l *Ledger) RefreshTransfers(ctx context.Context, transfers []*Status) error {
	return txquery.RefreshTransfers(ctx, l.inner, transfers)
}

// DecodeReference returns the transaction of reference, or nil if that has only an ID. It fails if the transaction
// was signed for another ledger or network.
func (l *Ledger) DecodeReference(reference Reference) (*protocol.Transaction, error) {
	return txquery.DecodeReference(l.inner, reference)
}

// GetInclusion is the first step of GetStatus. It reports only whether this ledger executed the
// transaction, so a transfer's state goes no further than StateSaved.
func (l *Ledger) GetInclusion(ctx context.Context, reference Reference) (*Status, error) {
	return txquery.GetInclusion(ctx, l.inner, reference)
}

// ListDeclinedPredecessors returns version 1 packets before transfer in its ordered channel that the destination has
// taken without crediting them. If there is one, transfer can never be credited, and is refundable once that packet
// is. An empty result proves nothing: a delivery's block may be pruned.
func (l *Ledger) ListDeclinedPredecessors(ctx context.Context, transfer *Status) ([]protocol.Packet, error) {
	return txquery.ListDeclinedPredecessors(ctx, l.inner, transfer)
}

// FindPayment returns the proven status of the payment that sender has made for identifier, as in PaymentRequest.ID, or of its
// cancel. It also finds the payment of payout or the custody service, which sign another spelling. If there is none, the status is
// in StateUnknown. A transaction that is already signed may still pay then, so only CancelPayment rules out a payment.
//
// The errors are those of FindPayments, and ErrPaymentConflict in the cases that PaymentRequest.ExactID describes.
func (l *Ledger) FindPayment(ctx context.Context, sender protocol.Address, identifier string) (*Status, error) {
	return payloop.FindPayment(ctx, l.inner, sender, identifier)
}

// FindPayments returns, for each of any number of ids, the proven status of the one transaction of sender that used
// it. If none has, the status is in StateUnknown, and its UnusedHeight is at least every height that the client has
// verified before the call. A transaction that is already signed may still use such an ID, so only CancelPayment rules
// out a payment.
//
// The result always has one entry per ID. With an error, the entries that could not be determined are nil. Only
// ErrUsedInGenesis is final.
func (l *Ledger) FindPayments(ctx context.Context, sender protocol.Address, ids []protocol.PaymentID) ([]*Status, error) {
	return txquery.FindPayments(ctx, l.inner, sender, ids)
}
