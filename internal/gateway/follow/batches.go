package follow

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	batchRetryInterval    = time.Second
	maxBatchRetryInterval = 8 * time.Second
	// refundedBatchTimeout bounds the delay of a backfill pass by copyRefundedBatches.
	refundedBatchTimeout = 10 * time.Second
)

// copyUnsettledBatches copies, after each jump of the tip, the unsettled batches of the skipped blocks. Those blocks may
// be pruned, and the ledger's state has a batch only until its settlement, so this cannot wait for the backfill.
func (f *Follower) copyUnsettledBatches(ctx context.Context) {
	retryInterval := batchRetryInterval
	for copiedHeight := uint64(0); ctx.Err() == nil; {
		tip := f.GetTip()
		lastMissing := f.Index.GetLatestRange().First - 1
		if tip.Height == 0 || lastMissing <= copiedHeight {
			waitForReplacement(ctx, tip, prunedRetryInterval)
		} else if err := f.Source.CopyOutgoingBatches(ctx, lastMissing, f.Index); err != nil && ctx.Err() == nil {
			f.logDownloadFailure(lastMissing, err)
			_ = poll.Sleep(ctx, retryInterval)
			retryInterval = min(2*retryInterval, maxBatchRetryInterval)
		} else {
			copiedHeight = lastMissing
			retryInterval = batchRetryInterval
		}
	}
}

// copyRefundedBatches asks upstream gateways for the batches of pruned blocks that were refunded before
// copyUnsettledBatches could see them.
func (f *Follower) copyRefundedBatches(ctx context.Context) error {
	if !f.Source.FollowsGateways() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, refundedBatchTimeout)
	defer cancel()
	for _, refund := range slices.Backward(f.Index.ListUnexplainedRefunds()) {
		sent, err := f.Source.GetSentBatch(ctx, refund.Batch.SourceHeight, refund.Batch.BatchID, refund)
		if err != nil {
			continue // The next pass over the pruned heights asks again.
		}
		if err := f.Index.AddCopiedBatch(sent); err != nil {
			return err
		}
	}
	return nil
}
