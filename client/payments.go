package client

import (
	"context"
	"crypto"

	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// DerivePaymentID returns the payment ID of identifier, which must be valid UTF-8 and not empty.
func DerivePaymentID(identifier string) (protocol.PaymentID, error) {
	return txstatus.DerivePaymentID(identifier)
}

// CheckPaymentIDs returns nil if the ledger's next block accepts payment IDs. An upgraded ledger does that from five
// minutes after it activated protocol version 4. Until then no ID is used, and the error is a *protocol.Rejection with
// protocol.CodeUpgradePending, which matches ErrUnavailable. After one success the call sends no request.
func (l *Ledger) CheckPaymentIDs(ctx context.Context) error {
	return l.inner.CheckPaymentIDs(ctx)
}

// PaymentResult is the state of one request of PayAll or RunRound.
//
//	type PaymentResult struct {
//		// Status is never nil. Once it has an Included height, it is that of the one transaction that used the ID.
//		Status *Status
//		// IsDone means that Status has reached the awaited state or a final one, or that Err is set.
//		IsDone bool
//		// Err is what Pay would return.
//		Err error
//	}
type PaymentResult = payloop.PaymentResult

// PayAllOptions controls PayAll. Its functions may be nil, and are never called concurrently.
//
//	type PayAllOptions struct {
//		// Until is StateSaved or StateCredited to return before each transfer's state is final.
//		Until State
//		// OnSigned gets new transactions, and the indexes of their requests, before they are submitted. With an error they are
//		// discarded, and PayAll ends unless it matches ErrUnavailable.
//		OnSigned func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
//		// OnProgress is called about once per block, with the outage that interrupted that round, if any.
//		OnProgress func(results []PaymentResult, outage error)
//	}
type PayAllOptions = payloop.PayAllOptions

// Pay makes the payment request.ID at most once, however often and from however many processes it is called. The
// payment is a send if the receiver is an address of this ledger, and otherwise a transfer. Pay signs and submits it,
// signs it again after an expiry, and waits through outages. A call with a higher Fee speeds up a pending payment.
//
// The result is the proven status of the one transaction that used the ID, which may be an earlier call's. The caller
// must check its State: StateCancelled and StateRefunded are final, and paying again then takes a new ID.
//
// The status is never nil. Of the errors, only ErrPaymentConflict and ErrUsedInGenesis are final. The others are a
// *protocol.Rejection, ErrPaymentUnproven, ErrHistoryPruned, and those of CheckPaymentIDs and of ctx. After them, a
// transaction with this ID may have executed or still execute, so repeat the call with the same ID or call CancelPayment.
func (l *Ledger) Pay(ctx context.Context, signer crypto.Signer, request TransferRequest, options WaitOptions) (*Status, error) {
	return payloop.Pay(ctx, &l.submitter, signer, request, options)
}

// CancelPayment uses request.ID for a transaction that pays nobody, unless a payment uses it first. It returns the
// status of whichever did: StateCancelled, or else the current state of the payment. If request.ID is not in its normalized
// spelling, it cancels that spelling too, for a second fee. Its errors are those of Pay, but it has ErrPaymentConflict only in the
// cases that PaymentRequest.ExactID describes.
func (l *Ledger) CancelPayment(ctx context.Context, signer crypto.Signer, request CancelRequest) (*Status, error) {
	return payloop.CancelPayment(ctx, &l.submitter, signer, request)
}

// PayAll is Pay for any number of requests. It returns one result per request, also with an error, and the failure of
// one request does not affect the others. The error is that of CheckPaymentIDs, of ctx, of signer or of options.OnSigned.
func (l *Ledger) PayAll(
	ctx context.Context, signer crypto.Signer, requests []TransferRequest, options PayAllOptions,
) ([]PaymentResult, error) {
	return payloop.PayAll(ctx, &l.submitter, signer, requests, options)
}

// MatchPayment reports whether status, the proven result of a payment ID, is a cancel or the payment that request describes.
func (l *Ledger) MatchPayment(status *Status, request TransferRequest) bool {
	return payloop.MatchPayment(l.inner, status, request)
}

// PaymentLoop is PayAll in steps, for a service whose payments arrive continuously. It is not safe for concurrent use.
//
//	type PaymentLoop struct {
//		// OnSigned is that of PayAllOptions.
//		OnSigned func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
//		// OnPrepared is OnSigned for the claims and cancels that a request needs if its ID has several payment IDs.
//		OnPrepared func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
//		// Resolver is set by this module's own programs. Others leave it nil.
//		Resolver *Resolver
//		// contains filtered or unexported fields
//	}
//
//	// RunRound advances requests for about one block, and returns one result for each, also with an error. Pass a request
//	// again until it IsDone. An error that matches ErrUnavailable or protocol.ErrSignerUnavailable is an outage. ctx may
//	// interrupt a round at any time.
//	func (loop *PaymentLoop) RunRound(ctx context.Context, requests []TransferRequest, until State) ([]PaymentResult, error)
//
//	// RunTrackedRound is RunRound for payments.
//	func (loop *PaymentLoop) RunTrackedRound(ctx context.Context, payments []TrackedPayment, until State) ([]PaymentResult, error)
//
//	// SubmitTracked signs and submits those of payments that are due, and waits for no block. It looks up only texts with several
//	// slots, so the caller should know that most IDs are unused. RunTrackedRound repeats whatever fails.
//	func (loop *PaymentLoop) SubmitTracked(ctx context.Context, payments []TrackedPayment) error
type PaymentLoop = payloop.PaymentLoop

// NewPaymentLoop returns a loop that pays from the account of signer.
func (l *Ledger) NewPaymentLoop(signer crypto.Signer) *PaymentLoop {
	return payloop.NewPaymentLoop(&l.submitter, signer)
}

// TrackedPayment is the progress of one payment or cancellation, for a service that splits the payment loop among goroutines. One
// submits new payments at once, while another waits for the block of earlier ones. Only one call may have it at a time.
type TrackedPayment = payloop.TrackedPayment

// TrackPayment returns a payment that is not signed yet.
func (l *Ledger) TrackPayment(request TransferRequest) TrackedPayment {
	return payloop.TrackPayment(l.inner, request)
}

// TrackCancel returns a cancellation that is not signed yet. If a payment uses its ID first, its result has ErrPaymentConflict.
func (l *Ledger) TrackCancel(request CancelRequest) TrackedPayment {
	return payloop.TrackCancel(l.inner, request)
}
