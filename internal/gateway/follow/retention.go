package follow

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
)

const (
	// sweepsPerRetention is the number of times that a key is read before it expires.
	sweepsPerRetention = 10
	maxHeight          = math.MaxInt64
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

// skipExpiredHeights stops the copying of history, and reports true, once the latest range starts with an expired block.
func (f *Follower) skipExpiredHeights() bool {
	if f.Retention == 0 || f.GetTip().Height == 0 || f.isIndexingStoredBlocks.Load() {
		return false
	}
	// A header has the time of the block before it.
	firstHeight := f.Index.GetLatestRange().First
	header, _, err := f.Index.ReadEvents(firstHeight)
	if err != nil || !header.Time().Before(f.getExpiryTime()) {
		return false
	}
	f.raiseFirstHeight(firstHeight)
	return true
}

func (f *Follower) raiseFirstHeight(height uint64) {
	for previous := f.firstHeight.Load(); previous < height && !f.firstHeight.CompareAndSwap(previous, height); {
		previous = f.firstHeight.Load()
	}
}

// removeExpiredBlocks does nothing while unexpired blocks are missing, since those may show that a transfer is unsettled.
func (f *Follower) removeExpiredBlocks(ctx context.Context) error {
	if err := f.recentSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.recentSlot.Release(1)
	if !f.skipExpiredHeights() {
		return nil
	}
	firstHeight, err := f.Index.FindFirstRetainedHeight(ctx, f.getExpiryTime())
	if err == nil && firstHeight > f.Index.GetRanges()[0].First {
		f.raiseFirstHeight(firstHeight)
		err = f.Index.PruneBelow(ctx, firstHeight)
	}
	if errors.Is(err, index.ErrDamaged) || errors.Is(err, eventlog.ErrPruned) {
		return nil // A pass repairs the block.
	}
	return err
}
