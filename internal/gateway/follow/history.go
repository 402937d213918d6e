package follow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/lightclient"
)

const (
	// The backfill copies backfillWorkers windows of windowBlocks heights at a time.
	backfillWorkers = 4
	windowBlocks    = 32
	// prunedRetryInterval is how often the backfill asks again for pruned heights, since an endpoint with a
	// longer history may have been down.
	prunedRetryInterval = time.Minute
	syncInterval        = time.Second
	// sweepsPerRetention is the number of times that a key is read before it expires.
	sweepsPerRetention = 10
	// maxFalseClaims bounds the downloads per gap that one endpoint's false ranges can cause.
	maxFalseClaims = 32
)

// errDownloadFailed leaves the rest of a gap to the next pass, so that one gap never blocks the others.
var errDownloadFailed = errors.New("history download failed")

// ListPendingHeights returns the heights that the backfill still expects to copy.
func (f *Follower) ListPendingHeights() eventlog.Ranges {
	pending := f.Index.GetRanges().Complement(eventlog.HeightRange{First: 1, Last: f.GetIndexedHeight()})
	for _, heights := range *f.unavailableUpstream.Load() {
		pending = pending.Subtract(heights)
	}
	return pending
}

// HasFailedUpstream reports whether an endpoint that has failed may have missing heights that are not pending.
func (f *Follower) HasFailedUpstream() bool { return f.hasUnlistedRanges.Load() }

// backfill copies missing heights and removes expired ones. One goroutine does both in turn, so that a sweep
// never deletes keys of a block that is being added.
type backfill struct {
	*Follower
	// mutex guards expiredHeight, prunedHeights and the writers of Follower.unavailableUpstream.
	mutex sync.Mutex
	// prunedHeights holds the requested heights that every validator has reported as pruned.
	prunedHeights eventlog.Ranges
	// listedHeights holds the gaps that were searched with the ranges of every validator. A validator that fails later
	// does not make their copy incomplete again. Only copyGap uses it.
	listedHeights eventlog.Ranges
	// expiredHeight is the highest height that is known to be older than the retention period.
	expiredHeight uint64
	// passHeight is the tip at the start of the current pass over the gaps.
	passHeight    uint64
	hasPassFailed atomic.Bool
}

func (f *Follower) maintainHistory(ctx context.Context) error {
	b := &backfill{Follower: f}
	var sweptAt time.Time
	for retriedAt := time.Now(); ctx.Err() == nil; {
		tip := f.GetTip()
		b.passHeight = tip.Height
		b.hasPassFailed.Store(false)
		var err error
		if f.Retention > 0 && tip.Height > 0 && time.Since(sweptAt) > f.Retention/sweepsPerRetention {
			sweptAt = time.Now()
			err = b.removeExpiredBlocks(ctx)
		}
		missing := f.ListPendingHeights().Intersect(eventlog.HeightRange{Last: tip.Height})
		if time.Since(retriedAt) > prunedRetryInterval || f.hasUnlistedRanges.Load() {
			retriedAt = time.Now()
			missing = f.Index.GetRanges().Complement(eventlog.HeightRange{First: b.expiredHeight + 1, Last: tip.Height})
		}
		for _, gap := range slices.Backward(missing) {
			if err == nil {
				err = b.copyGap(ctx, gap)
			}
			if errors.Is(err, errDownloadFailed) {
				b.hasPassFailed.Store(true)
				err = nil
			}
		}
		if !b.hasPassFailed.Load() {
			f.hasUnlistedRanges.Store(false)
		}
		if err = errors.Join(err, f.Index.Sync()); err != nil && ctx.Err() == nil {
			return err
		}
		waitForReplacement(ctx, tip, syncInterval)
	}
	return nil
}

// copyGap copies the heights of gap that an endpoint has, unless they are expired. A height stays pending until it is
// copied or known to be unavailable, because operators retire an upstream gateway once none is pending.
func (b *backfill) copyGap(ctx context.Context, gap eventlog.HeightRange) error {
	lastMissing, err := b.copyBackward(ctx, gap)
	if err != nil || lastMissing <= b.expiredHeight {
		return err
	}
	// An endpoint's history can have gaps of its own.
	rangeEnds, silentCount := b.Source.ListRangeEnds(ctx)
	if silentCount > 0 && !b.listedHeights.Contains(lastMissing) {
		b.recordUpstreamFailure(lastMissing, fmt.Errorf("%d upstream endpoints did not list their heights", silentCount))
	}
	if silentCount == len(b.Source.Endpoints()) {
		return errDownloadFailed
	}
	falseClaimCounts := make(map[*client.Endpoint]int)
	for _, claim := range slices.Backward(rangeEnds) {
		last := claim.Height
		if copied, isCopied := b.Index.GetRanges().FindRange(last); isCopied {
			last = copied.First - 1
		}
		if last < gap.First || last >= lastMissing || last <= b.expiredHeight || falseClaimCounts[claim.Endpoint] == maxFalseClaims {
			continue
		}
		b.markUnavailableUpstream(eventlog.HeightRange{First: last + 1, Last: lastMissing})
		if lastMissing, err = b.copyBackward(ctx, eventlog.HeightRange{First: gap.First, Last: last}); err != nil {
			return err
		}
		if lastMissing == 0 {
			break
		}
		if lastMissing == claim.Height {
			falseClaimCounts[claim.Endpoint]++
		}
	}
	if silentCount == 0 && !b.Source.FollowsGateways() {
		b.listedHeights = b.listedHeights.Union(gap)
	}
	if lastMissing > 0 {
		b.markUnavailableUpstream(eventlog.HeightRange{First: gap.First, Last: lastMissing})
	}
	return nil
}

// copyBackward copies gap from its end, until it reaches lastMissing, which is pruned upstream or expired. lastMissing
// is 0 if it reached no such height.
func (b *backfill) copyBackward(ctx context.Context, gap eventlog.HeightRange) (lastMissing uint64, err error) {
	// One height comes first, so that a gap which is still pruned costs one request per endpoint.
	if lastMissing, err = b.copyWindow(ctx, eventlog.HeightRange{First: gap.Last, Last: gap.Last}); err != nil || lastMissing > 0 {
		return lastMissing, err
	}
	b.markPending(eventlog.HeightRange{First: max(gap.First, b.expiredHeight+1), Last: gap.Last})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backfillWorkers)
	var hasReachedEnd atomic.Bool
	copyWindow := func(window eventlog.HeightRange) error {
		missingHeight, err := b.copyWindow(ctx, window)
		if missingHeight > 0 {
			hasReachedEnd.Store(true)
			b.mutex.Lock()
			defer b.mutex.Unlock()
			lastMissing = max(lastMissing, missingHeight)
		}
		return err
	}
	// A newer gap, from another jump of the tip, has the transfers that wallets wait for, and comes first.
	isPreempted := func() bool {
		pending := b.ListPendingHeights()
		return len(pending) > 0 && pending[len(pending)-1].Last > b.passHeight
	}
	for last := gap.Last - 1; last >= gap.First && !hasReachedEnd.Load() && ctx.Err() == nil && !isPreempted(); {
		window := eventlog.HeightRange{First: last - min(last-gap.First, windowBlocks-1), Last: last}
		group.Go(func() error { return copyWindow(window) })
		last = window.First - 1
	}
	err = group.Wait()
	return lastMissing, err
}

// copyWindow copies window. If the available history starts within or after it, lastMissing is the
// highest height that is not worth asking for.
func (b *backfill) copyWindow(ctx context.Context, window eventlog.HeightRange) (lastMissing uint64, err error) {
	for !window.IsEmpty() {
		blocks, err := b.downloadWindow(ctx, window)
		// A block from before the network file's validator set cannot be verified across a gap, or without its signers.
		// An upstream gateway may have its only copy, so there it stays pending.
		isUnverifiable := errors.Is(err, lightclient.ErrUntrustedValidators) && (window.First < window.Last || !b.Source.FollowsGateways())
		b.recordMissingHeight(window.First, err)
		if client.IsHistoryMissing(err) || isUnverifiable {
			return b.copyWindowBackward(ctx, window)
		}
		if err != nil {
			b.logDownloadFailure(window.First, err)
			return 0, errDownloadFailed
		}
		if err := b.indexBlocks(blocks); err != nil {
			return 0, err
		}
		if b.Retention > 0 && blocks[0].Header.Time().Before(b.getExpiryTime()) {
			lastMissing = window.First
			b.recordExpiry(lastMissing)
		}
		window.First += uint64(len(blocks))
	}
	return lastMissing, nil
}

// downloadWindow returns one or more blocks from the start of window. The next indexed block authenticates those from
// before the network file's validator set.
func (f *Follower) downloadWindow(ctx context.Context, window eventlog.HeightRange) ([]*index.VerifiedBlock, error) {
	blockCount := int(window.Last-window.First) + 1
	changes := f.GetTip().SetChanges
	hasUnknownSigners := func(change *upstream.Header) bool {
		return change.Height() >= window.First && f.Source.GetValidators(change.Header) == nil
	}
	later := f.Index.GetRanges().Intersect(eventlog.HeightRange{First: window.Last + 1, Last: math.MaxUint64})
	if len(later) == 0 || !slices.ContainsFunc(changes, hasUnknownSigners) {
		return f.Source.DownloadBlocks(ctx, nil, window.First, blockCount)
	}
	descendant, _, err := f.Index.ReadEvents(later[0].First)
	if err != nil {
		return nil, err
	}
	return f.Source.DownloadAncestors(ctx, descendant, changes, window.First, blockCount)
}

// copyWindowBackward is copyWindow for a window whose first height is pruned. Unlike a bisection, it requests only one
// more pruned height. Each such request waits for the timeout of a silent endpoint, which may have the block.
func (b *backfill) copyWindowBackward(ctx context.Context, window eventlog.HeightRange) (lastMissing uint64, err error) {
	if window.First == window.Last {
		return window.Last, nil
	}
	for height := window.Last; height >= window.First && lastMissing == 0 && err == nil; height-- {
		lastMissing, err = b.copyWindow(ctx, eventlog.HeightRange{First: height, Last: height})
	}
	return lastMissing, err
}

// recordMissingHeight records a download of height that has failed with err. A validator that fails after it has reported
// height as pruned does not make the copy incomplete again.
func (b *backfill) recordMissingHeight(height uint64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if errors.Is(err, client.ErrHistoryPruned) && !b.Source.FollowsGateways() {
		b.prunedHeights = b.prunedHeights.Union(eventlog.HeightRange{First: height, Last: height})
	}
	if errors.Is(err, client.ErrArchiveUnavailable) && !b.prunedHeights.Contains(height) {
		b.recordUpstreamFailure(height, err)
	}
}

// recordUpstreamFailure keeps the copy incomplete, and makes the next pass request every missing height, because an
// endpoint that has failed may have the only copy of height.
func (b *backfill) recordUpstreamFailure(height uint64, err error) {
	b.logDownloadFailure(height, err)
	b.hasPassFailed.Store(true)
	b.hasUnlistedRanges.Store(true)
}

func (b *backfill) markUnavailableUpstream(heights eventlog.HeightRange) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unavailableUpstream.Store(new(b.unavailableUpstream.Load().Union(heights)))
}

func (b *backfill) markPending(heights eventlog.HeightRange) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unavailableUpstream.Store(new(b.unavailableUpstream.Load().Subtract(heights)))
}

func (b *backfill) recordExpiry(height uint64) {
	b.markUnavailableUpstream(eventlog.HeightRange{First: 1, Last: height})
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.expiredHeight = max(b.expiredHeight, height)
}

// getExpiryTime returns the time before which blocks have expired. They may be the only copies, so both the local clock and
// the consensus time of the tip, which must exist, have to show their age.
func (b *backfill) getExpiryTime() time.Time {
	now := time.Now()
	if tipTime := b.GetTip().Header.Time(); tipTime.Before(now) {
		now = tipTime
	}
	return now.Add(-b.Retention)
}

// removeExpiredBlocks keeps the latest block, however old it is.
func (b *backfill) removeExpiredBlocks(ctx context.Context) error {
	ranges := b.Index.GetRanges()
	if len(ranges) == 0 {
		return nil
	}
	var keptHeight uint64
	for _, heights := range ranges {
		firstRecent, err := b.Index.FindHeightByConsensusTime(heights, b.getExpiryTime())
		if err != nil {
			return err
		}
		if firstRecent > heights.First {
			keptHeight = min(firstRecent, ranges[len(ranges)-1].Last)
		}
	}
	if keptHeight <= ranges[0].First {
		return nil
	}
	b.recordExpiry(keptHeight - 1)
	return b.Index.PruneBelow(ctx, keptHeight)
}
