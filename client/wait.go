package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/client/internal/wait"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// WaitOptions controls Wait and SubmitAndWait.
type WaitOptions struct {
	// Until is StateSaved or StateCredited to return before a transfer's state is final.
	Until State
	// OnProgress, if set, is called whenever State, Refundable or Decline changes.
	OnProgress func(status *Status)
	// OnRetry, if set, is called whenever an endpoint fails or refuses a transaction that is not included yet, for example
	// in an overload. The call continues. OnRetry and OnProgress are never called concurrently.
	OnRetry func(cause error)
}

func (o WaitOptions) reportRetry(cause error) {
	if cause != nil && o.OnRetry != nil {
		o.OnRetry(cause)
	}
}

// SubmitAndWait submits signed and waits as Wait does. While the transaction is not included, it
// submits it again, to other endpoints, also through an overload or a protocol upgrade. It is safe to call
// for a transaction that was submitted before, however long ago, and concurrently for consecutive account sequences.
//
// If the validators reject a transaction that has not expired, it returns the *protocol.Rejection.
// That is not final (see Submit): call Wait to get StateNotIncluded before signing a replacement.
//
// If another transaction uses the payment ID of signed, the wait continues with that one. If it pays something else, or
// if signed is a cancel that came too late, the result is its status with ErrPaymentConflict.
func (l *Ledger) SubmitAndWait(
	ctx context.Context, signed protocol.SignedTransaction, options WaitOptions,
) (*Status, error) {
	reference, err := decodeReference(signed)
	if err != nil {
		return nil, err
	}
	return (&waiter{ledger: l, reference: reference, options: options, signed: signed}).runWait(ctx)
}

// Wait returns once the transaction has reached options.Until or a final state, which the caller
// must check. It waits through stalls and outages. It returns the last known status with an error if
// ctx ends, or with ErrHistoryPruned if the transaction's outcome is no longer retained.
func (l *Ledger) Wait(ctx context.Context, reference Reference, options WaitOptions) (*Status, error) {
	return (&waiter{ledger: l, reference: reference, options: options}).runWait(ctx)
}

// waiter implements wait.Transaction: it makes and verifies the requests that package wait schedules.
type waiter struct {
	ledger    *Ledger
	reference Reference
	options   WaitOptions
	// signed is nil if the waiter only observes.
	signed protocol.SignedTransaction
	// initialHeight is the ledger's verified height when the wait began.
	initialHeight uint64
	// status is the most advanced one. Watches read it concurrently, so it is replaced and never modified.
	status atomic.Pointer[Status]
	// copyReceiver is the endpoint that got the copy, or nil.
	copyReceiver atomic.Pointer[Endpoint]
	// receipts gets a value once a quorum of operators has signed for the submission.
	receipts chan struct{}
	// receiptDeadline is when the copy is sent without that.
	receiptDeadline time.Time
	// hasUnprovenClaim means that a watch has ended with wait.ErrUnproven, for example for a rejection.
	hasUnprovenClaim atomic.Bool
	// senderWaits is nil unless signed has an account sequence.
	senderWaits *senderWaits
	// payment is the transaction if it has a payment ID, and otherwise nil. startLookups then starts waitForWinner, once.
	payment      *protocol.Transaction
	startLookups func()
	lookupsOnce  sync.Once
	// known, if not nil, is a status that was just proven. It replaces the first query.
	known *Status
	// lastOutage is the argument of the latest RecordOutage.
	lastOutage error
}

type watchObserver = wait.Observer[*Status]

func (w *waiter) run(ctx context.Context) (*Status, error) {
	initial := cmp.Or(w.known, &Status{ID: w.reference.ID, State: StateUnknown})
	w.status.Store(initial)
	removeWait := w.ledger.sequencedWaits.addWait(w)
	w.expectReceipt()
	startTime := time.Now()
	w.initialHeight = w.ledger.tracker.GetVerifiedHeight()
	w.ledger.client.connections.waitCount.Add(1)
	err := w.ledger.checkReference(w.reference)
	if err == nil && w.signed == nil && w.known == nil {
		if initial, err = w.queryOwnLedger(ctx); err == nil && w.payment != nil && w.getStage(initial) == wait.AwaitingInclusion {
			w.startLookups()
		}
	}
	if stage, _ := w.RecordStatus(initial, nil); stage != wait.Done && err == nil {
		timing := wait.Timing{Source: w.ledger.schedule, Destination: w.ledger.counterparty.schedule}
		if w.signed != nil {
			timing.ResendDuration = protocol.MaxValidity
		}
		err = wait.Run(ctx, w, initial, timing)
	}
	removeWait(err)
	status := new(*w.status.Load())
	if ctx.Err() != nil && w.signed != nil && status.State == StateUnknown {
		status.Cause = cmp.Or(status.Cause, w.lastOutage)
	}
	if err == nil && isSaved(status) && (status.Included.Height <= w.initialHeight || status.Included.Time.Before(startTime)) {
		w.addEarlierSettlement(ctx, status)
	}
	return status, err
}

// addEarlierSettlement completes a wait until StateSaved for a transfer from before the wait, which may be refunded
// by now. Only the source can show that, so an outage of the destination does not delay an unsettled transfer.
func (w *waiter) addEarlierSettlement(ctx context.Context, status *Status) {
	if err := w.ledger.addSourceState(ctx, batchStatuses{status}, 0); err != nil && isSaved(status) {
		status.setUndetermined(err)
	}
	w.ledger.counterparty.addCreditBlock(ctx, batchStatuses{status})
	w.RecordStatus(new(*status), nil)
}

func (w *waiter) getStage(status *Status) wait.Stage {
	switch {
	case status.State.HasReached(w.options.Until):
		return wait.Done
	case status.Included.Height == 0:
		return wait.AwaitingInclusion
	case status.State == StateCredited || status.Refundable:
		return wait.AwaitingSettlement
	default:
		return wait.AwaitingCredit
	}
}

// selectNextLedger returns the ledger whose block is expected to change status next.
func (w *waiter) selectNextLedger(status *Status) *Ledger {
	if w.getStage(status) == wait.AwaitingCredit {
		return w.ledger.counterparty
	}
	return w.ledger
}

// isPastLastHeight reports whether the transaction has expired or timed out at that height of its next ledger.
func (w *waiter) isPastLastHeight(status *Status, height uint64) bool {
	if w.getStage(status) == wait.AwaitingCredit {
		return height >= status.getNextTimeoutHeight()
	}
	return status.Included.Height == 0 && w.reference.ValidUntilHeight != 0 && height >= w.reference.ValidUntilHeight
}

// RecordStatus ignores a status that is older than the known one, since watches and queries overlap. Within one stage
// a query can add details, such as DestinationHeight, that a watch lacks.
func (w *waiter) RecordStatus(status *Status, source *Endpoint) (wait.Stage, time.Time) {
	known := w.status.Load()
	stage := w.getStage(status)
	isNewDecline := status.Decline != nil && known.Decline == nil
	isRepeated := source != nil && known.State != StateUnknown && !isNewDecline
	if knownStage := w.getStage(known); stage < knownStage || (stage == knownStage && isRepeated) {
		return knownStage, known.Included.Time
	}
	if status.Decline == nil && known.Decline != nil {
		// The watch may still read status.
		status = new(*status)
		status.Decline = known.Decline
	}
	w.status.Store(status)
	if source != nil && source.IsGateway() && stage == wait.Done {
		w.ledger.watchedGateway.Store(source)
		w.ledger.counterparty.watchedGateway.Store(source.sibling)
	} else if source != nil && stage != wait.AwaitingInclusion {
		w.ledger.client.connections.closeSpare(source)
	}
	if w.options.OnProgress != nil && (status.State != known.State || status.Refundable != known.Refundable || isNewDecline) {
		w.options.OnProgress(new(*status))
	}
	return stage, status.Included.Time
}

// RecordOutage implements wait.Transaction.
func (w *waiter) RecordOutage(err error) {
	w.lastOutage = err
	w.options.reportRetry(err)
}

// SelectEndpoint prefers another operator to another process of the same one, and any working gateway to a validator.
func (w *waiter) SelectEndpoint(previous *Endpoint) *Endpoint {
	pool := w.ledger.pool
	if previous == nil {
		return pool.ListInOrder(nil)[0]
	}
	pool.Demote(previous)
	if polled := w.selectNextLedger(w.status.Load()); polled != w.ledger && !previous.IsGateway() {
		polled.pool.Demote(polled.getFirstValidator())
	}
	// If the transaction is not included, the receiver of the copy may have dropped it too, and is skipped once.
	suspected := previous
	if w.status.Load().Included.Height == 0 {
		suspected = cmp.Or(w.copyReceiver.Swap(nil), previous)
	}
	getRank := func(endpoint *Endpoint) int {
		switch {
		case endpoint == previous:
			return 4
		case !endpoint.IsGateway() || pool.IsSuspended(endpoint):
			return 3
		case endpoint.party == previous.party:
			return 2
		case endpoint.party == suspected.party:
			return 1
		default:
			return 0
		}
	}
	return slices.MinFunc(pool.ListInOrder(nil), func(left, right *Endpoint) int { return getRank(left) - getRank(right) })
}

// Watch implements wait.Transaction.
func (w *waiter) Watch(ctx context.Context, endpoint *Endpoint, isReplacement bool, observer watchObserver) error {
	watch := w.watchValidator
	if endpoint.IsGateway() {
		watch = w.watchGateway
	}
	err := watch(ctx, endpoint, isReplacement, observer)
	if errors.Is(err, wait.ErrUnproven) {
		w.hasUnprovenClaim.Store(true)
	}
	return err
}

// Ping implements wait.Transaction. An error is a response too, and the watch reports it if it lasts.
func (w *waiter) Ping(ctx context.Context, watched *Endpoint) {
	switch {
	case !watched.IsGateway():
		_, _ = downloadHeader(ctx, w.selectNextLedger(w.status.Load()).selectValidator(watched), 0)
	case watched.socket != nil && watched.socket.IsOpen():
		watched.socket.Ping(ctx)
	default:
		_, _ = w.probeGateway(ctx, watched)
	}
}

// suspendWatched returns the failure of endpoint as the result of a watch.
func (l *Ledger) suspendWatched(endpoint *Endpoint, err error) error {
	l.pool.Suspend(endpoint, err)
	if isOverloadRefusal(endpoint, err) {
		return fmt.Errorf("%w: %w", wait.ErrOverloaded, err)
	}
	return err
}

// SendCopy also confirms the validator sets, unless signing has done that. The second connection is then open
// anyway, whereas a gateway might refuse it when the result arrives.
func (w *waiter) SendCopy(ctx context.Context, watched *Endpoint) {
	if w.signed != nil && w.waitUntilCopyIsDue(ctx, watched) {
		if isAccepted := w.submitToOtherOperator(ctx, watched); !isAccepted && w.receipts != nil {
			return // A late receipt may still confirm the sets, without more dials to gateways that refuse them.
		}
	}
	// In an outage of the destination, the retries of its confirmation would ask every endpoint several times.
	if watched.IsGateway() && w.ledger.confirmCurrentSet(ctx) == nil && !w.ledger.counterparty.hasKnownOutage() {
		_ = w.ledger.counterparty.confirmCurrentSet(ctx) // Verifying the result tries again.
	}
	w.ledger.client.connections.closeSpare(watched)
}

func (w *waiter) submitToOtherOperator(ctx context.Context, watched *Endpoint) (isAccepted bool) {
	others := slices.DeleteFunc(w.ledger.pool.ListInOrder(nil), func(other *Endpoint) bool { return other.party == watched.party })
	timing := smallRequestTiming
	timing.Budget = w.ledger.retryBudget
	send := func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		return struct{}{}, endpoint.submitCopy(ctx, w.ledger.ID(), w.signed)
	}
	for answer := range endpoints.Ask(ctx, others, timing, send) {
		// Trying each endpoint of an overloaded ledger would add to its load.
		if answer.Err == nil || isOverloadRefusal(answer.Endpoint, answer.Err) {
			w.copyReceiver.Store(answer.Endpoint)
			return answer.Err == nil
		}
	}
	return false
}
