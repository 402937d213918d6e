package follow

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
)

const (
	// The blocks of the last recentDuration have the transfers that wallets wait for, and may not be in an archive yet. They
	// come from the upstreams' LedgerService, and do not wait for a pass over older history.
	recentDuration = 6 * time.Minute
	// pageBlocks are downloaded before the next older ones.
	pageBlocks = 32
)

func (f *Follower) listMissingRecentHeights() eventlog.Ranges {
	tipHeight := f.GetTip().Height
	blockCount := uint64(recentDuration / f.Source.Schedule().BlockInterval)
	return f.listMissingHeights().Intersect(eventlog.HeightRange{First: tipHeight - min(tipHeight, blockCount), Last: tipHeight})
}

// followRecentBlocks copies the recent blocks that the follower has skipped, until ctx ends or the disk fails.
func (f *Follower) followRecentBlocks(ctx context.Context) error {
	var retry retrySchedule
	for ctx.Err() == nil {
		tip := f.GetTip()
		// Only the end of the newest gap counts, because the start of the recent heights moves with every block.
		getNewestEnd := func() eventlog.Ranges {
			missing := f.listMissingRecentHeights()
			if len(missing) == 0 {
				return nil
			}
			return eventlog.Ranges{{First: 1, Last: missing[len(missing)-1].Last}}
		}
		if retry.isDue(getNewestEnd(), 0) {
			if err := f.copyRecentBlocks(ctx); err != nil {
				return err
			}
			retry.recordAttempt(getNewestEnd(), 0)
		}
		waitForReplacement(ctx, tip, syncInterval)
	}
	return nil
}

func (f *Follower) copyRecentBlocks(ctx context.Context) error {
	if err := f.recentSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.recentSlot.Release(1)
	if err := f.waitForAccumulator(ctx); err != nil {
		return err
	}
	for _, gap := range slices.Backward(f.listMissingRecentHeights()) {
		if _, _, err := f.copyBackward(ctx, gap); err != nil {
			return err
		}
	}
	return nil
}

// copyBackward copies gap from its end, until the download of rest.Last fails with downloadErr or that block has expired.
// err is a failure of the disk.
func (f *Follower) copyBackward(ctx context.Context, gap eventlog.HeightRange) (rest eventlog.HeightRange, downloadErr, err error) {
	// One height comes first, so that a gap which nobody serves costs one request per endpoint.
	for blockCount, hasFailed := uint64(1), false; ; {
		f.skipExpiredHeights()
		if gap.First = max(gap.First, f.getCopiedHeights().First); gap.IsEmpty() {
			return gap, nil, nil
		}
		page := eventlog.HeightRange{First: gap.Last - min(gap.Last-gap.First, blockCount-1), Last: gap.Last}
		switch downloadErr, err = f.copyPage(ctx, page); {
		case err != nil:
			return gap, nil, err
		case downloadErr != nil && page.First == page.Last:
			f.logDownloadFailure(page.First, downloadErr)
			return gap, downloadErr, nil
		case downloadErr != nil:
			// Unlike a bisection, this requests only one more missing height. Each such request waits for a silent endpoint.
			blockCount, hasFailed = 1, true
		case hasFailed:
			gap.Last = page.First - 1
		default:
			gap.Last, blockCount = page.First-1, pageBlocks
		}
	}
}

func (f *Follower) copyPage(ctx context.Context, page eventlog.HeightRange) (downloadErr, err error) {
	for !page.IsEmpty() {
		blocks, err := f.Source.DownloadBlocks(ctx, page.First, int(page.Last-page.First)+1)
		if err != nil {
			return err, nil
		}
		if err := f.Index.AddBlocks(blocks); err != nil {
			return nil, fmt.Errorf("store height %d of ledger %s: %w", page.First, f.Source.ID(), err)
		}
		f.announceBlocks(blocks)
		page.First += uint64(len(blocks))
	}
	return nil, nil
}

func (f *Follower) announceBlocks(blocks []*index.VerifiedBlock) {
	for _, block := range blocks {
		f.Observer.OnOutcomes(block)
		f.Observer.OnExecutions(block)
	}
}
