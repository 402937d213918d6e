package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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

// batchStatuses holds one or more included transfers of the same batch.
type batchStatuses []*Status

func groupByBatch(transfers []*Status) map[protocol.BatchID]batchStatuses {
	batches := make(map[protocol.BatchID]batchStatuses)
	for _, status := range transfers {
		batches[status.BatchID] = append(batches[status.BatchID], status)
	}
	return batches
}

func isSaved(status *Status) bool     { return status.State == StateSaved }
func isUnsettled(status *Status) bool { return !status.State.IsFinal() }

// refreshBatch advances included transfers in place.
func (l *Ledger) refreshBatch(ctx context.Context, batch batchStatuses) error {
	for _, status := range batch {
		if status.State == StateUndetermined {
			status.setState(StateSaved)
		}
	}
	var minSourceHeight uint64
	var destinationErr error
	if batch[0].Credited.Height == 0 {
		minSourceHeight, destinationErr = l.counterparty.addCredits(ctx, batch)
		if destinationErr != nil && !errors.Is(destinationErr, ErrUnavailable) {
			return destinationErr
		}
	}
	err := l.addSourceState(ctx, batch, minSourceHeight)
	// A proven credit stands while the source is unreachable.
	if err != nil && (slices.ContainsFunc(batch, isSaved) || !errors.Is(err, ErrUnavailable)) {
		return err
	}
	for _, status := range batch {
		if destinationErr != nil && (isSaved(status) || status.State == StateUndetermined) {
			isSavedAtSource := isSaved(status)
			status.setUndetermined(destinationErr)
			status.isSavedAtSource = isSavedAtSource
		}
	}
	if destinationErr == nil {
		l.counterparty.addCreditBlock(ctx, batch)
	}
	return nil
}

// addCreditBlock looks in this ledger for the block of a credit that a receipt or an acknowledgement has proven. That
// block may be newer than an earlier search, or than the endpoints' tips. It is optional, so failures are ignored.
func (l *Ledger) addCreditBlock(ctx context.Context, batch batchStatuses) {
	lacksBlock := func(status *Status) bool {
		return status.Credited.Height == 0 && (status.State == StateCredited || status.State == StateAcknowledged)
	}
	if !slices.ContainsFunc(batch, lacksBlock) {
		return
	}
	_ = retryQuery(ctx, func() error {
		_, err := l.searchCredits(ctx, batch, awaitQuorum)
		if err == nil && slices.ContainsFunc(batch, lacksBlock) && time.Since(batch[0].Included.Time) < minPrunedAge {
			return errLagging
		}
		return err
	})
}

// addCredits reads this ledger, which is the destination of batch. If it has no receipt, the result is the highest
// source height that it had verified by then.
func (l *Ledger) addCredits(ctx context.Context, batch batchStatuses) (sourceHeight uint64, err error) {
	if _, err := l.searchCredits(ctx, batch, awaitQuorum); err != nil || !slices.ContainsFunc(batch, isSaved) {
		return 0, err
	}
	if err := l.addDeclines(ctx, batch); err != nil {
		return 0, err
	}
	entry, err := l.GetStateEntry(ctx, protocol.BuildReceiptKey(batch[0].BatchID))
	if err != nil {
		return 0, err
	}
	if entry.Value == nil {
		_, summary, err := l.getSummaryAt(ctx, entry.Height)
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
		if protocol.IsSharedStream(batch[0].StreamID) &&
			receipt.Commitment != batch[0].batch.ComputeCommitment(l.counterparty.Route()) {
			receipt.Credited = nil
		}
		batch.applyReceipt(receipt.Credited, Milestone{})
	}
	for _, status := range batch {
		if isSaved(status) {
			status.DestinationHeight = entry.Height
			status.Refundable = entry.Height >= status.Packet.TimeoutHeight
		}
	}
	return sourceHeight, l.counterparty.addDeclinedTimeouts(ctx, batch)
}

func (b batchStatuses) applyReceipt(credited protocol.Bitmap, milestone Milestone) {
	for _, status := range b {
		isCredited := credited.IsSet(status.PacketIndex)
		if isCredited && status.Credited.Height == 0 {
			status.Credited = milestone
		}
		if isSaved(status) && isCredited {
			status.setState(StateCredited)
		}
		status.Declined = isSaved(status)
	}
}

func (b batchStatuses) applySettlement(settled *protocol.BatchSettled, milestone Milestone) {
	for _, status := range b {
		switch {
		case settled.Acknowledged.IsSet(status.PacketIndex):
			status.setState(StateAcknowledged)
			status.Settled = milestone
		case settled.Refunded.IsSet(status.PacketIndex):
			status.setState(StateRefunded)
			status.Settled = milestone
		}
	}
}

// addSourceState must run after addCredits, which gives minHeight.
func (l *Ledger) addSourceState(ctx context.Context, batch batchStatuses, minHeight uint64) error {
	isHistoryComplete, err := l.searchSettlements(ctx, batch, awaitQuorum)
	if err != nil || !slices.ContainsFunc(batch, isUnsettled) || (isHistoryComplete &&
		!slices.ContainsFunc(batch, isSaved)) {
		return err
	}
	if err := l.addChannelClosures(ctx, batch); err != nil {
		return err
	}
	commitment, err := l.GetStateEntry(ctx, protocol.BuildCommitmentKey(batch[0].BatchID))
	if err != nil {
		return err
	}
	if commitment.Value == nil {
		return l.resolveDeletedBatch(ctx, batch, commitment.Height)
	}
	var scanErr error
	if !isHistoryComplete && slices.ContainsFunc(batch, func(status *Status) bool { return status.Refundable }) {
		scanErr = l.scanSettlements(ctx, batch, commitment.Height)
	}
	for _, status := range batch {
		if isSaved(status) && commitment.Height < minHeight {
			status.setUndetermined(fmt.Errorf("%w: the endpoints of %s are at height %d, but %s has verified height %d",
				ErrUnavailable, l.ID(), commitment.Height, l.counterparty.ID(), minHeight))
		} else if status.Refundable && scanErr != nil {
			status.setUndetermined(scanErr)
			status.isBatchUnsettled = true
		}
	}
	return ctx.Err()
}

// resolveDeletedBatch determines the outcomes of a batch of which every packet is proven to be settled at settledHeight.
func (l *Ledger) resolveDeletedBatch(ctx context.Context, batch batchStatuses, settledHeight uint64) error {
	isHistoryComplete, err := l.searchSettlements(ctx, batch, awaitAll)
	if err != nil {
		return err
	}
	var cause, scanErr error
	if !isHistoryComplete && slices.ContainsFunc(batch, isUnsettled) {
		scanErr = l.scanSettlements(ctx, batch, settledHeight)
	}
	if slices.ContainsFunc(batch, isSaved) {
		searched, err := l.counterparty.searchCredits(ctx, batch, awaitAllProcesses)
		if cause = err; cause == nil && !isHistoryComplete {
			cause = l.counterparty.requireAllAnswers(searched, "no endpoint has shown the outcome of the transfer")
		}
	}
	if cause = cmp.Or(cause, scanErr); cause == nil {
		cause = fmt.Errorf("%w: no endpoint of %s has shown the block that settled the transfer yet",
			ErrUnavailable, l.ID())
	}
	for _, status := range batch {
		switch {
		case status.State == StateCredited:
			status.setState(StateAcknowledged)
		case status.Declined:
			status.setState(StateRefunded)
		case isSaved(status):
			status.setUndetermined(cause)
		}
	}
	return ctx.Err()
}

// addChannelClosures marks the transfers that follow a refunded packet of their ordered channel.
func (l *Ledger) addChannelClosures(ctx context.Context, batch batchStatuses) error {
	channels := make(map[uint64]batchStatuses)
	for _, status := range batch {
		if status.Ordered && isSaved(status) && !status.Refundable {
			channels[status.ChannelID] = append(channels[status.ChannelID], status)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for _, transfers := range channels {
		group.Go(func() error {
			closedAt, err := l.getClosedAt(ctx, transfers[0])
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
func (l *Ledger) getClosedAt(ctx context.Context, transfer *Status) (uint64, error) {
	channel, exists, err := l.GetChannelState(ctx, transfer.ChannelID)
	if !exists {
		return 0, err
	}
	return channel.ClosedAt, err
}
