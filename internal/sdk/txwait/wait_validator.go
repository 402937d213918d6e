package txwait

import (
	"context"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/waitrule"
)

// watchValidator submits the transaction unless it is included, and long-polls for each next state. It never fails
// over: during an outage, each attempt would then ask every endpoint.
func (w *waiter) watchValidator(ctx context.Context, watch *waitTask) error {
	validator := watch.endpoint
	known := w.status.Load()
	var isPastLastHeight bool
	var err error
	if known.Included.Height == 0 && w.signed != nil {
		known = &txstatus.Status{ID: w.reference.ID, State: txstatus.StatePending}
		var rejections []error
		if rejections, err = callValidator(ctx, w.ledger, validator, remote.NewSubmitRequest([][]byte{w.signed})); err == nil && rejections[0] != nil {
			w.recordClaim(rejections[0])
			err = errUnproven
		}
	} else if watch.isProbe {
		isPastLastHeight, err = callValidator(ctx, w.selectNextLedger(known), validator, func(ctx context.Context, endpoint *remote.Endpoint) (bool, error) {
			tip, err := remote.DownloadHeader(ctx, endpoint, 0)
			return err == nil && w.isPastLastHeight(known, tip.Height()), err
		})
	}
	if err != nil {
		return err
	}
	if watch.isProbe {
		watch.sendEvent(waitrule.Event{Kind: waitrule.EventAnswer, IsValidator: true, IsPastLastHeight: isPastLastHeight})
	}
	watch.sendStatus(known)
	return w.pollStates(ctx, watch, known)
}

func (w *waiter) pollStates(ctx context.Context, watch *waitTask, known *txstatus.Status) error {
	for w.getStage(known) != waitrule.Done {
		poll := w.pollOutcome
		if known.Included.Height == 0 {
			poll = w.pollInclusion
		} else if known.Ordered && w.getStage(known) == waitrule.AwaitingCredit {
			poll = w.pollOrderedOutcome
		}
		start := time.Now()
		switch status, err := poll(ctx, watch.endpoint, known); {
		case err != nil:
			return err
		case w.getStage(status) != w.getStage(known):
			watch.sendStatus(status)
			known = status
		case time.Since(start) < chain.LongPollDuration/2:
			// A poll also ends early if the transfer is declined or has timed out.
			return errUnproven
		}
	}
	return nil
}

// selectValidator returns watched or, if that is of the other ledger, the first validator of l.
func selectValidator(l *chain.Ledger, watched *remote.Endpoint) *remote.Endpoint {
	if slices.Contains(l.Validators, watched) {
		return watched
	}
	return getFirstValidator(l)
}

// callValidator sends one request to l.selectValidator(validator).
func callValidator[T any](ctx context.Context, l *chain.Ledger, validator *remote.Endpoint, send remote.Request[T]) (T, error) {
	validator = selectValidator(l, validator)
	requestCtx, cancel := context.WithTimeout(ctx, chain.LongPollDuration+remote.RequestTimeout)
	defer cancel()
	answer, err := send(requestCtx, validator)
	if err != nil && ctx.Err() == nil {
		err = suspendWatched(l, validator, err)
	}
	return answer, err
}

// getFirstValidator returns a gateway if the network file lists no validator of l.
func getFirstValidator(l *chain.Ledger) *remote.Endpoint {
	order := l.Pool.ListInOrder(nil)
	return order[max(slices.IndexFunc(order, func(endpoint *remote.Endpoint) bool { return !endpoint.IsGateway() }), 0)]
}

func (w *waiter) pollInclusion(ctx context.Context, validator *remote.Endpoint, known *txstatus.Status) (*txstatus.Status, error) {
	search := txquery.NewInclusionSearch(w.ledger, []txstatus.Reference{w.reference})
	query := txquery.BuildTransactionQuery(w.ledger, w.reference)
	query.WaitMs = uint32(chain.LongPollDuration.Milliseconds())
	_, err := callValidator(ctx, w.ledger, validator, search.NewRequest(w.reference.ID, query))
	switch status := search.Proven[w.reference.ID].Load(); {
	case status == nil:
		return known, err
	case w.getStage(status) != waitrule.Done && (w.initialHeight == 0 || status.Included.Height <= w.initialHeight):
		// A transfer from before the wait may have any outcome by now.
		return status, txquery.RefreshBatch(ctx, w.ledger, txstatus.Batch{status})
	default:
		return status, nil
	}
}

func (w *waiter) pollOutcome(ctx context.Context, validator *remote.Endpoint, known *txstatus.Status) (*txstatus.Status, error) {
	return w.pollBatchEvents(ctx, w.selectNextLedger(known), validator, known)
}

// pollOrderedOutcome is pollOutcome that also polls the source. The timeout of an earlier packet refunds the transfer
// without any event on the destination. A failure of the source is ignored, since a credit does not need it.
func (w *waiter) pollOrderedOutcome(ctx context.Context, validator *remote.Endpoint, known *txstatus.Status) (*txstatus.Status, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	refunds := make(chan *txstatus.Status, 1)
	go func() {
		if status, err := w.pollBatchEvents(ctx, w.ledger, validator, known); err == nil && status.State == txstatus.StateRefunded {
			refunds <- status
			cancel()
		}
	}()
	status, err := w.pollOutcome(ctx, validator, known)
	if len(refunds) > 0 {
		return <-refunds, nil
	}
	return status, err
}

func (w *waiter) pollBatchEvents(ctx context.Context, ledger *chain.Ledger, validator *remote.Endpoint, known *txstatus.Status) (*txstatus.Status, error) {
	batch := txstatus.Batch{new(*known)}
	query := txquery.BuildBatchQuery(batch, ledger != w.ledger)
	query.WaitMs = uint32(chain.LongPollDuration.Milliseconds())
	if query.GetIncoming() {
		query.WaitUntilHeight = txstatus.GetNextTimeoutHeight(known)
		if known.Declined {
			query.AfterHeight = known.DestinationHeight
		}
	}
	answer, err := callValidator(ctx, ledger, validator, txquery.NewBatchEventsRequest(ledger, query, 0))
	txquery.ApplyBatchEvents(batch, answer)
	return batch[0], err
}
