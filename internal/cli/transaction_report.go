package cli

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// transactionReport is the output of every command that submits or looks up a transaction.
type transactionReport struct {
	ID               protocol.Hash    `json:"id"`
	Ledger           string           `json:"ledger,omitempty"`
	State            client.State     `json:"state"`
	Detail           string           `json:"detail"`
	ValidUntilHeight uint64           `json:"valid_until_height,omitempty"`
	Kind             string           `json:"kind,omitempty"`
	ChannelID        *uint64          `json:"channel_id,omitempty"`
	Payment          *paymentReport   `json:"payment,omitempty"`
	Packet           *packetReport    `json:"packet,omitempty"`
	Included         *milestoneReport `json:"included,omitempty"`
	Credited         *milestoneReport `json:"credited,omitempty"`
	Settled          *milestoneReport `json:"settled,omitempty"`
}

type paymentReport struct {
	Sender   string `json:"sender"`
	Receiver string `json:"receiver"`
	protocol.Coin
	Memo string `json:"memo"`
}

type packetReport struct {
	Sequence      uint64 `json:"sequence"`
	BatchIndex    uint64 `json:"batch_index"`
	TimeoutHeight uint64 `json:"timeout_height"`
	Refundable    bool   `json:"refundable"`
	// EstimatedTimeout is when the destination reaches TimeoutHeight if it does not stall.
	EstimatedTimeout time.Time `json:"estimated_timeout,omitzero"`
}

type milestoneReport struct {
	Ledger string    `json:"ledger"`
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
}

// newTransactionReport accepts a nil ledger for a transaction that neither ledger knows.
func newTransactionReport(ledger *client.Ledger, status *client.Status) *transactionReport {
	result := &transactionReport{ID: status.ID, State: status.State, Detail: describeStatus(ledger, status)}
	if ledger != nil {
		result.Ledger = ledger.ID()
	}
	if status.Included.Height == 0 {
		return result
	}
	result.Kind = status.Kind.String()
	result.Included = newMilestoneReport(ledger, status.Included)
	result.Credited = newMilestoneReport(ledger.Counterparty(), status.Credited)
	result.Settled = newMilestoneReport(ledger, status.Settled)
	switch status.Kind {
	case protocol.OperationTransfer:
		result.ChannelID = &status.ChannelID
		result.Payment = newPaymentReport(ledger, ledger.Counterparty(), &status.Packet)
		result.Packet = &packetReport{
			Sequence: status.Sequence, BatchIndex: status.BatchIndex, TimeoutHeight: status.Packet.TimeoutHeight,
			Refundable: status.Refundable, EstimatedTimeout: estimateTimeout(ledger.Counterparty(), status),
		}
	case protocol.OperationSend:
		result.Payment = newPaymentReport(ledger, ledger, &status.Packet)
	case protocol.OperationOpenChannel:
		result.ChannelID = &status.ChannelID
	}
	return result
}

func newPaymentReport(source, destination *client.Ledger, packet *protocol.Packet) *paymentReport {
	return &paymentReport{
		Sender:   protocol.FormatAddress(source.ID(), packet.Sender),
		Receiver: protocol.FormatAddress(destination.ID(), packet.Receiver),
		Coin:     protocol.Coin{Denom: packet.Denom, Amount: packet.Amount},
		Memo:     packet.Memo,
	}
}

func newMilestoneReport(ledger *client.Ledger, milestone client.Milestone) *milestoneReport {
	if milestone.Height == 0 {
		return nil
	}
	return &milestoneReport{Ledger: ledger.ID(), Height: milestone.Height, Time: milestone.Time.UTC()}
}

func (r *transactionReport) writeText(output io.Writer) {
	fmt.Fprintf(output, "id\t%s\nstate\t%s: %s\n", r.ID, r.State, escapeUnprintable(r.Detail))
	if r.Included == nil && r.ValidUntilHeight != 0 {
		fmt.Fprintf(output, "valid until\t%s height %d\n", r.Ledger, r.ValidUntilHeight)
	}
	if payment := r.Payment; payment != nil {
		fmt.Fprintf(output, "sender\t%s\nreceiver\t%s\namount\t%s %s\n", payment.Sender, payment.Receiver, payment.Amount, payment.Denom)
		if payment.Memo != "" {
			fmt.Fprintf(output, "memo\t%q\n", payment.Memo)
		}
	}
	if r.ChannelID != nil {
		fmt.Fprintf(output, "channel\t%d\n", *r.ChannelID)
	}
	if r.Packet != nil {
		fmt.Fprintf(output, "sequence\t%d, in batch %d\n", r.Packet.Sequence, r.Packet.BatchIndex)
	}
	r.Included.writeRow(output, "included")
	r.Credited.writeRow(output, "credited")
	r.Settled.writeRow(output, "settled")
}

func (m *milestoneReport) writeRow(output io.Writer, label string) {
	if m != nil {
		fmt.Fprintf(output, "%s\t%s  %s height %d\n", label, m.Time.Format(time.RFC3339), m.Ledger, m.Height)
	}
}

// estimateTimeout returns the zero time if the timeout is irrelevant, passed, unknown or too distant
// for a time.Duration.
func estimateTimeout(destination *client.Ledger, status *client.Status) time.Time {
	if status.DestinationHeight == 0 || status.Refundable {
		return time.Time{}
	}
	schedule, blockCount := destination.Schedule(), status.Packet.TimeoutHeight-status.DestinationHeight
	if blockCount > uint64(math.MaxInt64/schedule.BlockInterval) {
		return time.Time{}
	}
	currentSlotTime := schedule.GetSlotTime(schedule.GetSlot(time.Now()))
	return currentSlotTime.Add(time.Duration(blockCount) * schedule.BlockInterval).UTC()
}
