package txquery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// A credit or a settlement has a proof, but "still saved" is a claim that neither has happened. Missing events
// cannot show that, since an endpoint may have pruned them, so it rests on state:
//
//   - The destination deletes a receipt only after the source has deleted the batch's commitment. A missing
//     receipt therefore shows "not credited" only if the commitment is there at a source height that the
//     destination had not yet passed. The order of two requests does not show that: an endpoint can serve old state.
//   - The source deletes the commitment when every packet is settled. While it is there, only a refundable
//     packet can have been refunded, and for that a quorum with the whole history, or a scan of it, must show no settlement.
//
// When neither applies, the transfer is in StateUndetermined.

// minPrunedAge is the age of a transfer below which a missing block indicates a lag, and not pruning.
const minPrunedAge = time.Minute

// RefreshBatch advances included transfers in place.
func RefreshBatch(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) error {
	for _, status := range batch {
		if status.State == txstatus.StateUndetermined {
			txstatus.SetState(status, txstatus.StateSaved)
		}
	}
	var minSourceHeight uint64
	var destinationErr error
	if batch[0].Credited.Height == 0 {
		minSourceHeight, destinationErr = addCredits(ctx, l.Counterparty(), batch)
		if destinationErr != nil && !errors.Is(destinationErr, sdkerr.ErrUnavailable) {
			return destinationErr
		}
	}
	err := AddSourceState(ctx, l, batch, minSourceHeight)
	// A proven credit stands while the source is unreachable.
	if err != nil && (slices.ContainsFunc(batch, txstatus.IsSaved) || !errors.Is(err, sdkerr.ErrUnavailable)) {
		return err
	}
	for _, status := range batch {
		if destinationErr != nil && (txstatus.IsSaved(status) || status.State == txstatus.StateUndetermined) {
			txstatus.RecordDestinationFailure(status, destinationErr)
		}
	}
	if destinationErr == nil {
		AddCreditBlock(ctx, l.Counterparty(), batch)
	}
	return nil
}

// AddCreditBlock looks in this ledger for the block of a credit that a receipt or an acknowledgement has proven. That
// block may be newer than an earlier search, or than the endpoints' tips. It is optional, so failures are ignored.
func AddCreditBlock(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) {
	lacksBlock := func(status *txstatus.Status) bool {
		return status.Credited.Height == 0 && (status.State == txstatus.StateCredited || status.State == txstatus.StateAcknowledged)
	}
	if !slices.ContainsFunc(batch, lacksBlock) {
		return
	}
	_ = remote.RetryQuery(ctx, func() error {
		_, err := searchCredits(ctx, l, batch, remote.AwaitQuorum)
		if err == nil && slices.ContainsFunc(batch, lacksBlock) && time.Since(batch[0].Included.Time) < minPrunedAge {
			return sdkerr.ErrLagging
		}
		return err
	})
}

// addCredits reads this ledger, which is the destination of batch. If it has no receipt, the result is the highest
// source height that it had verified by then.
func addCredits(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) (sourceHeight uint64, err error) {
	if _, err := searchCredits(ctx, l, batch, remote.AwaitQuorum); err != nil || !slices.ContainsFunc(batch, txstatus.IsSaved) {
		return 0, err
	}
	if err := addDeclines(ctx, l, batch); err != nil {
		return 0, err
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildReceiptKey(batch[0].BatchID))
	if err != nil {
		return 0, err
	}
	if entry.Value == nil {
		_, summary, err := l.GetSummaryAt(ctx, entry.Height)
		if err != nil {
			return 0, err
		}
		sourceHeight = summary.ClientHeight
	} else {
		receipt, err := protocol.DecodeReceipt(batch[0].StreamID, entry.Value)
		if err != nil {
			return 0, err
		}
		// After a fork the receipt can answer another batch with the same ID. It then credits nothing of this one.
		if header := txstatus.GetBatchHeader(batch[0]); protocol.IsSharedStream(batch[0].StreamID) &&
			receipt.Commitment != header.ComputeCommitment(l.Counterparty().Route()) {
			receipt.Credited = nil
		}
		batch.ApplyReceipt(receipt.Credited, txstatus.Milestone{})
	}
	for _, status := range batch {
		if txstatus.IsSaved(status) {
			status.DestinationHeight = entry.Height
			status.Refundable = entry.Height >= status.Packet.TimeoutHeight
		}
	}
	return sourceHeight, addDeclinedTimeouts(ctx, l.Counterparty(), batch)
}

// AddSourceState must run after addCredits, which gives minHeight.
func AddSourceState(ctx context.Context, l *chain.Ledger, batch txstatus.Batch, minHeight uint64) error {
	isHistoryComplete, err := searchSettlements(ctx, l, batch, remote.AwaitQuorum)
	if err != nil || !slices.ContainsFunc(batch, txstatus.IsUnsettled) || (isHistoryComplete &&
		!slices.ContainsFunc(batch, txstatus.IsSaved)) {
		return err
	}
	if err := addChannelClosures(ctx, l, batch); err != nil {
		return err
	}
	commitment, err := l.GetStateEntry(ctx, protocol.BuildCommitmentKey(batch[0].BatchID))
	if err != nil {
		return err
	}
	if commitment.Value == nil {
		return resolveDeletedBatch(ctx, l, batch, commitment.Height)
	}
	var scanErr error
	if !isHistoryComplete && slices.ContainsFunc(batch, func(status *txstatus.Status) bool { return status.Refundable }) {
		scanErr = scanSettlements(ctx, l, batch, commitment.Height)
	}
	for _, status := range batch {
		if txstatus.IsSaved(status) && commitment.Height < minHeight {
			txstatus.SetUndetermined(status, fmt.Errorf("%w: the endpoints of %s are at height %d, but %s has verified height %d",
				sdkerr.ErrUnavailable, l.ID(), commitment.Height, l.Counterparty().ID(), minHeight))
		} else if status.Refundable && scanErr != nil {
			txstatus.RecordScanFailure(status, scanErr)
		}
	}
	return ctx.Err()
}

// resolveDeletedBatch determines the outcomes of a batch of which every packet is proven to be settled at settledHeight.
func resolveDeletedBatch(ctx context.Context, l *chain.Ledger, batch txstatus.Batch, settledHeight uint64) error {
	isHistoryComplete, err := searchSettlements(ctx, l, batch, remote.AwaitAll)
	if err != nil {
		return err
	}
	var cause, scanErr error
	if !isHistoryComplete && slices.ContainsFunc(batch, txstatus.IsUnsettled) {
		scanErr = scanSettlements(ctx, l, batch, settledHeight)
	}
	if slices.ContainsFunc(batch, txstatus.IsSaved) {
		searched, err := searchCredits(ctx, l.Counterparty(), batch, remote.AwaitAllProcesses)
		if cause = err; cause == nil && !isHistoryComplete {
			cause = l.Counterparty().RequireAllAnswers(searched, "no endpoint has shown the outcome of the transfer")
		}
	}
	if cause = cmp.Or(cause, scanErr); cause == nil {
		cause = fmt.Errorf("%w: no endpoint of %s has shown the block that settled the transfer yet",
			sdkerr.ErrUnavailable, l.ID())
	}
	for _, status := range batch {
		switch {
		case status.State == txstatus.StateCredited:
			txstatus.SetState(status, txstatus.StateAcknowledged)
		case status.Declined:
			txstatus.SetState(status, txstatus.StateRefunded)
		case txstatus.IsSaved(status):
			txstatus.SetUndetermined(status, cause)
		}
	}
	return ctx.Err()
}

// addChannelClosures marks the transfers that follow a refunded packet of their ordered channel.
func addChannelClosures(ctx context.Context, l *chain.Ledger, batch txstatus.Batch) error {
	channels := make(map[uint64]txstatus.Batch)
	for _, status := range batch {
		if status.Ordered && txstatus.IsSaved(status) && !status.Refundable {
			channels[status.ChannelID] = append(channels[status.ChannelID], status)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, transfers := range channels {
		group.Go(func() error {
			closedAt, err := getClosedAt(ctx, l, transfers[0])
			for _, status := range transfers {
				status.Refundable = err == nil && status.Sequence >= closedAt
			}
			return err
		})
	}
	return group.Wait()
}

// getClosedAt returns protocol.NeverClosed for an open channel. For a deleted one it returns 0: all its packets
// are settled, so any that has no credit was refunded.
func getClosedAt(ctx context.Context, l *chain.Ledger, transfer *txstatus.Status) (uint64, error) {
	channel, exists, err := l.GetChannelState(ctx, transfer.ChannelID)
	if !exists {
		return 0, err
	}
	return channel.ClosedAt, err
}
