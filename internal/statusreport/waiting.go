package statusreport

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// Conditions is what a caller knows beyond the client.Status of a transfer. The zero value is valid.
type Conditions struct {
	RouteHealth
	// Channel is nil unless the caller has read the earlier packets of the transfer's ordered channel.
	Channel *ChannelScan
}

// ChannelScan summarizes the uncredited packets before a transfer in its ordered channel.
type ChannelScan struct {
	// Deciding is the packet whose timeout first makes the transfer refundable: its own, or an earlier one.
	// IsExact is false if some earlier packets could not be read.
	Deciding protocol.Packet
	IsExact  bool
	// IsBlocked is set if an earlier packet was declined, and IsClosed if one was refunded.
	IsBlocked bool
	IsClosed  bool
	// DeclinedTimeoutHeight, if not 0, bounds the timeout of an earlier version 1 packet that was declined.
	DeclinedTimeoutHeight uint64
}

// QueryConditions asks ledger and its counterparty why an unsettled transfer waits. It omits what they cannot tell.
func QueryConditions(ctx context.Context, ledger *chain.Ledger, status *txstatus.Status) Conditions {
	conditions := Conditions{RouteHealth: QueryRouteHealth(ctx, ledger, status)}
	if !isUndelivered(status) {
		return conditions
	}
	declined, _ := txquery.ListDeclinedPredecessors(ctx, ledger, status)
	if len(declined) == 0 {
		return conditions
	}
	scan := &ChannelScan{Deciding: status.Packet, IsBlocked: true}
	for _, packet := range declined {
		if packet.TimeoutHeight < scan.Deciding.TimeoutHeight {
			scan.Deciding = packet
		}
	}
	destination := ledger.Counterparty()
	if tip, err := destination.GetTip(ctx); err == nil {
		scan.DeclinedTimeoutHeight = destination.Schedule().GetMaxDeclinedTimeoutHeight(status.ChannelID, tip.Trailer.ActivationHeight)
	}
	conditions.Channel = scan
	return conditions
}

// waitingTransfer is what decides the next step of a saved transfer.
type waitingTransfer struct {
	Conditions
	destination *chain.Ledger
	status      *txstatus.Status
}

func (w waitingTransfer) describeWait() string {
	switch {
	case w.status.Refundable:
		return w.describeExpiry() + ", and " + w.describeRefundWait()
	case w.status.DestinationHeight == 0 && w.Destination == Health{} && !w.status.Declined:
		return "if not credited, it is " + w.describeRefundTime()
	default:
		return w.describeDeliveryWait() + "; " + w.describeRefundTime()
	}
}

func (w waitingTransfer) describeDeliveryWait() string {
	switch fault := w.Destination.describeFault(); {
	case w.Channel != nil && w.Channel.IsBlocked:
		return fmt.Sprintf("it can no longer be credited, because %s declined an earlier transfer of its ordered channel",
			w.destination.ID())
	case w.status.Decline != nil:
		return describeDecline(w.destination, w.status.Decline)
	case w.status.Declined:
		return w.destination.ID() + " took its batch without crediting it" // A receipt alone proves no cause.
	case fault != "":
		return "it cannot be delivered now, because " + fault
	case MayBeBlocked(w.status) && w.DestinationParameters != nil:
		return w.describeVersion1Wait()
	default:
		return relayerWait
	}
}

const relayerWait = "waiting for a relayer to deliver it"

// describeVersion1Wait is conditional where the other packets of the batch, or the remaining quota, decide.
func (w waitingTransfer) describeVersion1Wait() string {
	isRestricted := func(denom protocol.DenomParameters) bool { return denom.GetInboundPolicy() != protocol.InboundOpen }
	denom := w.DestinationParameters.FindDenom(w.destination.Counterparty().Route().ConvertDenom(w.status.Packet.Denom))
	maxTimeoutHeight := w.status.DestinationHeight + 1 + w.destination.Schedule().CountBlocks(protocol.MaxTimeout)
	switch {
	case denom != nil && denom.Paused && w.status.Packet.TimeoutHeight > maxTimeoutHeight:
		return fmt.Sprintf("it cannot be delivered until the governance of %s resumes %s", w.destination.ID(), denom.Name)
	case slices.ContainsFunc(w.DestinationParameters.Denoms, isRestricted):
		return fmt.Sprintf("its version 1 batch cannot be delivered while a pause or inflow limit of %s would decline one of its "+
			"transfers over 30 days before the timeout; otherwise it is %s", w.destination.ID(), relayerWait)
	default:
		return relayerWait
	}
}

func (w waitingTransfer) describeExpiry() string {
	switch {
	case w.status.Decline != nil:
		return describeDecline(w.destination, w.status.Decline) + "; it is now refundable"
	case w.Channel == nil || w.status.DestinationHeight >= w.status.Packet.TimeoutHeight:
		return "it can no longer be credited"
	case w.Channel.IsClosed:
		return "it can no longer be credited, because the refund of an earlier transfer closed its ordered channel"
	default:
		return fmt.Sprintf("it can no longer be credited, because sequence %d of its ordered channel has expired",
			w.Channel.Deciding.Sequence)
	}
}

func (w waitingTransfer) describeRefundWait() string {
	if fault := w.Source.describeFault(); fault != "" {
		return "no refund is known, because " + fault
	}
	return "waits for a relayer to prove the timeout"
}

func (w waitingTransfer) isDecidedByEarlierPacket() bool {
	return w.Channel != nil && w.Channel.Deciding.Sequence != w.status.Sequence
}

// getDecidingStatus returns the status with the packet whose timeout first makes the transfer refundable.
func (w waitingTransfer) getDecidingStatus() *txstatus.Status {
	deciding := *w.status
	if w.Channel != nil {
		deciding.Packet = w.Channel.Deciding
	}
	if w.Channel != nil && w.Channel.DeclinedTimeoutHeight != 0 {
		deciding.Declined = true
		deciding.DeclinedTimeoutHeight = w.Channel.DeclinedTimeoutHeight
	}
	return &deciding
}

// estimateRefundTime is the only source of a report's refund times. It returns the zero time if none can be predicted.
func (w waitingTransfer) estimateRefundTime() time.Time {
	if w.Destination.Stall != "" || w.status.State != txstatus.StateSaved {
		return time.Time{}
	}
	return estimateTimeout(w.destination, w.getDecidingStatus())
}

// reportDecline replaces the decline's refund time, which considers neither a stall nor an earlier packet of the channel.
func (w waitingTransfer) reportDecline() *protocol.Decline {
	if w.status.Decline == nil {
		return nil
	}
	decline := *w.status.Decline
	decline.RefundTime = w.estimateRefundTime()
	return &decline
}

func (w waitingTransfer) describeRefundTime() string {
	deciding := w.getDecidingStatus()
	timeoutHeight := getTimeoutHeight(deciding)
	text := fmt.Sprintf("refundable from %s height %d", w.destination.ID(), timeoutHeight)
	if w.Destination.Stall != "" {
		text += fmt.Sprintf(", which is %d blocks after it resumes", timeoutHeight-min(timeoutHeight, w.status.DestinationHeight))
	} else if estimate := w.estimateRefundTime(); !estimate.IsZero() {
		text += ", about " + estimate.Format(time.RFC3339)
	}
	if timeoutHeight < deciding.Packet.TimeoutHeight {
		text += fmt.Sprintf(", if %s runs protocol version 3", w.destination.Counterparty().ID())
	} else if w.isDecidedByEarlierPacket() {
		text += fmt.Sprintf(", if sequence %d of its ordered channel expires then", deciding.Packet.Sequence)
	}
	if w.Channel != nil && !w.Channel.IsExact {
		text += ", or sooner if an earlier transfer of its ordered channel expires"
	}
	if w.Source.Freeze != "" {
		text += "; however, " + w.Source.Freeze
	}
	return text
}

// estimateOwnTimeout returns the zero time if the transfer's own timeout height does not predict its refund.
func (w waitingTransfer) estimateOwnTimeout() time.Time {
	if w.isDecidedByEarlierPacket() {
		return time.Time{}
	}
	return w.estimateRefundTime()
}
