package explorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxScannedBatches bounds the unsettled batches whose packets one request reads.
const maxScannedBatches = 64

// uncreditedPacket is a packet that the destination has not credited.
type uncreditedPacket struct {
	protocol.Packet
	index int
	// isDeclined is set if the destination has taken its batch, so that it never will.
	isDeclined bool
}

// listUncreditedPackets returns those of the batch that isSelected accepts, in order.
func (l *ledger) listUncreditedPackets(
	sent *protocol.BatchSent, isSelected func(*protocol.Packet) bool,
) (packets []uncreditedPacket, err error) {
	delivery, err := l.counterparty.Index.FindDelivery(&sent.Batch)
	if err != nil {
		return nil, err
	}
	err = sent.Batch.ScanPackets(sent.Packets, func(index int, packet protocol.Packet, _ []byte) {
		if !packet.IsCloseMarker() && isSelected(&packet) && (delivery == nil || !delivery.Credited.IsSet(index)) {
			packets = append(packets, uncreditedPacket{Packet: packet, index: index, isDeclined: delivery != nil})
		}
	})
	return packets, err
}

// isChannelClosed reports whether a refund is proven to have closed the channel of transfer before it.
func (l *ledger) isChannelClosed(ctx context.Context, transfer *client.Status) bool {
	channel, err := queryUpstream(ctx, l, func(ctx context.Context) (protocol.ChannelState, error) {
		entry, err := l.Source.ProveState(ctx, protocol.BuildChannelKey(transfer.ChannelID), l.Source.GetTipHeight())
		if err != nil {
			return protocol.ChannelState{}, err
		}
		return protocol.DecodeChannelState(entry.Value)
	})
	return err == nil && channel.ClosedAt <= transfer.Sequence
}

// describeSavedTransfer says what a transfer without a credit or a refund waits for.
func (l *ledger) describeSavedTransfer(ctx context.Context, status *client.Status, batch *protocol.BatchHeader) (*transactionResponse, error) {
	destination := l.counterparty
	// The height is read before the delivery, so the transfer is known to have no credit at that height.
	status.DestinationHeight = destination.Follower.GetTip().Height
	delivery, err := destination.Index.FindDelivery(batch)
	if err != nil {
		return nil, err
	}
	if delivery != nil && delivery.Credited.IsSet(status.PacketIndex) {
		status.State = client.StateCredited
		return l.describeTransaction(ctx, status, batch)
	}
	waiting := waitingTransfer{source: l, status: status, deciding: status.Packet, isExact: true}
	status.Declined = delivery != nil
	if status.Ordered {
		if err := waiting.scanEarlierPackets(); err != nil {
			return nil, err
		}
		admission.EndRead(ctx)
		waiting.isClosed = l.isChannelClosed(ctx, status)
	}
	status.Refundable = waiting.isClosed || status.DestinationHeight >= waiting.deciding.TimeoutHeight
	response := l.newResponse(status)
	if destination.checkAdvancing() != nil || waiting.deciding.Sequence != status.Sequence {
		response.Packet.EstimatedTimeout = time.Time{}
	}
	response.Detail = fmt.Sprintf("finalized at %s height %d; %s", l.ID(), status.Included.Height, waiting.describeCause())
	return response, nil
}

// waitingTransfer is what decides the next step of a saved transfer.
type waitingTransfer struct {
	source *ledger
	status *client.Status
	// deciding is the uncredited packet whose timeout first makes the transfer refundable: its own, or an earlier
	// one of its ordered channel. isExact is false if some earlier packets could not be read.
	deciding protocol.Packet
	isExact  bool
	// isBlocked is set if an earlier packet of its ordered channel was declined, and isClosed if one was refunded.
	isBlocked bool
	isClosed  bool
}

// scanEarlierPackets sets deciding, isExact and isBlocked for a transfer of an ordered channel.
func (w *waitingTransfer) scanEarlierPackets() error {
	batches := slices.DeleteFunc(w.source.tracker.ListUnsettledBatches(), func(batch overview.Batch) bool {
		return batch.ID.StreamID != w.status.StreamID || batch.ID.BatchIndex > w.status.BatchIndex
	})
	w.isExact = len(batches) <= maxScannedBatches
	// The oldest batches are last, and usually expire first.
	for _, batch := range batches[max(0, len(batches)-maxScannedBatches):] {
		sent, err := w.source.Index.ReadSentBatch(batch.Height, batch.ID)
		if errors.Is(err, eventlog.ErrPruned) {
			w.isExact = false
			continue
		}
		if err != nil {
			return err
		}
		packets, err := w.source.listUncreditedPackets(sent, func(packet *protocol.Packet) bool {
			return packet.ChannelID == w.status.ChannelID && packet.Sequence < w.status.Sequence
		})
		if err != nil {
			return err
		}
		for _, packet := range packets {
			w.isBlocked = w.isBlocked || packet.isDeclined
			if packet.TimeoutHeight < w.deciding.TimeoutHeight {
				w.deciding = packet.Packet
			}
		}
	}
	return nil
}

func (w *waitingTransfer) describeCause() string {
	if w.status.Refundable {
		return w.describeExpiry() + ", and " + w.describeRefundWait()
	}
	destination := w.source.counterparty
	cause := "waiting for a relayer to deliver it"
	switch fault := cmp.Or(destination.checkAdvancing(), destination.checkLightClient()); {
	case w.isBlocked:
		cause = fmt.Sprintf("it can no longer be credited, because %s declined an earlier transfer of its ordered channel", destination.ID())
	case w.status.Declined:
		cause = destination.ID() + " declined it, because its denom is paused, not listed or over a flow limit there"
	case fault != nil:
		cause = "it cannot be delivered now, because " + fault.Message
	}
	return cause + "; " + w.describeRefundTime()
}

func (w *waitingTransfer) describeExpiry() string {
	switch {
	case w.status.DestinationHeight >= w.status.Packet.TimeoutHeight:
		return "it can no longer be credited"
	case w.isClosed:
		return "it can no longer be credited, because the refund of an earlier transfer closed its ordered channel"
	default:
		return fmt.Sprintf("it can no longer be credited, because sequence %d of its ordered channel has expired", w.deciding.Sequence)
	}
}

func (w *waitingTransfer) describeRefundWait() string {
	if fault := cmp.Or(w.source.checkAdvancing(), w.source.checkLightClient()); fault != nil {
		return "no refund is known, because " + fault.Message
	}
	return "waits for a relayer to prove the timeout"
}

func (w *waitingTransfer) describeRefundTime() string {
	destination := w.source.counterparty
	text := fmt.Sprintf("refundable from %s height %d", destination.ID(), w.deciding.TimeoutHeight)
	decisive := *w.status
	decisive.Packet = w.deciding
	estimate := statusreport.NewTransaction(w.source.Source.Ledger, &decisive).Packet.EstimatedTimeout
	if destination.checkAdvancing() != nil {
		text += fmt.Sprintf(", which is %d blocks after it resumes", w.deciding.TimeoutHeight-w.status.DestinationHeight)
	} else if !estimate.IsZero() {
		text += ", about " + estimate.Format(time.RFC3339)
	}
	if w.deciding.Sequence != w.status.Sequence {
		text += fmt.Sprintf(", if sequence %d of its ordered channel expires then", w.deciding.Sequence)
	}
	if !w.isExact {
		text += ", or sooner if an earlier transfer of its ordered channel expires"
	}
	if frozen := w.source.checkLightClient(); frozen != nil {
		text += "; however, " + frozen.Message
	}
	return text
}
