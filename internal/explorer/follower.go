package explorer

import (
	"context"
	"log/slog"
	"sort"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/explorer/activity"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

const retryInterval = time.Second

var followedKinds = []protocol.EventKind{
	protocol.EventTransactionsIncluded, protocol.EventSendsExecuted, protocol.EventBlockSummary,
	protocol.EventBatchSent, protocol.EventBatchReceived, protocol.EventBatchSettled,
}

// follower adds one ledger's verified blocks to the index and the tracker.
type follower struct {
	ledger      *client.Ledger
	ledgerIndex int
	backfill    time.Duration
	index       *activity.Index
	tracker     *overview.Tracker
	logger      *slog.Logger
	// lastHeight is that of the last added block.
	lastHeight uint64
}

// run follows the ledger until ctx ends. If the validators prune the next block, it continues with
// the oldest one that they retain.
func (f *follower) run(ctx context.Context) {
	for {
		err := f.followBlocks(ctx)
		if ctx.Err() != nil {
			return
		}
		f.logger.Warn("cannot follow the ledger", "error", err, "retry_interval", retryInterval)
		_ = poll.Sleep(ctx, retryInterval)
	}
}

func (f *follower) followBlocks(ctx context.Context) error {
	firstHeight, err := f.findFirstHeight(ctx)
	if err != nil {
		return err
	}
	f.logger.Info("following the ledger", "first_height", firstHeight)
	var backlogQuery sync.WaitGroup
	defer backlogQuery.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for block, err := range f.ledger.FollowEvents(ctx, firstHeight, followedKinds...) {
		if err != nil {
			return err
		}
		// The tracker is first because it reads batches that the index may evict for this block.
		if err := f.tracker.AddBlock(f.ledgerIndex, block, f.ledger.GetValidators(block.Header)); err != nil {
			return err
		}
		f.index.AddBlock(f.ledgerIndex, block)
		f.lastHeight = block.Height()
		if block.Height() == firstHeight && firstHeight > 1 {
			backlogQuery.Go(func() { f.pollBacklog(ctx) })
		}
	}
	return ctx.Err()
}

// findFirstHeight returns the lowest new height within the backfill that a validator still serves.
func (f *follower) findFirstHeight(ctx context.Context) (uint64, error) {
	tip, err := f.ledger.GetTip(ctx)
	if err != nil {
		return 0, err
	}
	blockCount := min(f.ledger.Schedule().CountBlocks(f.backfill), tip.Height()-1)
	lowestHeight := tip.Height() - blockCount
	prunedCount := sort.Search(int(blockCount), func(offset int) bool {
		_, err := f.ledger.GetHeader(ctx, lowestHeight+uint64(offset))
		return err == nil
	})
	return max(lowestHeight+uint64(prunedCount), f.lastHeight+1), ctx.Err()
}
