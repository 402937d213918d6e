package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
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
	// StateCredited means that the receiver has the funds.
	StateCredited State = "credited"
	// StateAcknowledged means that the source ledger has recorded the credit.
	StateAcknowledged State = "acknowledged"
	// StateRefunded means that the sender has the funds again, and the receiver never will.
	StateRefunded State = "refunded"
)

// IsFinal reports whether the state can no longer change.
func (s State) IsFinal() bool {
	return s == StateNotIncluded || s == StateExecuted || s == StateAcknowledged || s == StateRefunded
}

// HasReached reports whether s is target, comes after it, or is final.
func (s State) HasReached(target State) bool {
	return s == target || s.IsFinal() || (s == StateCredited && target == StateSaved)
}

// Milestone is the block in which a transaction changed state. Height is 0 if there is none.
type Milestone struct {
	Height uint64
	// Time is when the validators voted for the block.
	Time time.Time
	// FeeReceiver is the relayer that was paid for a credit or a settlement.
	FeeReceiver protocol.Address
}

func newMilestone(block *Block) Milestone {
	return Milestone{Height: block.Height(), Time: block.Header.CommitTime()}
}

// Status describes a transaction.
type Status struct {
	ID    protocol.Hash
	State State

	// HistoryIncomplete is set in StateUnknown or StatePending if the transaction could be in a block
	// that the validators have pruned.
	HistoryIncomplete bool
	// LastFailure is one validator's unverified reason for not executing the transaction, or nil.
	LastFailure error

	// Kind and the fields below are set once the transaction is included.
	Kind     protocol.OperationKind
	Included Milestone
	// Packet holds the payment of a transfer or a send. The Fee of a transfer is its delivery share.
	Packet protocol.Packet
	// BatchID holds the packet of a transfer. After OpenChannel, its ChannelID is the new channel.
	protocol.BatchID
	PacketIndex int
	Sequence    uint64
	Ordered     bool

	// Credited is a block of the destination. It is zero if that block is pruned or unreachable.
	Credited Milestone
	// Settled is the block of the source that acknowledged or refunded the transfer.
	Settled Milestone
	// DestinationHeight is a height at which a transfer in StateSaved is proven not to be credited.
	// It is 0 if the destination is unreachable, and the transfer may then already be credited.
	DestinationHeight uint64
	// Refundable is set in StateSaved if the transfer now waits only for a relayer to prove its
	// timeout, or that of an earlier packet of its ordered channel.
	Refundable bool
}

// GetStatus returns the verified status of a transaction of this ledger.
func (l *Ledger) GetStatus(ctx context.Context, reference Reference) (*Status, error) {
	status, err := l.GetInclusion(ctx, reference)
	if err != nil || status.State != StateSaved {
		return status, err
	}
	return l.refreshTransfer(ctx, *status)
}

// FindStatus returns the status of a transaction whose ledger is not known, and that ledger. The
// ledger is nil if the status is StateUnknown on both.
func (c *Client) FindStatus(ctx context.Context, id protocol.Hash) (*Status, *Ledger, error) {
	best := &Status{ID: id, State: StateUnknown}
	var bestLedger *Ledger
	var failures error
	for _, ledger := range c.ledgers {
		status, err := ledger.GetStatus(ctx, Reference{ID: id})
		switch {
		case err != nil:
			failures = errors.Join(failures, err)
		case status.Included.Height != 0:
			return status, ledger, nil
		case status.State == StatePending || status.LastFailure != nil:
			best, bestLedger = status, ledger
		default:
			best.HistoryIncomplete = best.HistoryIncomplete || status.HistoryIncomplete
		}
	}
	if failures != nil && bestLedger == nil {
		return nil, nil, failures
	}
	return best, bestLedger, nil
}

// refreshTransfer advances the status of a saved or credited transfer. It reads the destination
// first: a receipt is pruned only after settlement, so a credit that the first step misses for that
// reason is seen by the second.
func (l *Ledger) refreshTransfer(ctx context.Context, status Status) (*Status, error) {
	if status.Credited.Height == 0 {
		if err := l.counterparty.addCredit(ctx, &status); err != nil && !errors.Is(err, ErrUnavailable) {
			return nil, err
		}
	}
	err := l.addSettlement(ctx, &status)
	if err == nil && status.State == StateSaved && status.Ordered && !status.Refundable {
		status.Refundable, err = l.isChannelClosedAt(ctx, status.ChannelID, status.Sequence)
	}
	// A proven credit stands while the source is unreachable.
	if err != nil && (status.State != StateCredited || !errors.Is(err, ErrUnavailable)) {
		return nil, err
	}
	if status.State != StateSaved {
		status.DestinationHeight, status.Refundable = 0, false
	}
	return &status, nil
}

func (l *Ledger) addCredit(ctx context.Context, status *Status) error {
	query := &proofrelayv1.GetBatchEventsRequest{ChannelId: status.ChannelID, BatchIndex: status.BatchIndex, Incoming: true}
	block, received, err := searchBatchEvent(ctx, l, query, func(event *protocol.BatchReceived) bool {
		return event.Batch.BatchID == status.BatchID
	})
	if err != nil {
		return err
	}
	if block != nil && received.Credited.IsSet(status.PacketIndex) {
		status.State, status.Credited = StateCredited, newMilestone(block)
		status.Credited.FeeReceiver = received.FeeReceiver
		return nil
	}
	// The receipt outlives the event if history is pruned before the batch is settled.
	receipt, err := l.GetStateEntry(ctx, protocol.BuildReceiptKey(status.BatchID))
	if err != nil {
		return err
	}
	if protocol.Bitmap(receipt.Value).IsSet(status.PacketIndex) {
		status.State = StateCredited
	}
	status.DestinationHeight, status.Refundable = receipt.Height, receipt.Height >= status.Packet.TimeoutHeight
	return nil
}

func (l *Ledger) addSettlement(ctx context.Context, status *Status) error {
	query := &proofrelayv1.GetBatchEventsRequest{ChannelId: status.ChannelID, BatchIndex: status.BatchIndex, PacketIndex: new(uint32(status.PacketIndex))}
	block, settled, err := searchBatchEvent(ctx, l, query, func(event *protocol.BatchSettled) bool {
		return event.Batch.BatchID == status.BatchID && (event.Acknowledged.IsSet(status.PacketIndex) || event.Refunded.IsSet(status.PacketIndex))
	})
	if err != nil || block == nil {
		return err
	}
	status.State, status.Settled = StateAcknowledged, newMilestone(block)
	status.Settled.FeeReceiver = settled.FeeReceiver
	if settled.Refunded.IsSet(status.PacketIndex) {
		status.State = StateRefunded
	}
	return nil
}

func (l *Ledger) isChannelClosedAt(ctx context.Context, channelID, sequence uint64) (bool, error) {
	entry, err := l.GetStateEntry(ctx, protocol.BuildSendStateKey(channelID))
	if err != nil || entry.Value == nil {
		return false, err
	}
	sendState, err := protocol.DecodeSendState(entry.Value)
	return sequence >= sendState.ClosedAt, err
}

// searchBatchEvent returns the one event that query selects, with its block, or a nil block if a
// quorum knows none. An answer whose event does not satisfy matches counts as a failure.
func searchBatchEvent[E protocol.Event](ctx context.Context, l *Ledger, query *proofrelayv1.GetBatchEventsRequest, matches func(E) bool) (block *Block, event E, err error) {
	send := func(ctx context.Context, endpoint *Endpoint) (*Block, error) {
		answer, err := endpoint.Service.GetBatchEvents(ctx, connect.NewRequest(query))
		if err != nil || len(answer.Msg.GetBlocks()) == 0 {
			return nil, err
		}
		candidate, err := l.verifyBlock(ctx, endpoint, answer.Msg.GetBlocks()[0])
		if err != nil {
			return nil, err
		}
		if _, ok := findEvent(candidate, matches); !ok {
			return nil, fmt.Errorf("events of height %d are not about batch %d of channel %d", candidate.Height(), query.GetBatchIndex(), query.GetChannelId())
		}
		return candidate, nil
	}
	err = searchProof(ctx, l, send, func(candidate *Block) bool {
		block = candidate
		return block != nil
	})
	if block != nil {
		event, _ = findEvent(block, matches)
	}
	return block, event, err
}
