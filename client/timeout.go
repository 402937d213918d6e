package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// ComputeTimeoutHeight returns the timeout_height that gives a packet timeout to be credited on this ledger. It counts
// from the verified tip or, while the ledger is unreachable, from an estimate. The sending ledger counts
// protocol.MaxTimeout from its light client's height, so a timeout near that is shorter by the client's lag.
func (l *Ledger) ComputeTimeoutHeight(ctx context.Context, timeout time.Duration) (uint64, error) {
	if err := validateTimeout(timeout); err != nil {
		return 0, err
	}
	height, err := l.estimateHeight(ctx)
	if err != nil {
		return 0, err
	}
	timeoutHeight := height + 1 + l.schedule.CountBlocks(timeout)
	if timeout <= protocol.MaxTimeout/2 {
		return timeoutHeight, nil
	}
	_, clientHeight, err := l.counterparty.queryClientHeight(ctx)
	if err != nil {
		return 0, err
	}
	if timeoutHeight = l.limitTimeoutHeight(timeoutHeight, clientHeight); timeoutHeight <= height+l.schedule.CountBlocks(timeout/2) {
		return 0, fmt.Errorf("%w: timeout %s needs a relayer, because the light client on %s is at height %d of %d",
			ErrUnavailable, timeout, l.counterparty.ID(), clientHeight, height)
	}
	return timeoutHeight, nil
}

func validateTimeout(timeout time.Duration) error {
	if timeout <= 0 || timeout > protocol.MaxTimeout {
		return protocol.Rejectf(protocol.CodeInvalidField, "timeout", timeout, "must be positive, and at most %s", protocol.MaxTimeout)
	}
	return nil
}

// limitTimeoutHeight lowers timeoutHeight to what a ledger whose light client of l is at clientHeight accepts.
func (l *Ledger) limitTimeoutHeight(timeoutHeight, clientHeight uint64) uint64 {
	return min(timeoutHeight, clientHeight+l.schedule.CountBlocks(protocol.MaxTimeout))
}

// estimateHeight returns the height of the verified tip. In an outage it adds the slots since the latest known block.
// The slot number alone would include every slot that the ledger has ever skipped.
func (l *Ledger) estimateHeight(ctx context.Context) (uint64, error) {
	var known Milestone
	switch tip, err := l.getCachedTip(ctx); {
	case err == nil:
		return tip.getHeight(), nil
	case !errors.Is(err, ErrUnavailable):
		return 0, err
	case tip.header != nil:
		known = newMilestone(tip.header)
	default:
		if known, err = l.counterparty.findLatestClientUpdate(ctx); err != nil {
			return 0, err
		}
	}
	slot := max(l.schedule.GetSlot(time.Now()), l.schedule.GetSlot(known.Time))
	// A clock that is behind would shorten the timeout.
	// A tip without a header has shown that the clock is right.
	if sourceTip, err := l.counterparty.getCachedTip(ctx); err == nil && sourceTip.header != nil {
		slot = max(slot, l.schedule.GetSlot(sourceTip.header.CommitTime()))
	}
	return min(slot, known.Height+slot-l.schedule.GetSlot(known.Time)), nil
}

// queryClientHeight returns a recent block of this ledger, and the height of its light client after that block.
func (l *Ledger) queryClientHeight(ctx context.Context) (_ Milestone, clientHeight uint64, _ error) {
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return Milestone{}, 0, err
	}
	header, summary, err := l.getSummaryAt(ctx, tip.getHeight())
	if err != nil {
		return Milestone{}, 0, err
	}
	return newMilestone(header), summary.ClientHeight, nil
}

// findLatestClientUpdate returns the height of this ledger's light client, with the time of the first retained block
// that had it. No state has the time of the other ledger's block.
func (l *Ledger) findLatestClientUpdate(ctx context.Context) (Milestone, error) {
	first, clientHeight, err := l.queryClientHeight(ctx)
	if err != nil {
		return Milestone{}, err
	}
	if cached := l.latestClientUpdate.Load(); cached != nil && cached.Height == clientHeight {
		return *cached, nil
	}
	// The steps double until one passes the update, and then bisect.
	for earlierHeight, step := uint64(0), uint64(1); first.Height-earlierHeight > 1; step *= 2 {
		step = min(step, (first.Height-earlierHeight)/2)
		switch header, summary, err := l.getSummaryAt(ctx, first.Height-step); {
		case err == nil && summary.ClientHeight == clientHeight:
			first = newMilestone(header)
		case err == nil || IsHistoryMissing(err):
			earlierHeight = first.Height - step
		default:
			return Milestone{}, err
		}
	}
	update := Milestone{Height: clientHeight, Time: first.Time}
	l.latestClientUpdate.Store(&update)
	return update, nil
}
