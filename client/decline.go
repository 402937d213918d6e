package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/internal/proofbuilder"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkInbound returns a *protocol.Rejection if this ledger's parameters make it decline payment, a transfer from
// the other ledger. It reads the tip that the timeout height needs anyway. While this ledger is unreachable, it
// accepts a denom that was listed earlier, because no denom is ever removed, and returns nil parameters.
func (l *Ledger) checkInbound(ctx context.Context, payment *protocol.Payment) (*protocol.DenomParameters, error) {
	name := l.counterparty.Route().ConvertDenom(payment.Denom)
	wasListed := l.findKnownDenom(name) != nil
	getTip := l.getSigningTip
	if wasListed {
		getTip = l.getCachedTip
	}
	tip, err := getTip(ctx)
	if tip.value == nil {
		if wasListed && errors.Is(err, ErrUnavailable) {
			err = nil
		}
		return nil, err
	}
	denom := tip.value.FindDenom(name)
	switch {
	case denom == nil:
		return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", name,
			"ledger %s has not listed it, and would decline the transfer", l.ID())
	case denom.Paused:
		return nil, protocol.Rejectf(protocol.CodeDenomPaused, "denom", name,
			"ledger %s has paused it, and would decline the transfer", l.ID())
	case denom.FlowLimit.MaxInflow.IsZero():
		return denom, nil
	default:
		return denom, l.checkInflow(payment, denom.FlowLimit.MaxInflow, "inflow limit")
	}
}

func (l *Ledger) checkInflow(payment *protocol.Payment, quota protocol.Amount, quotaName string) error {
	deliveryShare, _ := protocol.SplitFee(payment.Fee)
	if inflow, ok := payment.Amount.Add(deliveryShare); ok && inflow.Cmp(quota) <= 0 {
		return nil
	}
	return protocol.Rejectf(protocol.CodeFlowLimitExceeded, "amount", payment.Amount,
		"with its delivery share of %s it exceeds the %s of %s on ledger %s, which would decline the transfer",
		deliveryShare, quotaName, quota, l.ID())
}

// CheckTransfer returns a *protocol.Rejection if the other ledger would now decline a transfer of payment. Signing
// makes the same check, except that of the remaining inflow quota, which costs a request if the denom has a limit.
func (l *Ledger) CheckTransfer(ctx context.Context, payment protocol.Payment) error {
	destination := l.counterparty
	denom, err := destination.checkInbound(ctx, &payment)
	if err != nil || denom == nil || denom.FlowLimit.MaxInflow.IsZero() {
		return err
	}
	statuses, err := destination.DescribeDenoms(ctx)
	for _, status := range statuses {
		if status.Name == denom.Name && status.RemainingInflow != nil {
			return destination.checkInflow(&payment, *status.RemainingInflow, "remaining inflow quota")
		}
	}
	return err
}

// setDecline describes the decline of status by this ledger.
func (l *Ledger) setDecline(status *Status, proven *lightclient.ProvenDecline) {
	status.Declined = isSaved(status)
	l.setDeclinedTimeout(status, proven.Header)
	timeoutHeight := max(cmp.Or(status.DeclinedTimeoutHeight, status.Packet.TimeoutHeight), proven.Header.Height())
	status.Decline = proven.Describe(timeoutHeight, l.schedule.BlockInterval)
}

// setDeclinedTimeout derives status.DeclinedTimeoutHeight from a header of this ledger, which is the destination.
func (l *Ledger) setDeclinedTimeout(status *Status, header *lightclient.Header) {
	height := l.schedule.GetMaxDeclinedTimeoutHeight(status.StreamID, header.Trailer.ActivationHeight)
	if height < status.Packet.TimeoutHeight {
		status.DeclinedTimeoutHeight = height
	}
}

// getNextTimeoutHeight returns the next height of the destination that can make a saved transfer refundable. If it has
// passed its DeclinedTimeoutHeight without that, the source does not run version 3.
func (s *Status) getNextTimeoutHeight() uint64 {
	if s.Declined && s.DestinationHeight < s.DeclinedTimeoutHeight {
		return s.DeclinedTimeoutHeight
	}
	return s.Packet.TimeoutHeight
}

// addDeclinedTimeouts sets Refundable for the transfers that have reached their DeclinedTimeoutHeight. This ledger is
// the source of batch.
func (l *Ledger) addDeclinedTimeouts(ctx context.Context, batch batchStatuses) error {
	isDue := func(status *Status) bool {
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

func (b batchStatuses) recordDeclines(received *protocol.BatchReceived, header *lightclient.Header) {
	for _, status := range b {
		if !received.Credited.IsSet(status.PacketIndex) && header.Height() < status.Packet.TimeoutHeight {
			status.declineHeader = header
		}
	}
}

// addDeclines describes the transfers of batch that this ledger declined. Before version 3 it has no history.
func (l *Ledger) addDeclines(ctx context.Context, batch batchStatuses) error {
	if !protocol.IsSharedStream(batch[0].StreamID) {
		tip, err := l.GetTip(ctx) // The block of a decline may be pruned.
		if err != nil {
			return err
		}
		for _, status := range batch {
			l.setDeclinedTimeout(status, tip)
		}
	}
	needsDecline := func(status *Status) bool { return status.declineHeader != nil && status.Decline == nil }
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
		proven := &lightclient.ProvenDecline{Header: status.declineHeader, Cause: protocol.DeclineUnknown}
		if height := proven.Header.Height(); historyErr == nil && entry.Height >= height {
			proven.Cause = history.FindDeclineCause(&status.Packet, status.Ordered, height)
		}
		l.setDecline(status, proven)
	}
	return nil
}

// buildDeclineProof builds the proof of status.Decline from this ledger's block, as a gateway does.
func (l *Ledger) buildDeclineProof(ctx context.Context, status *Status) (*lightclient.DeclineProof, error) {
	block, err := l.downloadProvableBlock(ctx, status.Decline.Height)
	if err != nil {
		return nil, err
	}
	delivery, err := block.findLeaf(status, protocol.EventBatchReceived)
	if err != nil || delivery.Trees == nil {
		return nil, err
	}
	history, err := l.queryStateEntry(ctx, protocol.BuildInboundHistoryKey())
	if err != nil {
		return nil, err
	}
	proof := proofbuilder.BuildDeclineProof(delivery.Trees)
	if proof.History = history.value.encoded; proof.History != nil {
		proof.HistoryHeader = history.header.Encode()
		proof.HistoryProof = history.value.proof
	}
	return proof, nil
}
