package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/txwait"
	"github.com/proofrelay/proofrelay/protocol"
)

// Submit passes transactions, in order, to one validator's pool. rejections has one entry per
// transaction: nil if a validator accepted it, and otherwise the *protocol.Rejection of a quorum.
// One that only asks for a later attempt, during an overload, a disagreement or a protocol upgrade, also matches
// ErrUnavailable. Submit waits up to 10 s per request for a ledger that refuses all of it as overloaded.
//
// No result of Submit is final. An accepted transaction can be lost with its validator, and one that
// was rejected, or whose request failed, can still be executed until its valid_until_height. Submit
// the same bytes again at any time, but sign a replacement only after StateNotIncluded.
func (l *Ledger) Submit(
	ctx context.Context, transactions ...protocol.SignedTransaction,
) (rejections []error, err error) {
	return l.inner.Submit(ctx, transactions...)
}

// WaitOptions controls Wait and SubmitAndWait.
//
//	type WaitOptions struct {
//		// Until is StateSaved or StateCredited to return before a transfer's state is final.
//		Until State
//		// OnProgress, if set, is called whenever State, Refundable or Decline changes. Without it, a gateway may report
//		// a transfer's inclusion only with its credit, so a wait that is cancelled in between returns StatePending.
//		OnProgress func(status *Status)
//		// OnRetry, if set, is called whenever an endpoint fails or refuses a transaction that is not included yet, for example
//		// in an overload, or keeps it while the ledger is stalled. The call continues. OnRetry and OnProgress are never
//		// called concurrently.
//		OnRetry func(cause error)
//	}
type WaitOptions = txwait.WaitOptions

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
	return l.submitter.SubmitAndWait(ctx, signed, options)
}

// Wait returns once the transaction has reached options.Until or a final state, which the caller
// must check. It waits through stalls and outages. It returns the last known status with an error if
// ctx ends, or with ErrHistoryPruned if the transaction's outcome is no longer retained.
func (l *Ledger) Wait(ctx context.Context, reference Reference, options WaitOptions) (*Status, error) {
	return txwait.Wait(ctx, l.inner, reference, options)
}
