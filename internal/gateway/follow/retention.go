package follow

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// sweepsPerRetention is the number of times that a key is read before it expires.
	sweepsPerRetention = 10
	maxHeight          = math.MaxInt64
	// minRepairTimeout is the least time for which a lost block stops removals.
	minRepairTimeout = 10 * time.Minute
	stateTimeout     = 10 * time.Second
)

// getExpiryTime returns the time before which blocks have expired. Both the local clock and the consensus time of the
// tip, which must exist, have to show their age.
func (f *Follower) getExpiryTime() time.Time {
	now := time.Now()
	if tipTime := f.GetTip().Header.Time(); tipTime.Before(now) {
		now = tipTime
	}
	return now.Add(-f.Retention)
}

// expiredStart describes a latest range that starts with an expired block.
type expiredStart struct {
	latest eventlog.HeightRange
	// split has the heights of index.Index.ListSplitHeights from firstHeight on.
	split eventlog.Ranges
	// mayFollowDelivery means that a transfer of the other ledger may need blocks below latest.
	mayFollowDelivery bool
}

// skipExpiredHeights stops the copying of history once the latest range starts with an expired block, except for the gaps that an
// unsettled transfer needs. It returns nil if the range does not start with one.
func (f *Follower) skipExpiredHeights() *expiredStart {
	if f.Retention == 0 || f.GetTip().Height == 0 || f.isIndexingStoredBlocks.Load() || f.isAccumulatorUnknown.Load() {
		return nil
	}
	// A header has the time of the block before it.
	latest := f.Index.GetLatestRange()
	header, summaries, err := f.Index.ReadEvents(latest.First, protocol.EventBlockSummary)
	if err != nil || !header.Time().Before(f.getExpiryTime()) {
		return nil
	}
	start := &expiredStart{latest: latest, split: f.Index.ListSplitHeights(latest).Intersect(f.getRetainedHeights())}
	if len(start.split) == 0 {
		f.raiseFirstHeight(latest.First)
		f.firstCopiedHeight.Store(0)
		return start
	}
	f.raiseFirstHeight(start.split[0].First)
	firstCopiedHeight := min(latest.First, cmp.Or(f.neededHeight.Load(), latest.First))
	if len(summaries) > 0 {
		var isKnown bool
		if start.mayFollowDelivery, isKnown = f.Index.MayFollowDelivery(summaries[0].(*protocol.BlockSummary)); start.mayFollowDelivery && isKnown {
			firstCopiedHeight = 0
		}
	}
	f.firstCopiedHeight.Store(firstCopiedHeight)
	return start
}

func (f *Follower) raiseFirstHeight(height uint64) {
	for previous := f.firstHeight.Load(); previous < height && !f.firstHeight.CompareAndSwap(previous, height); {
		previous = f.firstHeight.Load()
	}
}

// sweepSchedule is the state of the retention, which only maintainHistory uses.
type sweepSchedule struct {
	// regularTime is that of the next sweep. While it is undecided whether split heights are needed, retryTime applies too.
	regularTime, retryTime time.Time
	// lossTime is when a sweep first waited for a lost block, or zero.
	lossTime time.Time
}

func (f *Follower) sweepIfDue(ctx context.Context) error {
	start, now := f.skipExpiredHeights(), time.Now()
	if start == nil {
		return nil
	}
	if len(start.split) == 0 {
		f.neededHeight.Store(0)
		f.sweeps.lossTime = time.Time{}
	}
	isUndecided := len(start.split) > 0 && f.neededHeight.Load() == 0
	if now.Before(f.sweeps.regularTime) && (!isUndecided || now.Before(f.sweeps.retryTime)) {
		return nil
	}
	err := f.removeExpiredBlocks(ctx)
	f.sweeps.regularTime, f.sweeps.retryTime = now.Add(f.Retention/sweepsPerRetention), now.Add(sweepsPerRetention*time.Since(now))
	return err
}

// removeExpiredBlocks does nothing while unexpired blocks are missing, since those may show that a transfer is unsettled.
func (f *Follower) removeExpiredBlocks(ctx context.Context) error {
	err := f.pruneUnneededBlocks(ctx)
	if errors.Is(err, index.ErrDamaged) || errors.Is(err, eventlog.ErrPruned) || errors.Is(err, errStateUnavailable) {
		return nil // A pass repairs the block, or a later sweep gets an answer.
	}
	return err
}

func (f *Follower) pruneUnneededBlocks(ctx context.Context) error {
	start, expiryTime := f.skipExpiredHeights(), f.getExpiryTime()
	if start == nil {
		return nil
	}
	if len(start.split) > 0 {
		if err := f.findNeededHeight(ctx, start, expiryTime); err != nil || f.neededHeight.Load() != 0 {
			f.skipExpiredHeights()
			return err
		}
	}
	if err := f.recentSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.recentSlot.Release(1)
	// The other ledger's index waits for this call, even if no block can be removed here.
	firstHeight, err := f.Index.FindFirstRetainedHeight(ctx, start.latest, expiryTime)
	if err != nil || start.mayFollowDelivery || firstHeight <= f.Index.GetRanges()[0].First && len(start.split) == 0 {
		return err
	}
	f.raiseFirstHeight(firstHeight)
	return f.Index.PruneBelow(ctx, firstHeight)
}

// findNeededHeight sets f.neededHeight. A lost block may have saved an unsettled transfer, so it counts as needed. That ends after
// one retention period, because a block that no archive serves would otherwise stop all removals.
func (f *Follower) findNeededHeight(ctx context.Context, start *expiredStart, expiryTime time.Time) error {
	query := index.SplitQuery{Latest: start.latest, Split: start.split, ExpiryTime: expiryTime, IsInFlight: f.isBatchInFlight}
	if !f.sweeps.lossTime.IsZero() && time.Since(f.sweeps.lossTime) > max(f.Retention, minRepairTimeout) {
		query.Split = query.Split.Overlap(f.Index.GetRanges())
	}
	height, err := f.Index.FindNeededSplitHeight(ctx, query)
	if err != nil {
		return err
	}
	if height != 0 && !f.Index.GetRanges().Contains(height) && f.sweeps.lossTime.IsZero() {
		f.sweeps.lossTime = time.Now()
	}
	f.neededHeight.Store(height)
	return nil
}

var errStateUnavailable = errors.New("the ledger's state is unavailable")

// isBatchInFlight implements index.SplitQuery.IsInFlight.
func (f *Follower) isBatchInFlight(ctx context.Context, id protocol.BatchID) (bool, error) {
	ctx, cancel := context.WithTimeout(caller.NewContext(ctx, caller.Identity{}), stateTimeout)
	defer cancel()
	proven, err := f.Source.ProveState(ctx, protocol.BuildCommitmentKey(id), f.GetTip().Height)
	if err != nil {
		f.logDownloadFailure(f.GetTip().Height, err)
		return false, errStateUnavailable
	}
	if height := proven.Header.Height(); f.WaitForHeight(ctx, height, stateTimeout).Height < height {
		return false, errStateUnavailable
	}
	return proven.Value != nil, nil
}
