package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// overdueDelay is how long after its slot a block's result may arrive before the waiter suspects its endpoint.
// It bounds the delay that an endpoint can cause by withholding a result.
const overdueDelay = time.Second

// WaitOptions controls Wait and SubmitAndWait.
type WaitOptions struct {
	// Until is StateSaved or StateCredited to return before a transfer's state is final.
	Until State
	// OnProgress, if set, is called whenever State or Refundable changes.
	OnProgress func(status *Status)
}

// SubmitAndWait submits signed and waits as Wait does. While the transaction is not included, it
// submits it again, to other endpoints, also through an overload or a protocol upgrade. It is safe to call
// for a transaction that was submitted before, however long ago.
//
// If the validators reject a transaction that has not expired, it returns the *protocol.Rejection.
// That is not final (see Submit): call Wait to get StateNotIncluded before signing a replacement.
func (l *Ledger) SubmitAndWait(
	ctx context.Context, signed protocol.SignedTransaction, options WaitOptions,
) (*Status, error) {
	reference, err := decodeReference(signed)
	if err != nil {
		return nil, err
	}
	return (&waiter{startTime: time.Now(), ledger: l, reference: reference, options: options, signed: signed}).run(ctx)
}

// Wait returns once the transaction has reached options.Until or a final state, which the caller
// must check. It waits through stalls and outages. It returns the last known status with an error if
// ctx ends, or with ErrHistoryPruned if the transaction's outcome is no longer retained.
func (l *Ledger) Wait(ctx context.Context, reference Reference, options WaitOptions) (*Status, error) {
	return (&waiter{startTime: time.Now(), ledger: l, reference: reference, options: options}).run(ctx)
}

// waiter follows one transaction. Progress has a proof, so it watches a single endpoint, and moves to another
// when the slot schedule says that progress is overdue. Only to explain a lack of progress does it ask a quorum.
type waiter struct {
	startTime time.Time
	ledger    *Ledger
	reference Reference
	options   WaitOptions
	// signed is nil if the waiter only observes.
	signed protocol.SignedTransaction

	status *Status
	// overdueTime is when the next state should have arrived. It is zero while there is no expectation.
	overdueTime time.Time
	// overdueCount and failureCount count the watches that ended so.
	overdueCount int
	failureCount int
	// standby is a stream that has missed a deadline and is still read, or nil.
	standby *gatewayStream
	// idleCheckCount is the number of further messages after which idle connections are closed.
	idleCheckCount int
	// overloadCount counts the refusals and missed heartbeats since the latest working stream.
	overloadCount int
	// initialHeight is the ledger's verified height when the wait began.
	initialHeight uint64
	// hasExpired is set once a verified header is above the reference's ValidUntilHeight.
	hasExpired bool
	// hasCheckedTimeout is set once a gateway's claim that the timeout has passed was put to a quorum.
	hasCheckedTimeout bool

	hasSubmitted     bool
	backupSubmission sync.WaitGroup
}

func (w *waiter) run(ctx context.Context) (*Status, error) {
	w.status = &Status{ID: w.reference.ID, State: StateUnknown}
	if err := w.ledger.checkReference(w.reference); err != nil {
		return w.status, err
	}
	w.initialHeight = w.ledger.claims.getVerifiedHeight()
	w.ledger.client.waiterCount.Add(1)
	defer w.ledger.client.waiterCount.Add(-1)
	defer w.backupSubmission.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var lastQueryTime time.Time
	for needsQuorum := w.signed == nil; !w.isDone(); {
		var err error
		if needsQuorum {
			_ = sleepFor(ctx, retryInterval-time.Since(lastQueryTime))
			lastQueryTime = time.Now()
			err = w.queryStatus(ctx)
			if needsQuorum = errors.Is(err, ErrUnavailable) && !w.isDone(); needsQuorum {
				var delay time.Duration
				delay, needsQuorum = w.recordQueryFailure(err, time.Since(lastQueryTime))
				err = sleepFor(ctx, delay)
			}
		} else {
			needsQuorum = w.watchEndpoint(ctx)
			err = ctx.Err()
		}
		if err != nil && !w.isDone() {
			return w.status, err
		}
	}
	return w.status, nil
}

func (w *waiter) isDone() bool { return w.status.State.HasReached(w.options.Until) }

func (w *waiter) isIncluded() bool { return w.status.Included.Height != 0 }

// watchEndpoint waits for progress at one endpoint, and reports whether a quorum must be asked next.
func (w *waiter) watchEndpoint(ctx context.Context) (needsQuorum bool) {
	if !time.Now().Before(w.overdueTime) {
		w.overdueTime = w.computeOverdueTime(time.Now())
	}
	if endpoint := w.ledger.pool.ListInOrder(nil)[0]; endpoint.IsGateway() {
		return w.watchGateway(ctx, endpoint)
	}
	return w.pollValidator(ctx)
}

// selectNextLedger returns the ledger whose block is expected to change the state next.
func (w *waiter) selectNextLedger() *Ledger {
	if w.isIncluded() && w.status.State != StateCredited && !w.status.Refundable {
		return w.ledger.counterparty
	}
	return w.ledger
}

// computeOverdueTime returns when the next state should have arrived, if the current one began at start.
func (w *waiter) computeOverdueTime(start time.Time) time.Time {
	if !w.isIncluded() {
		start = start.Add(submissionLeadTime)
	}
	delay := applyBackoff(overdueDelay, w.overdueCount)
	if w.isIncluded() && w.ledger.pool.ListInOrder(nil)[0].IsGateway() {
		delay = computeRelayOverdueDelay(w.overdueCount)
	}
	return w.selectNextLedger().schedule.GetNextSlotTime(start).Add(delay)
}

// queryStatus resubmits the transaction if necessary, and records the status that a quorum gives.
func (w *waiter) queryStatus(ctx context.Context) error {
	// Only this query can give StateNotIncluded, so a wait that goes as expected verifies no signature.
	if w.signed != nil && !w.isIncluded() {
		if err := checkSignatures(w.signed); err != nil {
			return err
		}
	}
	var submitErr, err error
	status := new(*w.status)
	switch {
	case w.isIncluded():
		err = w.ledger.refreshBatch(markRelayWait(ctx), batchStatuses{status})
	case w.options.Until == StateSaved:
		submitErr = w.submitTransaction(ctx)
		status, err = w.ledger.GetInclusion(ctx, w.reference)
	default:
		submitErr = w.submitTransaction(ctx)
		status, err = w.ledger.GetStatus(ctx, w.reference)
	}
	if err != nil {
		return err
	}
	w.recordStatus(status)
	switch {
	case status.State == StateUndetermined && status.HistoryIncomplete:
		return status.Cause
	case w.isIncluded() || w.isDone():
		return nil
	case status.Cause != nil && mayFollowExecution(submitErr):
		return status.Cause
	case submitErr != nil && protocol.GetRejectionCode(submitErr) != protocol.CodeExpired:
		return submitErr
	default:
		return w.checkExpiry(ctx)
	}
}

// checkExpiry fails if the transaction has expired and no later query can give StateNotIncluded.
func (w *waiter) checkExpiry(ctx context.Context) error {
	validUntilHeight := w.reference.ValidUntilHeight
	if validUntilHeight == 0 || (!w.status.HistoryIncomplete && w.reference.LedgerID() != "") {
		return nil
	}
	// The status must be from after the expiry, or it could miss an inclusion in the last block.
	if !w.hasExpired {
		tip, err := w.ledger.GetTip(ctx)
		if w.hasExpired = err == nil && tip.Height() > validUntilHeight; w.hasExpired {
			return w.queryStatus(ctx)
		}
		return err
	}
	if w.status.HistoryIncomplete {
		return w.status.Cause
	}
	return fmt.Errorf("height %d of %s has passed, but %w", validUntilHeight, w.ledger.ID(), ErrIncompleteReference)
}

func (w *waiter) recordStatus(status *Status) {
	hasChanged := status.State != w.status.State || status.Refundable != w.status.Refundable
	w.status = status
	if !hasChanged {
		return
	}
	if w.isIncluded() {
		// Counting from the block, an endpoint cannot postpone the expectation by reporting that block late.
		start := time.Now()
		if isSaved(status) && !status.Refundable && status.Included.Time.Before(start) {
			start = status.Included.Time
		}
		w.overdueTime = w.computeOverdueTime(start)
		if isSaved(status) && !status.Refundable && len(w.ledger.gateways) > 0 {
			// A block credits all its wallets at once, and a busy gateway reaches the youngest last. If they all
			// left at the same deadline, their new connections would delay the rest. So a wallet waits longer
			// while that keeps it within the latency of the oldest.
			maxLatency := w.ledger.schedule.BlockInterval + w.ledger.counterparty.schedule.BlockInterval
			slack := w.startTime.Add(maxLatency).Sub(w.overdueTime)
			w.overdueTime = w.overdueTime.Add(min(max(slack, 0), maxLatency/4))
		}
		if minimumDelay := applyBackoff(retryInterval, w.overdueCount); time.Until(w.overdueTime) < minimumDelay {
			w.overdueTime = time.Now().Add(minimumDelay)
		}
	}
	if w.options.OnProgress != nil {
		w.options.OnProgress(status)
	}
}
