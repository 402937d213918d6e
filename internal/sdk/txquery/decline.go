package txquery

import (
	"cmp"
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// setDecline describes the decline of status by this ledger.
func setDecline(l *chain.Ledger, status *txstatus.Status, proven *lightclient.ProvenDecline) {
	status.Declined = txstatus.IsSaved(status)
	setDeclinedTimeout(l, status, proven.Header)
	timeoutHeight := max(cmp.Or(status.DeclinedTimeoutHeight, status.Packet.TimeoutHeight), proven.Header.Height())
	status.Decline = proven.Describe(timeoutHeight, l.Schedule().BlockInterval)
}

// setDeclinedTimeout derives status.DeclinedTimeoutHeight from a header of this ledger, which is the destination.
func setDeclinedTimeout(l *chain.Ledger, status *txstatus.Status, header *lightclient.Header) {
	height := l.Schedule().GetMaxDeclinedTimeoutHeight(status.StreamID, header.Trailer.ActivationHeight)
	if height < status.Packet.TimeoutHeight {
		status.DeclinedTimeoutHeight = height
	}
}

// addDeclinedTimeouts sets Refundable for the transfers that have reached their DeclinedTimeoutHeight. This ledger is
// the source of batch.
func addDeclinedTimeouts(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) error {
	isDue := func(status *txstatus.Status) bool {
		return status.Declined && status.DeclinedTimeoutHeight != 0 && status.DestinationHeight >= status.DeclinedTimeoutHeight
	}
	if !slices.ContainsFunc(batch, isDue) {
		return nil
	}
	version, err := l.GetProtocolVersion(ctx)
	for _, status := range batch {
		status.Refundable = status.Refundable || (isDue(status) && version >= protocol.Version3)
	}
	return err
}

// addDeclines describes the transfers of batch that this ledger declined. Before version 3 it has no history.
func addDeclines(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) error {
	if !protocol.IsSharedStream(batch[0].StreamID) {
		tip, err := l.GetTip(ctx) // The block of a decline may be pruned.
		if err != nil {
			return err
		}
		for _, status := range batch {
			setDeclinedTimeout(l, status, tip)
		}
	}
	needsDecline := func(status *txstatus.Status) bool {
		return txstatus.GetDeclineHeader(status) != nil && status.Decline == nil
	}
	if !slices.ContainsFunc(batch, needsDecline) {
		return nil
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildInboundHistoryKey())
	if err != nil {
		return err
	}
	history, historyErr := protocol.DecodeInboundHistory(entry.Value)
	for _, status := range batch {
		if !needsDecline(status) {
			continue
		}
		proven := &lightclient.ProvenDecline{Header: txstatus.GetDeclineHeader(status), Cause: protocol.DeclineUnknown}
		if height := proven.Header.Height(); historyErr == nil && entry.Height >= height {
			proven.Cause = history.FindDeclineCause(&status.Packet, status.Ordered, height)
		}
		setDecline(l, status, proven)
	}
	return nil
}
