package chain

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
)

// QueryClientHeight returns a recent block of this ledger, and the height of its light client after that block.
func (l *Ledger) QueryClientHeight(ctx context.Context) (_ txstatus.Milestone, clientHeight uint64, _ error) {
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return txstatus.Milestone{}, 0, err
	}
	header, summary, err := l.GetSummaryAt(ctx, tip.GetHeight())
	if err != nil {
		return txstatus.Milestone{}, 0, err
	}
	return txstatus.NewMilestone(header), summary.ClientHeight, nil
}

// FindLatestClientUpdate returns the height of this ledger's light client, with the time of the first retained block
// that had it. No state has the time of the other ledger's block.
func (l *Ledger) FindLatestClientUpdate(ctx context.Context) (txstatus.Milestone, error) {
	first, clientHeight, err := l.QueryClientHeight(ctx)
	if err != nil {
		return txstatus.Milestone{}, err
	}
	if cached := l.latestClientUpdate.Load(); cached != nil && cached.Height == clientHeight {
		return *cached, nil
	}
	// The steps double until one passes the update, and then bisect.
	for earlierHeight, step := uint64(0), uint64(1); first.Height-earlierHeight > 1; step *= 2 {
		step = min(step, (first.Height-earlierHeight)/2)
		switch header, summary, err := l.GetSummaryAt(ctx, first.Height-step); {
		case err == nil && summary.ClientHeight == clientHeight:
			first = txstatus.NewMilestone(header)
		case err == nil || sdkerr.IsHistoryMissing(err):
			earlierHeight = first.Height - step
		default:
			return txstatus.Milestone{}, err
		}
	}
	update := txstatus.Milestone{Height: clientHeight, Time: first.Time}
	l.latestClientUpdate.Store(&update)
	return update, nil
}
