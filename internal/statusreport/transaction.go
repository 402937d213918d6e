// Package statusreport presents a client.Status as JSON and as a sentence, so that the command line
// and the explorer say the same. Its strings are not escaped.
package statusreport

import (
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// Transaction describes a transaction of any kind.
type Transaction struct {
	ID               protocol.Hash      `json:"id,omitzero"`
	Ledger           string             `json:"ledger,omitempty"`
	State            txstatus.State     `json:"state"`
	Detail           string             `json:"detail"`
	PaymentID        protocol.PaymentID `json:"payment_id,omitzero"`
	ValidUntilHeight uint64             `json:"valid_until_height,omitempty"`
	Kind             string             `json:"kind,omitempty"`
	ChannelID        *uint64            `json:"channel_id,omitempty"`
	Payment          *Payment           `json:"payment,omitempty"`
	Packet           *Packet            `json:"packet,omitempty"`
	Included         *Milestone         `json:"included,omitempty"`
	Declined         *protocol.Decline  `json:"declined,omitempty"`
	Credited         *Milestone         `json:"credited,omitempty"`
	Settled          *Milestone         `json:"settled,omitempty"`
	Cancel           *Cancel            `json:"cancel,omitempty"`
	// Winner is the different payment that used PaymentID, in client.StateConflict.
	Winner *Transaction `json:"winner,omitempty"`
}

// Cancel describes the cancel of a payment ID.
type Cancel struct {
	Sender string        `json:"sender"`
	Fee    protocol.Coin `json:"fee"`
}

// Payment describes a transfer or a send.
type Payment struct {
	Sender   string `json:"sender"`
	Receiver string `json:"receiver"`
	protocol.Coin
	// Fee is absent for a transfer of protocol version 1, whose block does not record it.
	Fee  protocol.Amount `json:"fee,omitzero"`
	Memo string          `json:"memo"`
}

// Packet describes the packet of a transfer.
type Packet struct {
	Sequence      uint64 `json:"sequence"`
	StreamID      uint64 `json:"stream_id"`
	BatchIndex    uint64 `json:"batch_index"`
	TimeoutHeight uint64 `json:"timeout_height"`
	Refundable    bool   `json:"refundable"`
	// EstimatedTimeout is when the destination reaches TimeoutHeight if it does not stall.
	EstimatedTimeout time.Time `json:"estimated_timeout,omitzero"`
}

// Milestone is the block in which a transaction changed state.
type Milestone struct {
	Ledger string    `json:"ledger"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
}

// NewTransaction accepts a nil ledger for a transaction that neither ledger knows.
func NewTransaction(ledger *chain.Ledger, status *txstatus.Status, conditions Conditions) *Transaction {
	result := &Transaction{ID: status.ID, State: status.State, PaymentID: status.PaymentID, Detail: DescribeStatus(ledger, status, conditions)}
	if ledger != nil {
		result.Ledger = ledger.ID()
	}
	if status.Winner != nil {
		result.Winner = NewTransaction(ledger, status.Winner, Conditions{})
	}
	if status.Included.Height == 0 {
		return result
	}
	result.Kind = status.Kind.String()
	result.Included = newMilestone(ledger, status.Included)
	result.Credited = newMilestone(ledger.Counterparty(), status.Credited)
	result.Settled = newMilestone(ledger, status.Settled)
	switch status.Kind {
	case protocol.OperationTransfer:
		result.ChannelID = &status.ChannelID
		result.Payment = newPayment(ledger, ledger.Counterparty(), status)
		waiting := waitingTransfer{Conditions: conditions, destination: ledger.Counterparty(), status: status}
		result.Declined = waiting.reportDecline()
		result.Packet = &Packet{
			Sequence:         status.Sequence,
			StreamID:         status.StreamID,
			BatchIndex:       status.BatchIndex,
			TimeoutHeight:    status.Packet.TimeoutHeight,
			Refundable:       status.Refundable,
			EstimatedTimeout: waiting.estimateOwnTimeout(),
		}
	case protocol.OperationSend:
		result.Payment = newPayment(ledger, ledger, status)
	case protocol.OperationCancelPayment:
		if packet := &status.Packet; packet.Denom != "" {
			result.Cancel = &Cancel{Sender: protocol.FormatAddress(ledger.ID(), packet.Sender), Fee: protocol.Coin{Denom: packet.Denom, Amount: status.Fee}}
		}
	case protocol.OperationOpenChannel, protocol.OperationCloseChannel:
		result.ChannelID = &status.ChannelID
	}
	return result
}

func newPayment(source, destination *chain.Ledger, status *txstatus.Status) *Payment {
	packet := &status.Packet
	return &Payment{
		Sender:   protocol.FormatAddress(source.ID(), packet.Sender),
		Receiver: protocol.FormatAddress(destination.ID(), packet.Receiver),
		Coin:     protocol.Coin{Denom: packet.Denom, Amount: packet.Amount},
		Fee:      status.Fee,
		Memo:     packet.Memo,
	}
}

func newMilestone(ledger *chain.Ledger, milestone txstatus.Milestone) *Milestone {
	if milestone.Height == 0 {
		return nil
	}
	return &Milestone{Ledger: ledger.ID(), Height: milestone.Height, Time: milestone.Time.UTC()}
}

func getTimeoutHeight(status *txstatus.Status) uint64 {
	if status.Declined && status.DeclinedTimeoutHeight != 0 {
		return min(status.DeclinedTimeoutHeight, status.Packet.TimeoutHeight)
	}
	return status.Packet.TimeoutHeight
}

// estimateTimeout returns the zero time if the timeout is irrelevant, passed, unknown or too distant
// for a time.Duration.
func estimateTimeout(destination *chain.Ledger, status *txstatus.Status) time.Time {
	if status.DestinationHeight == 0 && status.Declined && status.Decline != nil {
		return status.Decline.RefundTime
	}
	if status.DestinationHeight == 0 || status.Refundable || status.DestinationHeight >= getTimeoutHeight(status) {
		return time.Time{}
	}
	schedule := destination.Schedule()
	blockCount := getTimeoutHeight(status) - status.DestinationHeight
	if blockCount > uint64(math.MaxInt64/schedule.BlockInterval) {
		return time.Time{}
	}
	currentSlotTime := schedule.GetSlotTime(schedule.GetSlot(time.Now()))
	return currentSlotTime.Add(time.Duration(blockCount) * schedule.BlockInterval).UTC()
}
