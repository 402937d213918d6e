package explorer

import (
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statusreport"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxScannedBatches bounds the unsettled batches whose packets one request reads.
const maxScannedBatches = 64

// isChannelClosed reports whether a refund is proven to have closed the channel of transfer before it.
func (l *ledger) isChannelClosed(ctx context.Context, transfer *txstatus.Status) bool {
	value, err := l.readState(ctx, protocol.BuildChannelKey(transfer.ChannelID), 0)
	if err != nil {
		return false
	}
	channel, err := protocol.DecodeChannelState(value)
	return err == nil && channel.ClosedAt <= transfer.Sequence
}

// readState returns the proven value of key at the known tip, and at least at minHeight. It is nil if key is absent.
func (l *ledger) readState(ctx context.Context, key []byte, minHeight uint64) ([]byte, error) {
	return queryUpstream(ctx, l, func(ctx context.Context) ([]byte, error) {
		entry, err := l.Source.ProveState(ctx, key, max(minHeight, l.Source.GetTipHeight()))
		if err != nil {
			return nil, err
		}
		return entry.Value, nil
	})
}

// inspectSavedTransfer adds to status what the transfer waits for. It returns nil unless the channel is ordered.
func (l *ledger) inspectSavedTransfer(
	ctx context.Context, status *txstatus.Status, batch *protocol.BatchHeader,
) (*statusreport.ChannelScan, error) {
	destination := l.counterparty
	// The height is read before the delivery, so the transfer is known to have no credit at that height.
	status.DestinationHeight = destination.Follower.GetTip().Height
	delivery, err := destination.Index.FindDelivery(batch)
	if err != nil {
		return nil, err
	}
	if delivery != nil && delivery.Credited.IsSet(status.PacketIndex) {
		status.State = txstatus.StateCredited
		return nil, nil
	}
	status.Declined = status.Declined || delivery != nil
	var declinedTimeoutHeight uint64
	if header := destination.Follower.GetTip().Header; header != nil {
		declinedTimeoutHeight = destination.Source.Schedule().GetMaxDeclinedTimeoutHeight(status.StreamID, header.Trailer.ActivationHeight)
	}
	if status.Declined && declinedTimeoutHeight < status.Packet.TimeoutHeight {
		status.DeclinedTimeoutHeight = declinedTimeoutHeight
	}
	status.Refundable = status.DestinationHeight >= status.Packet.TimeoutHeight
	var scan *statusreport.ChannelScan
	if status.Ordered {
		scan = &statusreport.ChannelScan{Deciding: status.Packet}
		if err := l.scanEarlierPackets(status, scan); err != nil {
			return nil, err
		}
		if scan.IsBlocked {
			scan.DeclinedTimeoutHeight = declinedTimeoutHeight
		}
		admission.EndRead(ctx)
		scan.IsClosed = l.isChannelClosed(ctx, status)
		status.Refundable = scan.IsClosed || status.DestinationHeight >= scan.Deciding.TimeoutHeight
	}
	return scan, nil
}

// scanEarlierPackets sets Deciding, IsExact and IsBlocked for a transfer of an ordered channel.
func (l *ledger) scanEarlierPackets(status *txstatus.Status, scan *statusreport.ChannelScan) error {
	batches := slices.DeleteFunc(l.tracker.ListUnsettledBatches(), func(batch overview.Batch) bool {
		return batch.ID.StreamID != status.StreamID || batch.ID.BatchIndex > status.BatchIndex
	})
	scan.IsExact = len(batches) <= maxScannedBatches
	// The oldest batches are last, and usually expire first.
	for _, batch := range batches[max(0, len(batches)-maxScannedBatches):] {
		sent, err := l.Index.ReadSentBatch(batch.Height, batch.ID)
		if errors.Is(err, eventlog.ErrPruned) {
			scan.IsExact = false
			continue
		}
		if err != nil {
			return err
		}
		packets, err := l.Index.ListUncreditedPackets(sent)
		if err != nil {
			return err
		}
		for _, packet := range packets {
			if packet.ChannelID != status.ChannelID || packet.Sequence >= status.Sequence {
				continue
			}
			scan.IsBlocked = scan.IsBlocked || packet.IsDeclined
			if packet.TimeoutHeight < scan.Deciding.TimeoutHeight {
				scan.Deciding = packet.Packet
			}
		}
	}
	return nil
}
