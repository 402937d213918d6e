package client

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/protocol"
)

// A transaction with a payment ID loses if another transaction uses that ID first. The loser's own fate, that it is
// never executed, would invite its sender to pay again, so a query or a wait for it reports the winner instead.
//
// A wait looks up the ID only once an endpoint claims that it is used or pending, or if the wait submits nothing and so
// gets no such claim. A payment without a competitor therefore sends the same requests as one without an ID.

// replacedError ends the wait for a transaction that has lost. status is the result of describeLoser.
type replacedError struct{ status *Status }

func (e *replacedError) Error() string { return "another transaction has used the payment ID" }

// describeLoser returns the status of loser, whose payment ID winner has used.
func describeLoser(id protocol.Hash, loser *protocol.Transaction, winner *Status) *Status {
	if protocol.GetPaymentContent(loser.Operation).ConflictsWith(winner.getContent()) {
		return &Status{ID: id, State: StateConflict, PaymentID: loser.PaymentID, Winner: winner}
	}
	return winner
}

// decodePayment returns the transaction of r if that is known and has a payment ID, and otherwise nil.
func (r Reference) decodePayment() *protocol.Transaction {
	if transaction := r.decodeTransaction(); transaction != nil && !transaction.PaymentID.IsZero() {
		return transaction
	}
	return nil
}

// addWinners replaces the status of each of references that has lost its payment ID. It must follow the queries that
// gave statuses, so that StateNotIncluded stands only for an ID that was still unused after the expiry.
func (l *Ledger) addWinners(ctx context.Context, references []Reference, statuses []*Status) error {
	indexesBySender := make(map[protocol.Address][]int)
	transactions := make(map[int]*protocol.Transaction)
	for index, reference := range references {
		if reference.signedBytes == "" {
			continue
		}
		if transaction := reference.decodePayment(); transaction != nil {
			if statuses[index].PaymentID = transaction.PaymentID; statuses[index].Included.Height == 0 {
				transactions[index] = transaction
				indexesBySender[transaction.Sender()] = append(indexesBySender[transaction.Sender()], index)
			}
		}
	}
	for sender, indexes := range indexesBySender {
		ids := make([]protocol.PaymentID, len(indexes))
		for position, index := range indexes {
			ids[position] = transactions[index].PaymentID
		}
		found, err := l.FindPayments(ctx, sender, ids)
		for position, index := range indexes {
			switch status := found[position]; {
			case status != nil && status.Included.Height != 0:
				statuses[index] = describeLoser(references[index].ID, transactions[index], status)
			case status != nil:
				statuses[index].UnusedHeight = status.UnusedHeight
				if status.UnusedHeight >= transactions[index].ValidUntilHeight {
					statuses[index].setState(StateNotIncluded)
				}
			case protocol.GetRejectionCode(err) == protocol.CodeUpgradePending: // No ID is used yet.
			case statuses[index].State == StateNotIncluded || !errors.Is(err, ErrUnavailable):
				return err
			}
		}
	}
	return nil
}

// runWait is waiter.run, but continues with the winner if the transaction loses its payment ID.
func (w *waiter) runWait(ctx context.Context) (*Status, error) {
	if w.payment = w.reference.decodePayment(); w.payment == nil {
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
	if isUnprovenUse(err) && status.Included.Height == 0 {
		status.setState(StateUnknown)
		status.Cause = err
	}
	if cancel, isCancel := w.payment.Operation.(*protocol.CancelPayment); isCancel && status.State == StateCancelled && status.ID == w.reference.ID {
		// The inclusion proves the ID, which covers these fields.
		status.setRecord(&protocol.RecordedPayment{Sender: w.payment.Sender(), PaymentID: status.PaymentID, Kind: status.Kind, Cancel: *cancel})
	}
	return status, err
}

func (w *waiter) followWinner(ctx context.Context, winner *Status) (*Status, error) {
	if winner.State == StateConflict {
		return winner.Winner, newConflictError(winner.Winner)
	}
	winner.limitTo(w.options.Until)
	if w.options.OnProgress != nil {
		w.options.OnProgress(new(*winner))
	}
	if winner.State.HasReached(w.options.Until) {
		return winner, nil
	}
	return (&waiter{ledger: w.ledger, reference: Reference{ID: winner.ID}, options: w.options, known: winner}).run(ctx)
}

// waitForWinner looks up the payment ID now and after each block. It returns the error with which the wait must end.
// If the waiter's own transaction wins, that is the end of ctx.
func (w *waiter) waitForWinner(ctx context.Context) error {
	var backoff endpoints.Backoff
	for ctx.Err() == nil && w.status.Load().Included.Height == 0 {
		found, err := w.ledger.FindPayments(ctx, w.payment.Sender(), []protocol.PaymentID{w.payment.PaymentID})
		switch status := found[0]; {
		case isUnprovenUse(err):
			return err
		case err != nil:
			_ = sleepFor(ctx, backoff.RecordFailure(endpoints.MaxOutageBackoff)) // The loop ends with ctx.
		case status.Included.Height == 0:
			_, _ = w.ledger.WaitForBlock(ctx, status.UnusedHeight) // The next lookup has the same error.
		case status.ID != w.reference.ID:
			return &replacedError{describeLoser(w.reference.ID, w.payment, status)}
		default:
			<-ctx.Done()
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// isUnprovenUse reports whether err says that a quorum attests an ID as used, and that no block proves its payment.
func isUnprovenUse(err error) bool {
	return errors.Is(err, ErrUsedInGenesis) || errors.Is(err, ErrPaymentUnproven)
}

// recordClaim starts the lookups if an endpoint's rejection of the transaction names its payment ID.
func (w *waiter) recordClaim(rejection error) {
	if w.payment != nil && isPaymentIDClaim(protocol.GetRejectionCode(rejection)) {
		w.startLookups()
	}
}
