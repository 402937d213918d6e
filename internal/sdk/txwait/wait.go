package txwait

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/waitrule"
	"github.com/proofrelay/proofrelay/protocol"
)

// WaitOptions controls Wait and SubmitAndWait.
type WaitOptions struct {
	// Until is StateSaved or StateCredited to return before a transfer's state is final.
	Until txstatus.State
	// OnProgress, if set, is called whenever State, Refundable or Decline changes. Without it, a gateway may report
	// a transfer's inclusion only with its credit, so a wait that is cancelled in between returns StatePending.
	OnProgress func(status *txstatus.Status)
	// OnRetry, if set, is called whenever an endpoint fails or refuses a transaction that is not included yet, for example
	// in an overload, or keeps it while the ledger is stalled. The call continues. OnRetry and OnProgress are never
	// called concurrently.
	OnRetry func(cause error)
}

// ReportRetry passes cause to o.OnRetry, unless either is nil.
func ReportRetry(o WaitOptions, cause error) {
	if cause != nil && o.OnRetry != nil {
		o.OnRetry(cause)
	}
}

// Submitter submits transactions to Ledger and waits for them. A client has one for each ledger, so that concurrent calls
// for the account sequences of one sender can share their requests.
type Submitter struct {
	Ledger         *chain.Ledger
	sequencedWaits sequencedWaits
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
func (s *Submitter) SubmitAndWait(
	ctx context.Context, signed protocol.SignedTransaction, options WaitOptions,
) (*txstatus.Status, error) {
	reference, err := txstatus.DecodeReference(signed)
	if err != nil {
		return nil, err
	}
	return (&waiter{ledger: s.Ledger, reference: reference, options: options, signed: signed, sequencedWaits: &s.sequencedWaits}).runWait(ctx)
}

// Wait returns once the transaction has reached options.Until or a final state, which the caller
// must check. It waits through stalls and outages. It returns the last known status with an error if
// ctx ends, or with ErrHistoryPruned if the transaction's outcome is no longer retained.
func Wait(ctx context.Context, l *chain.Ledger, reference txstatus.Reference, options WaitOptions) (*txstatus.Status, error) {
	return (&waiter{ledger: l, reference: reference, options: options}).runWait(ctx)
}

// waiter makes and verifies the requests of one wait. Package waitrule decides when.
type waiter struct {
	ledger    *chain.Ledger
	reference txstatus.Reference
	options   WaitOptions
	// signed and sequencedWaits are nil if the waiter only observes.
	signed         protocol.SignedTransaction
	sequencedWaits *sequencedWaits
	// initialHeight is the ledger's verified height when the wait began.
	initialHeight uint64
	// status is the most advanced one. Watches read it concurrently, so it is replaced and never modified.
	status atomic.Pointer[txstatus.Status]
	// copyReceiver is the endpoint that got the copy, or nil.
	copyReceiver atomic.Pointer[remote.Endpoint]
	// hasUnprovenClaim means that a watch has ended with errUnproven, for example for a rejection.
	hasUnprovenClaim atomic.Bool
	// senderWaits is nil unless signed has an account sequence.
	senderWaits *senderWaits
	// payment is the transaction if it has a payment ID, and otherwise nil. startLookups then starts waitForWinner, once.
	payment      *protocol.Transaction
	startLookups func()
	lookupsOnce  sync.Once
	// known, if not nil, is a status that was just proven. It replaces the first query.
	known *txstatus.Status
	// lastOutage is the latest error that left the transaction without a watch before its inclusion.
	lastOutage error
}

func (w *waiter) run(ctx context.Context) (*txstatus.Status, error) {
	initial := cmp.Or(w.known, &txstatus.Status{ID: w.reference.ID, State: txstatus.StateUnknown})
	w.status.Store(initial)
	removeWait := w.sequencedWaits.addWait(w)
	startTime := time.Now()
	w.initialHeight = w.ledger.Tracker.GetVerifiedHeight()
	w.ledger.Connections.WaitCount.Add(1)
	err := txquery.CheckReference(w.ledger, w.reference)
	if err == nil && w.signed == nil && w.known == nil {
		if initial, err = w.queryOwnLedger(ctx); err == nil && w.payment != nil && w.getStage(initial) == waitrule.AwaitingInclusion {
			w.startLookups()
		}
	}
	if w.mergeStatus(initial, nil); w.getStage(w.status.Load()) != waitrule.Done && err == nil {
		err = w.runWatches(ctx)
	}
	removeWait(err)
	status := new(*w.status.Load())
	if ctx.Err() != nil && w.signed != nil && status.State == txstatus.StateUnknown {
		status.Cause = cmp.Or(status.Cause, w.lastOutage)
	}
	if err == nil && txstatus.IsSaved(status) && (status.Included.Height <= w.initialHeight || status.Included.Time.Before(startTime)) {
		w.addEarlierSettlement(ctx, status)
	}
	return status, err
}

// addEarlierSettlement completes a wait until StateSaved for a transfer from before the wait, which may be refunded
// by now. Only the source can show that, so an outage of the destination does not delay an unsettled transfer.
func (w *waiter) addEarlierSettlement(ctx context.Context, status *txstatus.Status) {
	if err := txquery.AddSourceState(ctx, w.ledger, txstatus.Batch{status}, 0); err != nil && txstatus.IsSaved(status) {
		txstatus.SetUndetermined(status, err)
	}
	txquery.AddCreditBlock(ctx, w.ledger.Counterparty(), txstatus.Batch{status})
	w.mergeStatus(new(*status), nil)
}

func (w *waiter) getStage(status *txstatus.Status) waitrule.Stage {
	switch {
	case status.State.HasReached(w.options.Until):
		return waitrule.Done
	case status.Included.Height == 0:
		return waitrule.AwaitingInclusion
	case status.State == txstatus.StateCredited || status.Refundable:
		return waitrule.AwaitingSettlement
	default:
		return waitrule.AwaitingCredit
	}
}

// selectNextLedger returns the ledger whose block is expected to change status next.
func (w *waiter) selectNextLedger(status *txstatus.Status) *chain.Ledger {
	if w.getStage(status) == waitrule.AwaitingCredit {
		return w.ledger.Counterparty()
	}
	return w.ledger
}

// isPastLastHeight reports whether the transaction has expired or timed out at that height of its next ledger.
func (w *waiter) isPastLastHeight(status *txstatus.Status, height uint64) bool {
	if w.getStage(status) == waitrule.AwaitingCredit {
		return height >= txstatus.GetNextTimeoutHeight(status)
	}
	return status.Included.Height == 0 && w.reference.ValidUntilHeight != 0 && height >= w.reference.ValidUntilHeight
}

// mergeStatus ignores a status that is older than the known one, since watches and queries overlap. Within one stage
// a query can add details, such as DestinationHeight, that a watch lacks. source is nil for a query.
func (w *waiter) mergeStatus(status *txstatus.Status, source *remote.Endpoint) {
	known := w.status.Load()
	stage := w.getStage(status)
	isNewDecline := status.Decline != nil && known.Decline == nil
	isRepeated := source != nil && known.State != txstatus.StateUnknown && !isNewDecline
	if knownStage := w.getStage(known); stage < knownStage || (stage == knownStage && isRepeated) {
		return
	}
	if status.Decline == nil && known.Decline != nil {
		// The watch may still read status.
		status = new(*status)
		status.Decline = known.Decline
	}
	w.status.Store(status)
	if source != nil && source.IsGateway() && stage == waitrule.Done {
		w.ledger.WatchedGateway.Store(source)
		w.ledger.Counterparty().WatchedGateway.Store(source.Sibling)
	} else if source != nil && stage != waitrule.AwaitingInclusion {
		w.ledger.Connections.CloseSpare(source)
	}
	if w.options.OnProgress != nil && (status.State != known.State || status.Refundable != known.Refundable || isNewDecline) {
		w.options.OnProgress(new(*status))
	}
}
