package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/endpoints"
)

// pollValidator long-polls one validator for the next state, and reports whether a quorum must be asked next.
func (w *waiter) pollValidator(ctx context.Context) (needsQuorum bool) {
	if w.signed != nil && !w.hasSubmitted && w.status.State == StateUnknown {
		if w.submitTransaction(ctx) != nil {
			return true
		}
		w.recordStatus(&Status{ID: w.reference.ID, State: StatePending})
	}
	pollCtx, cancel := context.WithDeadline(ctx, w.overdueTime)
	defer cancel()
	poll := w.pollInclusion
	if w.isIncluded() {
		poll = w.pollOutcome
	}
	status, err := poll(pollCtx)
	if err == nil && status.State != w.status.State {
		wasIncluded := w.isIncluded()
		// A transfer from before the wait may have any outcome by now.
		if !wasIncluded && isSaved(status) && w.options.Until != StateSaved && (w.initialHeight == 0 ||
			status.Included.Height <= w.initialHeight) {
			return true
		}
		w.recordStatus(status)
		return false
	}
	// The validator may have answered early, as one of release 0.1.0 does.
	_ = sleepFor(pollCtx, hedgeDelay)
	w.selectNextLedger().rotateEndpoint()
	return true
}

// longPollTiming never hedges: the deadline of the poll moves the waiter to another validator.
var longPollTiming = endpoints.Timing{PollDuration: longPollDuration, Timeout: requestTimeout}

func (w *waiter) pollInclusion(ctx context.Context) (*Status, error) {
	search := newInclusionSearch(w.ledger, []Reference{w.reference})
	query := newAbsenceTally(w.ledger, w.reference).buildQuery()
	query.WaitMs = uint32(longPollDuration.Milliseconds())
	_, err := queryAny(ctx, w.ledger, longPollTiming, search.newRequest(w.reference.ID, query))
	if status := search.proven[w.reference.ID].Load(); status != nil {
		return status, nil
	}
	return w.status, err
}

func (w *waiter) pollOutcome(ctx context.Context) (*Status, error) {
	batch := batchStatuses{new(*w.status)}
	ledger := w.selectNextLedger()
	query := batch.buildQuery(ledger != w.ledger)
	query.WaitMs = uint32(longPollDuration.Milliseconds())
	if query.GetIncoming() {
		query.WaitUntilHeight = w.status.Packet.TimeoutHeight
		if w.status.Declined {
			query.AfterHeight = w.status.DestinationHeight
		}
	}
	answer, err := queryAny(ctx, ledger, longPollTiming, ledger.newBatchEventsRequest(query, 0))
	batch.applyEvents(answer)
	return batch[0], err
}
