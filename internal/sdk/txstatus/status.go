package txstatus

import (
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// State is how far a transaction has come.
type State string

// Transaction states. All but StateUnknown and StatePending are verified.
const (
	// StateUnknown means that no validator showed the transaction. It may still be executed.
	StateUnknown State = "unknown"
	// StatePending means that a validator claims to hold the transaction in its pool.
	StatePending State = "pending"
	// StateNotIncluded means that the transaction expired and never was or will be executed.
	StateNotIncluded State = "not_included"
	// StateExecuted means that a transaction other than a transfer is in a finalized block.
	StateExecuted State = "executed"
	// StateSaved means that a transfer is in a finalized block, and will be credited or refunded.
	StateSaved State = "saved"
	// StateUndetermined means that a transfer is in a finalized block, but that the data which would show its
	// outcome is unreachable or pruned. It may have been credited. Status.Cause says what is missing.
	StateUndetermined State = "undetermined"
	// StateCredited means that the receiver has the funds.
	StateCredited State = "credited"
	// StateAcknowledged means that the source ledger has recorded the credit.
	StateAcknowledged State = "acknowledged"
	// StateRefunded means that the sender has the funds again, and the receiver never will.
	StateRefunded State = "refunded"
	// StateCancelled means that a cancel has used the payment ID, so no payment with that ID was or will be executed.
	StateCancelled State = "cancelled"
	// StateConflict means that a different payment, Status.Winner, has used the transaction's payment ID.
	StateConflict State = "conflict"
)

// IsFinal reports whether the state can no longer change.
func (s State) IsFinal() bool {
	return s == StateNotIncluded || s == StateExecuted || s == StateAcknowledged || s == StateRefunded ||
		s == StateCancelled || s == StateConflict
}

// HasReached reports whether s is target, comes after it, or is final.
func (s State) HasReached(target State) bool {
	return s == target || s.IsFinal() || (target == StateSaved && (s == StateCredited || s == StateUndetermined))
}

// Milestone is the block in which a transaction changed state. Height is 0 if there is none.
type Milestone struct {
	Height uint64
	// Time is when the validators voted for the block.
	Time time.Time
	// FeeReceiver is the relayer that was paid for a credit or a settlement.
	FeeReceiver protocol.Address
}

// NewMilestone returns the Milestone of the block of header, without a FeeReceiver.
func NewMilestone(header *lightclient.Header) Milestone {
	return Milestone{Height: header.Height(), Time: header.CommitTime()}
}

// Status describes a transaction.
type Status struct {
	ID    protocol.Hash
	State State
	// PaymentID is set if the query named it, or had the signed bytes of a transaction that has one.
	PaymentID protocol.PaymentID
	// UnusedHeight, if not 0, is a height up to which a quorum attests that no transaction has used PaymentID.
	UnusedHeight uint64
	// Winner is set in StateConflict.
	Winner *Status

	// HistoryIncomplete is set in StateUnknown, StatePending or StateUndetermined if the transaction or its
	// outcome could be in a gap from before protocol version 4.
	HistoryIncomplete bool
	// Cause says why one of those states is all that is known, or is nil. It matches ErrUnavailable or
	// ErrHistoryPruned.
	Cause error
	// isBatchUnsettled is set with HistoryIncomplete if the source still has the commitment of the transfer's batch.
	// The settlement may then be in a future block.
	isBatchUnsettled bool
	// isSavedAtSource is set in StateUndetermined if the source shows no settlement, and only the destination has failed.
	isSavedAtSource bool
	// LastFailure is one validator's unverified reason for not executing the transaction, or nil.
	LastFailure error

	// Kind and the fields below are set once the transaction is included.
	Kind     protocol.OperationKind
	Included Milestone
	// Packet holds the payment of a transfer or a send. The Fee of a transfer is its delivery share. For a cancel
	// that was found by its payment ID, it has the Sender and the fee's Denom.
	Packet protocol.Packet
	// Fee is the whole fee of a send or a transfer. A version 1 block does not record that of a transfer.
	Fee protocol.Amount
	// ChannelID is the channel of a transfer, an OpenChannel or a CloseChannel.
	ChannelID uint64
	// BatchID holds the packet of a transfer.
	protocol.BatchID
	PacketIndex int
	Sequence    uint64
	Ordered     bool
	// batch tells the batch from another one with the same ID, which a fork can leave behind.
	batch protocol.BatchHeader

	// Credited is a block of the destination. It is zero if that block is pruned or unreachable.
	Credited Milestone
	// Settled is the block of the source that acknowledged or refunded the transfer. It is zero if pruned.
	Settled Milestone
	// DestinationHeight is a height at which a transfer in StateSaved is proven not to be credited.
	// It is 0 if only the inclusion was looked up, as by GetInclusion or on the way through a wait.
	DestinationHeight uint64
	// Declined is set in StateSaved if the destination took the transfer's batch without crediting it.
	Declined bool
	// Decline has the cause and the refund time if the destination did that before the transfer's timeout. It stays
	// set in StateRefunded. It is nil if the destination's block is pruned or unreachable.
	Decline *protocol.Decline
	// DeclinedTimeoutHeight, if not 0, replaces the higher timeout of a version 1 transfer if Declined is set and
	// the source runs version 3.
	DeclinedTimeoutHeight uint64
	// declineHeader is that of the block of Decline.
	declineHeader *lightclient.Header
	// Refundable is set in StateSaved if the transfer now waits only for a relayer to prove its
	// timeout, or that of an earlier packet of its ordered channel.
	Refundable bool
}

// NewIncludedStatus returns the status of entry, which the block included lists. SetPacket must complete that of a transfer.
func NewIncludedStatus(entry protocol.IncludedTransaction, included Milestone) *Status {
	state := StateExecuted
	if entry.Kind == protocol.OperationCancelPayment {
		state = StateCancelled
	}
	return &Status{
		ID:          entry.ID,
		State:       state,
		Kind:        entry.Kind,
		Included:    included,
		Fee:         entry.Fee,
		ChannelID:   entry.ChannelID,
		BatchID:     entry.BatchID,
		PacketIndex: entry.PacketIndex,
	}
}

// SetPacket completes the status of an included transfer.
func SetPacket(s *Status, batch protocol.BatchHeader, packet protocol.Packet) {
	s.State = StateSaved
	s.batch = batch
	s.Ordered = batch.Ordered
	s.Packet = packet
	s.ChannelID = packet.ChannelID
	s.Sequence = packet.Sequence
}

// SetRecord completes the status of a transaction that used a payment ID.
func SetRecord(s *Status, record *protocol.RecordedPayment) {
	s.PaymentID = record.PaymentID
	if record.Kind == protocol.OperationCancelPayment {
		s.Packet.Sender = record.Sender
		s.Packet.Denom = record.Cancel.FeeDenom
		s.Fee = record.Cancel.Fee
	}
}

// SetState also clears the fields that describe only the previous state.
func SetState(s *Status, state State) {
	s.State = state
	s.HistoryIncomplete = false
	s.Cause = nil
	s.isBatchUnsettled = false
	s.isSavedAtSource = false
	s.DestinationHeight = 0
	s.Declined = false
	s.Refundable = false
}

// SetUndetermined puts s in StateUndetermined because of cause.
func SetUndetermined(s *Status, cause error) {
	SetState(s, StateUndetermined)
	SetCause(s, cause)
}

// SetCause sets s.Cause, and derives s.HistoryIncomplete from it.
func SetCause(s *Status, cause error) {
	s.Cause = cause
	s.HistoryIncomplete = errors.Is(cause, sdkerr.ErrHistoryPruned)
}

// RecordDestinationFailure makes a transfer undetermined because the query of its destination has failed with cause.
func RecordDestinationFailure(s *Status, cause error) {
	isSavedAtSource := IsSaved(s)
	SetUndetermined(s, cause)
	s.isSavedAtSource = isSavedAtSource
}

// RecordScanFailure makes a transfer undetermined because the scan for a refund from its unsettled batch has failed with cause.
func RecordScanFailure(s *Status, cause error) {
	SetUndetermined(s, cause)
	s.isBatchUnsettled = true
}

// GetBatchHeader returns the header of the batch of an included transfer.
func GetBatchHeader(s *Status) protocol.BatchHeader { return s.batch }

// GetDeclineHeader returns the header of the block that declined a transfer, or nil.
func GetDeclineHeader(s *Status) *lightclient.Header { return s.declineHeader }

// LimitToState makes s the result of a wait for until. A wait for StateSaved asks only the source, so an outage of the destination
// must not change its result when the transfer is found by its payment ID.
func LimitToState(s *Status, until State) {
	if until == StateSaved && s.isSavedAtSource {
		SetState(s, StateSaved)
	}
}

// IsOutcomeLost reports whether no later query can determine the outcome of a transfer.
func IsOutcomeLost(s *Status) bool {
	return s.State == StateUndetermined && s.HistoryIncomplete && !s.isBatchUnsettled
}
