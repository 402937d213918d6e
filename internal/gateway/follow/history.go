package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/poll"
)

// Every height below the tip that the index lacks is pending, whatever the cause: a new or restored directory, an
// outage, or damage. A pass copies the pending heights to the gateway's own archive from the others, newest first, and
// indexes whatever that archive has. Passes repeat until nothing is pending, and queries of those heights get a retryable
// error meanwhile.
//
// There are two exceptions. A gateway with a retention needs no expired block. And a network that began before protocol
// version 4 can have permanent gaps, which package oldgaps finds.

const (
	syncInterval     = time.Second
	maxRetryInterval = time.Minute
	// windowBlocks are copied before the next older ones. That is enough for a reader to use all its workers.
	windowBlocks = 16 * layout.SegmentBlocks
	// A window grows by one of these factors while nothing is served, so that a long hole does not delay the blocks below it.
	claimedWindowFactor   = 2
	unclaimedWindowFactor = 16
	// indexPollInterval is how often the indexing looks for blocks while a copy adds them.
	indexPollInterval = 50 * time.Millisecond
)

// ListPendingHeights returns the heights up to the tip that the gateway still expects to index.
func (f *Follower) ListPendingHeights() eventlog.Ranges {
	return f.Index.GetRanges().Merge(f.Index.GetOldGaps()).Complement(f.getRetainedHeights())
}

// ListPendingBatchHeights is oldgaps.Recovery.ListPendingBatchHeights.
func (f *Follower) ListPendingBatchHeights() eventlog.Ranges {
	return f.oldHistory.ListPendingBatchHeights()
}

// ListCopyingHeights returns the pending heights, except those that a finished pass could not get.
func (f *Follower) ListCopyingHeights() eventlog.Ranges {
	return f.ListPendingHeights().Overlap(f.unservedHeights.Load().Complement(f.getRetainedHeights()))
}

func (f *Follower) getRetainedHeights() eventlog.HeightRange {
	return eventlog.HeightRange{First: max(f.firstHeight.Load(), 1), Last: f.GetIndexedHeight()}
}

func (f *Follower) getCopiedHeights() eventlog.HeightRange {
	heights := f.getRetainedHeights()
	heights.First = max(heights.First, f.firstCopiedHeight.Load())
	return heights
}

// listMissingHeights returns the heights to copy that neither the index nor the archive has.
func (f *Follower) listMissingHeights() eventlog.Ranges {
	copied := f.getCopiedHeights() // A height is in the ranges before it is the tip.
	return f.Index.GetRanges().Merge(f.Index.Archive.GetSignedRanges()).Complement(copied)
}

// maintainHistory runs the passes and the retention in turn, so that a sweep never deletes keys that a pass is adding.
func (f *Follower) maintainHistory(ctx context.Context) error {
	if f.ImportHistory != nil {
		if err := f.indexDuring(ctx, func(ctx context.Context) error { return f.ImportHistory(ctx, f.Index.Archive) }); err != nil {
			return err
		}
		// The copied batches are imported after the blocks.
		if err := f.Index.RetrySettlements(); err != nil {
			return err
		}
	}
	var retry retrySchedule
	for ctx.Err() == nil {
		tip := f.GetTip()
		if err := f.indexDuring(ctx, func(context.Context) error { return nil }); err != nil {
			return err
		}
		f.isIndexingStoredBlocks.Store(false)
		if err := f.sweepIfDue(ctx); err != nil {
			return err
		}
		if tip.Height > 0 && retry.isDue(f.listMissingHeights(), len(f.Index.ListUnexplainedSettlements())) {
			if err := f.runPass(ctx); err != nil {
				return err
			}
			retry.recordAttempt(f.listMissingHeights(), len(f.Index.ListUnexplainedSettlements()))
		}
		waitForReplacement(ctx, tip, syncInterval)
	}
	return nil
}

// retrySchedule repeats an attempt at once if its work has changed, and otherwise with a growing delay.
type retrySchedule struct {
	missing          eventlog.Ranges
	unexplainedCount int
	delay            time.Duration
	retryTime        time.Time
}

func (r *retrySchedule) isDue(missing eventlog.Ranges, unexplainedCount int) bool {
	if len(missing) == 0 && unexplainedCount == 0 {
		*r = retrySchedule{}
		return false
	}
	if !slices.Equal(missing, r.missing) || unexplainedCount != r.unexplainedCount {
		r.delay = 0
		return true
	}
	return time.Now().After(r.retryTime)
}

func (r *retrySchedule) recordAttempt(missing eventlog.Ranges, unexplainedCount int) {
	delay := min(max(r.delay*3/2, syncInterval), maxRetryInterval)
	*r = retrySchedule{missing: missing, unexplainedCount: unexplainedCount, delay: delay, retryTime: time.Now().Add(delay)}
}

// indexDuring runs produce, which adds blocks to the archive, and returns once the index has all of the archive's.
func (f *Follower) indexDuring(ctx context.Context, produce func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	producing, finishProducing := context.WithCancel(ctx)
	defer finishProducing()
	group.Go(func() error {
		defer finishProducing()
		return produce(ctx)
	})
	group.Go(func() error {
		for ctx.Err() == nil {
			isProduced := producing.Err() != nil
			if hasProgressed, err := f.indexNewestGroup(); err != nil || (!hasProgressed && isProduced) {
				return err
			} else if !hasProgressed {
				_ = poll.Sleep(producing, indexPollInterval)
			}
		}
		return nil
	})
	return group.Wait()
}

func (f *Follower) indexNewestGroup() (hasProgressed bool, _ error) {
	damaged, err := f.Index.Archive.RemoveDamaged()
	if err != nil {
		return false, err
	}
	f.reportDamage(damaged)
	f.skipExpiredHeights()
	// An expired block of the archive is indexed too, because only the index shows whether its transfers are settled.
	bounds := eventlog.HeightRange{First: max(f.Index.GetPrunedHeight(), 1), Last: f.GetIndexedHeight()}
	if f.GetTip().Height == 0 {
		bounds.Last = maxHeight // The archive is indexed even if no upstream answers.
	}
	unindexed := f.Index.ListUnindexedHeights(bounds)
	if len(unindexed) == 0 {
		return false, nil
	}
	blocks, err := f.Index.IndexArchivedBlocks(unindexed[len(unindexed)-1])
	if err != nil {
		return false, err
	}
	f.announceBlocks(blocks)
	return len(blocks) > 0, nil
}

func (f *Follower) reportDamage(damaged eventlog.Ranges) {
	if len(damaged) > 0 {
		f.Logger.Warn("damaged blocks are removed from the archive, and are copied again", "heights", damaged.String())
	}
}

// runPass returns an error only if the disk fails.
func (f *Follower) runPass(ctx context.Context) error {
	// The recent blocks come first, and are not downloaded twice.
	if err := f.copyRecentBlocks(ctx); err != nil {
		return err
	}
	if len(f.listMissingHeights()) == 0 && len(f.Index.ListUnexplainedSettlements()) == 0 {
		return nil
	}
	tip := f.GetTip()
	anchor, err := f.Source.FetchAnchor(ctx, tip.Height)
	if err != nil {
		f.logDownloadFailure(tip.Height, err)
		return nil
	}
	archives := f.Source.OpenArchives(ctx, f.Archives, tip.SetChanges)
	if err := f.indexDuring(ctx, func(ctx context.Context) error { return f.copyFromArchives(ctx, archives, anchor, tip.Height) }); err != nil {
		return err
	}
	missing := f.listMissingHeights().Intersect(eventlog.HeightRange{Last: tip.Height})
	if err := f.Index.Archive.FillHashes(ctx, archives.Reader, anchor, missing); err != nil {
		return err
	}
	oldGaps, err := f.oldHistory.RunPass(ctx, archives, anchor, missing)
	if err != nil || ctx.Err() != nil {
		return err
	}
	f.unservedHeights.Store(new(f.listMissingHeights().Intersect(eventlog.HeightRange{Last: tip.Height})))
	return f.Index.AddOldGaps(oldGaps)
}

// copyFromArchives copies the missing heights up to lastHeight that an archive claims to have. It then asks the mirrors for the
// rest, because a mirror can have a damaged manifest, or that of a node which has lost its history.
func (f *Follower) copyFromArchives(ctx context.Context, archives *upstream.Archives, anchor *archive.Anchor, lastHeight uint64) error {
	heights := eventlog.HeightRange{First: 1, Last: lastHeight}
	err := f.copySegments(ctx, archives.Claimed.Intersect(heights), claimedWindowFactor, func(window eventlog.HeightRange) error {
		return f.Index.Archive.Fill(ctx, archives.Reader, anchor, window)
	})
	mirrors := f.Source.ListMirrors()
	if err != nil || len(mirrors) == 0 {
		return err
	}
	reader := archives.SelectSources(mirrors)
	return f.copySegments(ctx, eventlog.Ranges{heights}, unclaimedWindowFactor, func(window eventlog.HeightRange) error {
		return f.Index.Archive.FillBeyondClaims(ctx, reader, anchor, window)
	})
}

// copySegments calls fillWindow for the missing heights of candidates, newest first.
func (f *Follower) copySegments(ctx context.Context, candidates eventlog.Ranges, windowFactor uint64, fillWindow func(eventlog.HeightRange) error) error {
	usualBlockCount := uint64(windowBlocks)
	if f.Retention > 0 {
		usualBlockCount = layout.SegmentBlocks
	}
	for blockCount := usualBlockCount; ctx.Err() == nil; {
		missing := f.listMissingHeights().Overlap(candidates)
		if len(missing) == 0 {
			return nil
		}
		window := eventlog.HeightRange{Last: missing[len(missing)-1].Last}
		window.First = max(missing[0].First, layout.GetSegmentHeights(max(window.Last, blockCount)-blockCount+1).First)
		storedCount := f.Index.Archive.GetSignedRanges().Intersect(window).Count()
		err := fillWindow(window)
		if blockCount *= windowFactor; f.Index.Archive.GetSignedRanges().Intersect(window).Count() > storedCount {
			blockCount = usualBlockCount
		}
		if errors.Is(err, archive.ErrUnavailable) {
			f.logDownloadFailure(window.First, err)
		} else if err != nil && ctx.Err() == nil {
			return err
		}
		// The index shows whether the window has reached the expired blocks.
		for f.Retention > 0 && len(f.Index.ListUnindexedHeights(eventlog.HeightRange{First: max(window.First, f.firstHeight.Load()), Last: window.Last})) > 0 {
			if poll.Sleep(ctx, indexPollInterval) != nil {
				return nil
			}
		}
		candidates = candidates.Intersect(eventlog.HeightRange{Last: window.First - 1})
	}
	return nil
}
