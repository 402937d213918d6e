package accounting

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// selectRange returns the validated range of r.
func (r StatementRequest) selectRange() (statement.Range, error) {
	selected := statement.Range{FirstHeight: r.FirstHeight, LastHeight: r.LastHeight, StartTime: r.StartTime, EndTime: r.EndTime}
	if r.Opening == nil {
		return selected, selected.Validate(time.Now())
	}
	// The range may end at the opening height, and is then empty.
	selected.FirstHeight = r.Opening.Height
	selected.StartTime = time.Time{}
	err := selected.Validate(time.Now())
	selected.FirstHeight++
	return selected, err
}

// waitForRangeEnd returns the height of a verified block that determines selected. No clock does, because the endpoints may lag.
func waitForRangeEnd(ctx context.Context, l *chain.Ledger, selected statement.Range) (uint64, error) {
	waitCtx, cancel := context.WithTimeout(ctx, statement.GetRangeTimeout(l.Schedule().BlockInterval))
	defer cancel()
	var latest txstatus.Milestone
	for !selected.IsDetermined(latest.Height, latest.Time) {
		tip, err := l.WaitForBlock(waitCtx, latest.Height)
		if err != nil && waitCtx.Err() != nil {
			return 0, cmp.Or(ctx.Err(), fmt.Errorf("%w: the range is unfinished, since no endpoint of %s has two blocks after start_time and end_time",
				sdkerr.ErrUnavailable, l.ID()))
		}
		if err != nil {
			return 0, err
		}
		latest = txstatus.Milestone{Height: tip.Height(), Time: tip.Time()}
	}
	return latest.Height, nil
}

// resolveRange sets FirstHeight and LastHeight. It converts times with verified headers only, so that no gateway can
// widen or narrow the period.
func (s *Statement) resolveRange(ctx context.Context, selected statement.Range) error {
	s.FirstHeight = max(selected.FirstHeight, 1)
	s.LastHeight = cmp.Or(selected.LastHeight, s.latestHeight)
	if s.LastHeight > s.latestHeight {
		return protocol.Rejectf(protocol.CodeInvalidField, "last_height", s.LastHeight, "the ledger is at height %d", s.latestHeight)
	}
	if selected.LastHeight == 0 && selected.EndTime.IsZero() {
		s.LastHeight = s.ProvenHeight
	}
	// waitForRangeEnd has shown that a block without a successor is past LastHeight or past both times.
	lastHeight := min(s.LastHeight+1, s.latestHeight-1)
	if !selected.EndTime.IsZero() {
		endHeight, err := s.findHeightByTime(ctx, selected.EndTime, lastHeight)
		if err != nil {
			return err
		}
		s.LastHeight = min(s.LastHeight, endHeight-1)
	}
	if !selected.StartTime.IsZero() {
		startHeight, err := s.findHeightByTime(ctx, selected.StartTime, lastHeight)
		if err != nil {
			return err
		}
		s.FirstHeight = max(s.FirstHeight, startHeight)
	}
	if s.LastHeight > s.ProvenHeight {
		return protocol.Rejectf(protocol.CodeInvalidField, "balances", s.ProvenHeight, "is the height of the proof, but the range ends at height %d", s.LastHeight)
	}
	if s.FirstHeight-1 > s.LastHeight {
		return protocol.Rejectf(protocol.CodeInvalidField, "first_height", s.FirstHeight, "the range ends at height %d", s.LastHeight)
	}
	return nil
}

// sampleTimeout bounds the read of a block that could only show wrong clocks. It lets the archive reader pass one silent source.
const sampleTimeout = 5 * time.Second

// findHeightByTime returns the lowest height up to lastHeight that is not before instant, or lastHeight+1.
func (s *Statement) findHeightByTime(ctx context.Context, instant time.Time, lastHeight uint64) (uint64, error) {
	// A pruned block is searched as if it were before instant, which matters only if it precedes the result.
	prunedErrors := make(map[uint64]error)
	blockTimes := make(map[uint64]time.Time)
	queryTime := func(ctx context.Context, height uint64) (time.Time, error) {
		if blockTime, isKnown := blockTimes[height]; isKnown {
			return blockTime, nil
		}
		header, err := s.ledger.GetHeader(ctx, height+1)
		switch {
		case sdkerr.IsHistoryMissing(err):
			prunedErrors[height] = err
			return time.Time{}, nil
		case err != nil:
			return time.Time{}, err
		default:
			blockTimes[height] = header.Time()
			return header.Time(), nil
		}
	}
	getTime := func(height uint64) (time.Time, error) { return queryTime(ctx, height) }
	height, err := statement.FindHeightByTime(instant, lastHeight, s.ledger.Schedule().BlockInterval, getTime)
	if err = cmp.Or(err, prunedErrors[height-1]); err != nil || height > lastHeight {
		return height, err
	}
	timeline := statement.Timeline{Schedule: s.ledger.Schedule(), FirstHeight: 1, LastHeight: s.latestHeight - 1, GetTime: getTime}
	timeline.GetSampleTime = func(height uint64) (time.Time, error) {
		sampleCtx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		return queryTime(sampleCtx, height)
	}
	return height, timeline.CheckBoundary(instant, height)
}
