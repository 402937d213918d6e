package txwait

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txquery"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// A transaction with a payment ID loses if another transaction uses that ID first. The loser's own fate, that it is
// never executed, would invite its sender to pay again, so a query or a wait for it reports the winner instead.
//
// A wait looks up the ID only once an endpoint claims that it is used or pending, or if the wait submits nothing and so
// gets no such claim. A payment without a competitor therefore sends the same requests as one without an ID.

// replacedError ends the wait for a transaction that has lost. status is the result of DescribeLoser.
type replacedError struct{ status *txstatus.Status }

func (e *replacedError) Error() string { return "another transaction has used the payment ID" }

// runWait is waiter.run, but continues with the winner if the transaction loses its payment ID.
func (w *waiter) runWait(ctx context.Context) (*txstatus.Status, error) {
	if w.payment = txstatus.DecodePayment(w.reference); w.payment == nil {
		return w.run(ctx)
	}
	waitCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w.startLookups = func() { w.lookupsOnce.Do(func() { go func() { cancel(w.waitForWinner(waitCtx)) }() }) }
	status, err := w.run(waitCtx)
	if err != nil && waitCtx.Err() != nil && ctx.Err() == nil {
		err = context.Cause(waitCtx)
	}
	if replaced, isReplaced := errors.AsType[*replacedError](err); isReplaced {
		cancel(nil)
		status, err = w.followWinner(ctx, replaced.status)
	}
	status.PaymentID = w.payment.PaymentID
	if sdkerr.IsUnprovenUse(err) && status.Included.Height == 0 {
		txstatus.SetState(status, txstatus.StateUnknown)
		status.Cause = err
	}
	if cancel, isCancel := w.payment.Operation.(*protocol.CancelPayment); isCancel && status.State == txstatus.StateCancelled && status.ID == w.reference.ID {
		// The inclusion proves the ID, which covers these fields.
		txstatus.SetRecord(status, &protocol.RecordedPayment{Sender: w.payment.Sender(), PaymentID: status.PaymentID, Kind: status.Kind, Cancel: *cancel})
	}
	return status, err
}

func (w *waiter) followWinner(ctx context.Context, winner *txstatus.Status) (*txstatus.Status, error) {
	if winner.State == txstatus.StateConflict {
		return winner.Winner, txstatus.NewConflictError(winner.Winner)
	}
	txstatus.LimitToState(winner, w.options.Until)
	if w.options.OnProgress != nil {
		w.options.OnProgress(new(*winner))
	}
	if winner.State.HasReached(w.options.Until) {
		return winner, nil
	}
	return (&waiter{ledger: w.ledger, reference: txstatus.Reference{ID: winner.ID}, options: w.options, known: winner}).run(ctx)
}

// waitForWinner looks up the payment ID now and after each block. It returns the error with which the wait must end.
// If the waiter's own transaction wins, that is the end of ctx.
func (w *waiter) waitForWinner(ctx context.Context) error {
	var backoff endpoints.Backoff
	for ctx.Err() == nil && w.status.Load().Included.Height == 0 {
		found, err := txquery.FindPayments(ctx, w.ledger, w.payment.Sender(), []protocol.PaymentID{w.payment.PaymentID})
		switch status := found[0]; {
		case sdkerr.IsUnprovenUse(err):
			return err
		case err != nil:
			_ = remote.SleepFor(ctx, backoff.RecordFailure(endpoints.MaxOutageBackoff)) // The loop ends with ctx.
		case status.Included.Height == 0:
			_, _ = w.ledger.WaitForBlock(ctx, status.UnusedHeight) // The next lookup has the same error.
		case status.ID != w.reference.ID:
			return &replacedError{txstatus.DescribeLoser(w.reference.ID, w.payment, status)}
		default:
			<-ctx.Done()
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// recordClaim starts the lookups if an endpoint's rejection of the transaction names its payment ID.
func (w *waiter) recordClaim(rejection error) {
	if w.payment != nil && txstatus.IsPaymentIDClaim(protocol.GetRejectionCode(rejection)) {
		w.startLookups()
	}
}
