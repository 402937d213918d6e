package follow

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// syncFiles makes the written blocks durable every syncInterval. Nothing waits for that, because a lost block is copied again.
func (f *Follower) syncFiles(ctx context.Context) error {
	for poll.Sleep(ctx, syncInterval) == nil {
		if err := f.detectAccumulator(ctx, syncInterval); err != nil {
			return err
		}
		if err := f.Index.Sync(); err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) hasAccumulator() bool {
	return f.Index.Archive.GetLastInlineHeight() != math.MaxUint64
}

// detectAccumulator tells the archive when the ledger has reached protocol version 4.
func (f *Follower) detectAccumulator(ctx context.Context, timeout time.Duration) error {
	if tip := f.GetTip(); tip.Height == 0 {
		return nil
	} else if !f.hasAccumulator() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		anchor, err := f.Source.FetchAnchor(ctx, tip.Height)
		if err != nil {
			return nil //nolint:nilerr // The next call asks again.
		}
		if firstHeight := anchor.Accumulator.FirstHeight; firstHeight != 0 {
			if err := f.Index.Archive.SetFirstHeight(firstHeight); err != nil {
				return err
			}
		}
	}
	f.isAccumulatorUnknown.Store(false)
	return nil
}

// waitForAccumulator delays the first copy for at most stateTimeout, because a segment that is completed before the archive knows
// the accumulator keeps its votes. The caller holds f.recentSlot.
func (f *Follower) waitForAccumulator(ctx context.Context) error {
	if f.accumulatorDeadline.IsZero() {
		f.accumulatorDeadline = time.Now().Add(stateTimeout)
	}
	return poll.RepeatStep(ctx, indexPollInterval, func() (isDone bool, err error) {
		if timeout := time.Until(f.accumulatorDeadline); timeout > 0 && f.isAccumulatorUnknown.Load() {
			err = f.detectAccumulator(ctx, timeout)
			return !f.isAccumulatorUnknown.Load(), err
		}
		return true, nil
	})
}

// storeSeals adds to the archive the tree of each seal that governance makes over the blocks before protocol version 4, and
// repairs it.
func (f *Follower) storeSeals(ctx context.Context) error {
	for f.Source.Identity().GenesisVersion < protocol.Version4 && f.Retention == 0 && poll.Sleep(ctx, maxRetryInterval) == nil {
		tip := f.GetTip()
		anchor, err := f.Source.FetchAnchor(ctx, tip.Height)
		if err != nil || anchor.Seal.LeafCount == 0 {
			continue
		}
		switch err := f.Index.Archive.StoreSeal(ctx, f.Source.OpenArchives(ctx, f.Archives, tip.SetChanges).Reader, anchor); {
		case errors.Is(err, archive.ErrUnavailable), errors.Is(err, archivestore.ErrDamaged):
			f.Logger.Warn("the tree of the history seal is not stored yet", "error", err.Error())
		case err != nil:
			return err
		}
	}
	return nil
}

// copyBalances keeps a balance snapshot of each period in the archive, as far as other archives have them.
func (f *Follower) copyBalances(ctx context.Context) error {
	for delay := syncInterval; poll.Sleep(ctx, delay) == nil; delay = min(2*delay, maxRetryInterval) {
		if tip := f.GetTip(); layout.GetBalancePeriod(f.Source.Schedule(), tip.Height) > 0 {
			archives := f.Source.OpenArchives(ctx, f.Archives, tip.SetChanges)
			for _, heights := range archives.BalanceHeights {
				f.copyClaimedBalances(ctx, archives, heights)
			}
		}
	}
	return nil
}

// copyClaimedBalances tries one of heights in each period, so false claims cost little.
func (f *Follower) copyClaimedBalances(ctx context.Context, archives *upstream.Archives, heights []uint64) {
	schedule, triedPeriods := f.Source.Schedule(), make(map[uint64]bool)
	for _, height := range heights {
		period := layout.GetBalancePeriod(schedule, height)
		if triedPeriods[period] || !f.Index.GetRanges().Contains(height) || !f.Index.Archive.NeedsBalances(schedule, height) {
			continue
		}
		triedPeriods[period] = true
		header, _, err := f.Index.ReadEvents(height)
		if err == nil {
			err = archives.CopyBalances(ctx, header, f.Index.Archive.PutBalances)
		}
		if err != nil {
			f.logDownloadFailure(height, err)
		}
	}
}
