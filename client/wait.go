package client

import (
	"context"
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// WaitOptions controls Wait and SubmitAndWait.
type WaitOptions struct {
	// Until is StateSaved or StateCredited to return before a transfer's state is final.
	Until State
	// OnProgress, if set, is called whenever State or Refundable changes.
	OnProgress func(status *Status)
}

// SubmitAndWait submits signed and waits as Wait does. While the transaction is not included, it
// submits it again, to other validators. It is safe to call for a transaction that was submitted
// before, however long ago.
//
// If the validators reject a transaction that has not expired, it returns the *protocol.Rejection.
// That is not final (see Submit): call Wait to get StateNotIncluded before signing a replacement.
func (l *Ledger) SubmitAndWait(ctx context.Context, signed protocol.SignedTransaction, options WaitOptions) (*Status, error) {
	reference, err := NewReference(signed)
	if err != nil {
		return nil, err
	}
	return (&waiter{ledger: l, reference: reference, options: options, signed: signed}).run(ctx)
}

// Wait returns once the transaction has reached options.Until or a final state, which the caller
// must check. It waits through stalls and outages. It returns the last known status with an error if
// ctx ends, or with ErrHistoryPruned if the transaction expired and its outcome is no longer retained.
func (l *Ledger) Wait(ctx context.Context, reference Reference, options WaitOptions) (*Status, error) {
	return (&waiter{ledger: l, reference: reference, options: options}).run(ctx)
}

// waiter follows one transaction, with one round of queries per block.
type waiter struct {
	ledger    *Ledger
	reference Reference
	options   WaitOptions
	// signed is nil if the waiter only observes.
	signed protocol.SignedTransaction

	status         *Status
	nextSubmitTime time.Time
	// heights holds the latest verified height of each ledger.
	heights map[*Ledger]uint64
}

func (w *waiter) run(ctx context.Context) (*Status, error) {
	w.status = &Status{ID: w.reference.ID, State: StateUnknown}
	w.heights = make(map[*Ledger]uint64)
	for {
		status, err := w.queryStatus(ctx)
		if status != nil {
			w.recordStatus(status)
		}
		switch {
		case w.status.State.HasReached(w.options.Until):
			return w.status, nil
		case errors.Is(err, ErrUnavailable):
			err = sleepFor(ctx, hedgeDelay)
		case err == nil:
			err = w.waitForBlock(ctx)
		}
		if err != nil {
			return w.status, err
		}
	}
}

func (w *waiter) queryStatus(ctx context.Context) (*Status, error) {
	if w.status.Included.Height != 0 {
		status := new(*w.status)
		if err := w.ledger.refreshBatch(ctx, batchStatuses{status}); err != nil {
			return nil, err
		}
		return status, nil
	}
	submitErr := w.submitIfDue(ctx)
	getStatus := w.ledger.GetStatus
	if w.options.Until == StateSaved {
		getStatus = w.ledger.GetInclusion
	}
	status, err := getStatus(ctx, w.reference)
	if err != nil || status.Included.Height != 0 {
		return status, err
	}
	if validUntil := w.reference.ValidUntilHeight; status.HistoryIncomplete && validUntil != 0 && w.heights[w.ledger] > validUntil {
		return status, ErrHistoryPruned
	}
	if protocol.GetRejectionCode(submitErr) == protocol.CodeExpired {
		// The statements for StateNotIncluded are about to be available.
		return status, nil
	}
	return status, submitErr
}

// submitIfDue submits the transaction at first, and again whenever a block that should have included
// it has passed.
func (w *waiter) submitIfDue(ctx context.Context) error {
	if w.signed == nil || time.Now().Before(w.nextSubmitTime) {
		return nil
	}
	if !w.nextSubmitTime.IsZero() {
		w.ledger.rotateEndpoint()
	}
	rejections, err := w.ledger.Submit(ctx, w.signed)
	if err != nil {
		return err
	}
	// Rounds run just after blocks, so a block that ends a longer wait had time to include it.
	w.nextSubmitTime = time.Now().Add(min(retryInterval, w.ledger.schedule.BlockInterval))
	return rejections[0]
}

func (w *waiter) recordStatus(status *Status) {
	hasChanged := status.State != w.status.State || status.Refundable != w.status.Refundable
	w.status = status
	if hasChanged && w.options.OnProgress != nil {
		w.options.OnProgress(status)
	}
}

// waitForBlock waits for a new block of either ledger that can change the status.
func (w *waiter) waitForBlock(ctx context.Context) error {
	ledgers := []*Ledger{w.ledger}
	if w.status.State == StateSaved {
		ledgers = append(ledgers, w.ledger.counterparty)
	}
	waitCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	type notice struct {
		ledger *Ledger
		height uint64
	}
	notices := make(chan notice, len(ledgers))
	for _, ledger := range ledgers {
		afterHeight := w.heights[ledger]
		go func() {
			if header, err := ledger.WaitForBlock(waitCtx, afterHeight); err == nil {
				notices <- notice{ledger, header.Height()}
			}
		}()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case latest := <-notices:
		w.heights[latest.ledger] = latest.height
		return nil
	}
}
