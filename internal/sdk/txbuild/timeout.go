package txbuild

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// ComputeTimeoutHeight returns the timeout_height that gives a packet timeout to be credited on this ledger. It counts
// from the verified tip or, while the ledger is unreachable, from an estimate. The sending ledger counts
// protocol.MaxTimeout from its light client's height, so a timeout near that is shorter by the client's lag.
func ComputeTimeoutHeight(ctx context.Context, l *chain.Ledger, timeout time.Duration) (uint64, error) {
	if err := validateTimeout(timeout); err != nil {
		return 0, err
	}
	height, err := estimateHeight(ctx, l)
	if err != nil {
		return 0, err
	}
	timeoutHeight := height + 1 + l.Schedule().CountBlocks(timeout)
	if timeout <= protocol.MaxTimeout/2 {
		return timeoutHeight, nil
	}
	_, clientHeight, err := l.Counterparty().QueryClientHeight(ctx)
	if err != nil {
		return 0, err
	}
	if timeoutHeight = limitTimeoutHeight(l, timeoutHeight, clientHeight); timeoutHeight <= height+l.Schedule().CountBlocks(timeout/2) {
		return 0, fmt.Errorf("%w: timeout %s needs a relayer, because the light client on %s is at height %d of %d",
			sdkerr.ErrUnavailable, timeout, l.Counterparty().ID(), clientHeight, height)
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
func limitTimeoutHeight(l *chain.Ledger, timeoutHeight, clientHeight uint64) uint64 {
	return min(timeoutHeight, clientHeight+l.Schedule().CountBlocks(protocol.MaxTimeout))
}

// estimateHeight returns the height of the verified tip. In an outage it adds the slots since the latest known block.
// The slot number alone would include every slot that the ledger has ever skipped.
func estimateHeight(ctx context.Context, l *chain.Ledger) (uint64, error) {
	var known txstatus.Milestone
	switch tip, err := l.GetCachedTip(ctx); {
	case err == nil:
		return tip.GetHeight(), nil
	case !errors.Is(err, sdkerr.ErrUnavailable):
		return 0, err
	case tip.Header != nil:
		known = txstatus.NewMilestone(tip.Header)
	default:
		if known, err = l.Counterparty().FindLatestClientUpdate(ctx); err != nil {
			return 0, err
		}
	}
	slot := max(l.Schedule().GetSlot(time.Now()), l.Schedule().GetSlot(known.Time))
	// A clock that is behind would shorten the timeout.
	// A tip without a header has shown that the clock is right.
	if sourceTip, err := l.Counterparty().GetCachedTip(ctx); err == nil && sourceTip.Header != nil {
		slot = max(slot, l.Schedule().GetSlot(sourceTip.Header.CommitTime()))
	}
	return min(slot, known.Height+slot-l.Schedule().GetSlot(known.Time)), nil
}
