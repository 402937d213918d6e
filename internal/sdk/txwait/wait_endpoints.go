package txwait

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/runqueue"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// pingTimeout is the longest with which a wallet leaves a silent endpoint within 5 s of a slot.
const pingTimeout = 3 * time.Second

// selectProbeEndpoint prefers another operator to another process of the same one, and any working gateway to a
// validator. Repeated calls reach each operator in turn. primary may be nil.
func (w *waiter) selectProbeEndpoint(previous *remote.Endpoint, primary *waitTask) *remote.Endpoint {
	pool := w.ledger.Pool
	pool.DemoteGroup(previous)
	if polled := w.selectNextLedger(w.status.Load()); polled != w.ledger && !previous.IsGateway() {
		polled.Pool.Demote(getFirstValidator(polled))
	}
	// If the transaction is not included, the receiver of the copy may have dropped it too, and is skipped once.
	suspected, kept := previous, previous
	if w.status.Load().Included.Height == 0 {
		suspected = cmp.Or(w.copyReceiver.Swap(nil), previous)
	}
	if primary != nil {
		kept = primary.endpoint
	}
	getRank := func(endpoint *remote.Endpoint) int {
		switch {
		case endpoint == kept:
			return 5
		case endpoint == previous:
			return 4
		case !endpoint.IsGateway() || pool.IsSuspended(endpoint):
			return 3
		case endpoint.Party == previous.Party || endpoint.Party == kept.Party:
			return 2
		case endpoint.Party == suspected.Party:
			return 1
		default:
			return 0
		}
	}
	return slices.MinFunc(pool.ListInOrder(nil), func(left, right *remote.Endpoint) int { return getRank(left) - getRank(right) })
}

// preferEndpoint makes later requests of both ledgers use the connection of a watch that has proven useful.
func preferEndpoint(l *chain.Ledger, endpoint *remote.Endpoint) {
	if l.Pool.Prefer(endpoint); endpoint.IsGateway() {
		l.Counterparty().Pool.Prefer(endpoint.Sibling)
	}
}

// suspendWatched returns the failure of endpoint as the result of a watch.
func suspendWatched(l *chain.Ledger, endpoint *remote.Endpoint, err error) error {
	l.Pool.Suspend(endpoint, err)
	if remote.IsOverloadRefusal(endpoint, err) {
		return fmt.Errorf("%w: %w", errWatchOverloaded, err)
	}
	return err
}

// pingEndpoint reports if the endpoint of watch does not respond in any way. The watch reports a lasting error itself.
func (w *waiter) pingEndpoint(watch *waitTask) {
	ctx, cancel := context.WithCancel(watch.ctx)
	defer cancel()
	defer runqueue.AfterFunc(pingTimeout, cancel)()
	switch watched := watch.endpoint; {
	case !watched.IsGateway():
		_, _ = remote.DownloadHeader(ctx, selectValidator(w.selectNextLedger(w.status.Load()), watched), 0)
	case watched.Socket != nil && watched.Socket.IsOpen():
		watched.Socket.Ping(ctx)
	default:
		_, _ = watched.GetTips(ctx, &proofrelayv1.GetTipsRequest{OmitProofs: true})
	}
	if ctx.Err() != nil {
		watch.sendEvent(waitrule.Event{Kind: waitrule.EventSilence})
	}
}

// sendCopy also confirms the validator sets, unless signing has done that. The second connection is then open
// anyway, whereas a gateway might refuse it when the result arrives.
func (w *waiter) sendCopy(ctx context.Context, watched *remote.Endpoint) {
	if w.signed != nil {
		w.submitToOtherOperator(ctx, watched)
	}
	// In an outage of the destination, the retries of its confirmation would ask every endpoint several times.
	if watched.IsGateway() && w.ledger.ConfirmCurrentSet(ctx) == nil && !w.ledger.Counterparty().HasKnownOutage() {
		_ = w.ledger.Counterparty().ConfirmCurrentSet(ctx) // Verifying the result tries again.
	}
	w.ledger.Connections.CloseSpare(watched)
}

func (w *waiter) submitToOtherOperator(ctx context.Context, watched *remote.Endpoint) {
	others := slices.DeleteFunc(w.ledger.Pool.ListInOrder(nil), func(other *remote.Endpoint) bool { return other.Party == watched.Party })
	timing := remote.SmallRequestTiming
	timing.Budget = w.ledger.RetryBudget
	send := func(ctx context.Context, endpoint *remote.Endpoint) (struct{}, error) {
		return struct{}{}, endpoint.SubmitCopy(ctx, w.ledger.ID(), w.signed)
	}
	for answer := range endpoints.Ask(ctx, others, timing, send) {
		// Trying each endpoint of an overloaded ledger would add to its load.
		if answer.Err == nil || remote.IsOverloadRefusal(answer.Endpoint, answer.Err) {
			w.copyReceiver.Store(answer.Endpoint)
			return
		}
	}
}
