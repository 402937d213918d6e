package follow

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	batchRetryInterval    = time.Second
	maxBatchRetryInterval = 8 * time.Second
)

// copyUnsettledBatches copies, after each jump of the tip, the unsettled batches of the skipped blocks. Those blocks may
// be pruned, and the ledger's state has a batch only until its settlement, so this cannot wait for the backfill.
func (f *Follower) copyUnsettledBatches(ctx context.Context) {
	retryInterval := batchRetryInterval
	for ctx.Err() == nil {
		tip := f.GetTip()
		if lastMissing, isPending := f.findPendingBatchCopy(); tip.Height == 0 || !isPending {
			waitForReplacement(ctx, tip, prunedRetryInterval)
		} else if err := f.Source.CopyOutgoingBatches(ctx, lastMissing, f.Index); err != nil && ctx.Err() == nil {
			f.logDownloadFailure(lastMissing, err)
			_ = poll.Sleep(ctx, retryInterval)
			retryInterval = min(2*retryInterval, maxBatchRetryInterval)
		} else {
			f.batchCopyHeight.Store(lastMissing)
			retryInterval = batchRetryInterval
		}
	}
}

// findPendingBatchCopy returns the highest missing height, and whether its unsettled batches and those below are still to
// be copied. The result is valid only if there is a tip.
func (f *Follower) findPendingBatchCopy() (lastMissing uint64, isPending bool) {
	lastMissing = f.Index.GetLatestRange().First - 1
	return lastMissing, lastMissing > f.batchCopyHeight.Load()
}

// batchFailure is a failed download of a settled batch. The zero value means that none was attempted.
type batchFailure struct {
	err           error
	failedAt      time.Time
	retryInterval time.Duration
}

// batchFailureMap is immutable once it is stored.
type batchFailureMap map[*protocol.BatchSettled]batchFailure

// ListPendingBatchHeights returns the source heights of the settled batches that the backfill still expects to copy.
func (f *Follower) ListPendingBatchHeights() eventlog.Ranges {
	return f.listMissingBatchHeights(client.IsHistoryMissing)
}

// listMissingBatchHeights returns the source heights of the unexplained settlements, except those whose last download
// error satisfies isExcluded.
func (f *Follower) listMissingBatchHeights(isExcluded func(error) bool) (heights eventlog.Ranges) {
	failures := *f.batchFailures.Load()
	for _, settled := range f.Index.ListUnexplainedSettlements() {
		if height := settled.Batch.SourceHeight; !isExcluded(failures[settled].err) && !heights.Contains(height) {
			heights = heights.Union(eventlog.HeightRange{First: height, Last: height})
		}
	}
	return heights
}

// isUnavailableUpstream reports whether err shows that the data is pruned, and that no failed endpoint may have it.
func isUnavailableUpstream(err error) bool { return errors.Is(err, client.ErrHistoryPruned) }

// copySettledBatches copies the batches of pruned or expired blocks that were settled before copyUnsettledBatches could
// see them. It returns an error only if the index fails.
func (f *Follower) copySettledBatches(ctx context.Context) error {
	for ctx.Err() == nil {
		tip := f.GetTip()
		if err := f.runSettledBatchPass(ctx); err != nil && ctx.Err() == nil {
			return err
		}
		waitForReplacement(ctx, tip, batchRetryInterval)
	}
	return nil
}

func (f *Follower) runSettledBatchPass(ctx context.Context) error {
	if f.GetTip().Height == 0 {
		return nil
	}
	settlements := f.Index.ListUnexplainedSettlements()
	pendingHeights := f.ListPendingHeights()
	previous := *f.batchFailures.Load()
	failures := make([]batchFailure, len(settlements))
	indexesByHeight := make(map[uint64][]int)
	for index, settled := range settlements {
		failures[index] = previous[settled]
		if height := settled.Batch.SourceHeight; !pendingHeights.Contains(height) {
			indexesByHeight[height] = append(indexesByHeight[height], index)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backfillWorkers)
	for height, indexes := range indexesByHeight {
		downloadBlock := sync.OnceValues(func() ([]*index.VerifiedBlock, error) {
			return f.downloadWindow(ctx, eventlog.HeightRange{First: height, Last: height})
		})
		group.Go(func() (err error) {
			for _, index := range indexes {
				if failures[index], err = f.copySettledBatch(ctx, settlements[index], failures[index], downloadBlock); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	next := make(batchFailureMap)
	for index, settled := range settlements {
		next[settled] = failures[index]
	}
	f.batchFailures.Store(&next)
	return err
}

// copySettledBatch returns the failure that replaces previous, and an error only if the index fails.
func (f *Follower) copySettledBatch(
	ctx context.Context, settled *protocol.BatchSettled, previous batchFailure, downloadBlock func() ([]*index.VerifiedBlock, error),
) (batchFailure, error) {
	sent, err := f.Index.FindDeliveredBatch(&settled.Batch)
	if err != nil || (sent == nil && time.Since(previous.failedAt) < previous.retryInterval) {
		return previous, err
	}
	if sent == nil {
		sent, err = f.downloadSettledBatch(ctx, settled, downloadBlock)
	}
	if err == nil {
		return batchFailure{}, f.Index.AddCopiedBatch(sent)
	}
	if errors.Is(err, client.ErrArchiveUnavailable) && isUnavailableUpstream(previous.err) && !f.Source.FollowsGateways() {
		err = previous.err // The failed validator has already reported the block as pruned.
	}
	failure := batchFailure{err: err, failedAt: time.Now(), retryInterval: prunedRetryInterval}
	if !isUnavailableUpstream(err) {
		f.logDownloadFailure(settled.Batch.SourceHeight, err)
		failure.retryInterval = min(max(2*previous.retryInterval, batchRetryInterval), maxBatchRetryInterval)
	}
	return failure, nil
}

// downloadSettledBatch gets the batch of settled from upstream gateways, or else from the block of its source height.
func (f *Follower) downloadSettledBatch(
	ctx context.Context, settled *protocol.BatchSettled, downloadBlock func() ([]*index.VerifiedBlock, error),
) (sent *protocol.BatchSent, errBatch error) {
	errBatch = client.ErrHistoryPruned // Validators delete a batch at its settlement.
	if f.Source.FollowsGateways() {
		sent, errBatch = f.Source.GetSentBatch(ctx, settled.Batch.SourceHeight, settled.Batch.BatchID, settled)
	}
	// Without a retention, the backfill requests every block itself.
	if errBatch == nil || f.Retention == 0 {
		return sent, errBatch
	}
	blocks, err := downloadBlock()
	if errors.Is(err, client.ErrHistoryPruned) || errors.Is(err, lightclient.ErrUntrustedValidators) {
		return nil, errBatch
	}
	if err != nil {
		return nil, err
	}
	for _, event := range blocks[0].Events {
		if sent, ok := event.(*protocol.BatchSent); ok && sent.Batch == settled.Batch {
			return sent, nil
		}
	}
	return nil, errBatch
}
