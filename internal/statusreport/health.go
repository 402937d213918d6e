package statusreport

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/blocktime"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Health holds the reasons for which a ledger accepts no relay message. The zero value has none.
type Health struct {
	// Stall says why the ledger is not known to finalize blocks.
	Stall string
	// Freeze says that its light client is frozen.
	Freeze string
}

func (h Health) describeFault() string { return cmp.Or(h.Stall, h.Freeze) }

// RouteHealth is the health of both ledgers of a transfer.
type RouteHealth struct {
	Source      Health
	Destination Health
	// DestinationParameters are optional, and matter only if MayBeBlocked.
	DestinationParameters *protocol.LedgerParameters
}

// MayBeBlocked reports whether status is an undelivered version 1 transfer, whose batch can wait for a pause or limit.
func MayBeBlocked(status *txstatus.Status) bool {
	return status.State == txstatus.StateSaved && !status.Declined && !protocol.IsSharedStream(status.StreamID)
}

func isUndelivered(status *txstatus.Status) bool {
	return status.State == txstatus.StateSaved && !status.Refundable && status.DestinationHeight != 0
}

// QueryRouteHealth asks ledger and its counterparty, unless the description of status does not depend on them.
func QueryRouteHealth(ctx context.Context, ledger *chain.Ledger, status *txstatus.Status) (health RouteHealth) {
	if isUndelivered(status) {
		health.Destination = queryHealth(ctx, ledger.Counterparty())
	}
	if isUndelivered(status) && MayBeBlocked(status) {
		health.DestinationParameters, _ = ledger.Counterparty().GetParameters(ctx) // Destination reports an outage.
	}
	if isUndelivered(status) || (status.State == txstatus.StateSaved && status.Refundable) || status.State == txstatus.StateCredited {
		health.Source = queryHealth(ctx, ledger)
	}
	return health
}

func queryHealth(ctx context.Context, ledger *chain.Ledger) Health {
	header, summary, err := ledger.GetSummary(ctx)
	switch {
	case err == nil:
		return Health{Stall: QueryStall(ctx, ledger, header), Freeze: DescribeFreeze(ledger, summary)}
	case ctx.Err() != nil:
		return Health{} // A canceled query says nothing about the ledger.
	default:
		return Health{Stall: fmt.Sprintf("the latest block of %s is unavailable", ledger.ID())}
	}
}

// DescribeStall returns "" unless the block after that of latestBlockTime is overdue, or its age is unknown.
func DescribeStall(ledger *chain.Ledger, latestBlockTime time.Time) string {
	age := time.Since(latestBlockTime)
	if blocktime.IsAhead(latestBlockTime) {
		return fmt.Sprintf("%s may be stalled, since its latest block is dated %s ahead of the local clock", ledger.ID(), -age.Round(time.Second))
	}
	if age <= ledger.GetOverdueDuration() {
		return ""
	}
	return fmt.Sprintf("%s is stalled, and has finalized no block for %s", ledger.ID(), age.Round(time.Second))
}

// QueryStall is DescribeStall for tip. If tip is dated in the future, it waits until the next block arrives or is overdue.
func QueryStall(ctx context.Context, ledger *chain.Ledger, tip *lightclient.Header) string {
	if !blocktime.IsAhead(tip.CommitTime()) {
		return DescribeStall(ledger, tip.CommitTime())
	}
	return waitForStall(ctx, ledger, func(ctx context.Context) error {
		_, err := ledger.WaitForBlock(ctx, tip.Height())
		return err
	})
}

func waitForStall(ctx context.Context, ledger *chain.Ledger, waitForBlock func(context.Context) error) string {
	timeout := ledger.GetOverdueDuration()
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if waitForBlock(waitCtx) == nil || waitCtx.Err() == nil || ctx.Err() != nil {
		return ""
	}
	return fmt.Sprintf("%s is stalled, and has finalized no block for at least %s", ledger.ID(), timeout)
}

// DescribeFreeze returns "" unless summary, which may be nil, reports a frozen light client.
func DescribeFreeze(ledger *chain.Ledger, summary *protocol.BlockSummary) string {
	if summary == nil || !summary.ClientFrozen {
		return ""
	}
	return fmt.Sprintf("the light client on %s is frozen, and accepts no proof from %s until governance recovers it",
		ledger.ID(), ledger.Counterparty().ID())
}
