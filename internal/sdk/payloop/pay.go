package payloop

import (
	"context"
	"crypto"
	"errors"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/internal/sdk/txwait"
	"github.com/proofrelay/proofrelay/protocol"
)

// PaymentResult is the state of one request of PayAll or RunRound.
type PaymentResult struct {
	// Status is never nil. Once it has an Included height, it is that of the one transaction that used the ID.
	Status *txstatus.Status
	// IsDone means that Status has reached the awaited state or a final one, or that Err is set.
	IsDone bool
	// Err is what Pay would return.
	Err error
}

// PayAllOptions controls PayAll. Its functions may be nil, and are never called concurrently.
type PayAllOptions struct {
	// Until is StateSaved or StateCredited to return before each transfer's state is final.
	Until txstatus.State
	// OnSigned gets new transactions, and the indexes of their requests, before they are submitted. With an error they are
	// discarded, and PayAll ends unless it matches ErrUnavailable.
	OnSigned func(ctx context.Context, indexes []int, transactions []protocol.SignedTransaction) error
	// OnProgress is called about once per block, with the outage that interrupted that round, if any.
	OnProgress func(results []PaymentResult, outage error)
}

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
func Pay(ctx context.Context, submitter *txwait.Submitter, signer crypto.Signer, request txbuild.TransferRequest, options txwait.WaitOptions) (*txstatus.Status, error) {
	return PayInLoop(ctx, NewPaymentLoop(submitter, signer), request, options)
}

// CancelPayment uses request.ID for a transaction that pays nobody, unless a payment uses it first. It returns the
// status of whichever did: StateCancelled, or else the current state of the payment. If request.ID is not in its normalized
// spelling, it cancels that spelling too, for a second fee. Its errors are those of Pay, but it has ErrPaymentConflict only in the
// cases that PaymentRequest.ExactID describes.
func CancelPayment(ctx context.Context, submitter *txwait.Submitter, signer crypto.Signer, request txbuild.CancelRequest) (*txstatus.Status, error) {
	return CancelInLoop(ctx, NewPaymentLoop(submitter, signer), request)
}

// PayInLoop is Pay with the Resolver of loop.
func PayInLoop(ctx context.Context, loop *PaymentLoop, request txbuild.TransferRequest, options txwait.WaitOptions) (*txstatus.Status, error) {
	return loop.completeOne(ctx, newPayment(loop.ledger, request), options)
}

// CancelInLoop is CancelPayment with the Resolver of loop.
func CancelInLoop(ctx context.Context, loop *PaymentLoop, request txbuild.CancelRequest) (*txstatus.Status, error) {
	cancel := newCancel(loop.ledger, request)
	status, err := loop.completeOne(ctx, cancel, txwait.WaitOptions{Until: txstatus.StateSaved, OnRetry: request.OnRetry})
	if errors.Is(err, sdkerr.ErrPaymentConflict) && cancel.failure == nil {
		err = nil
	}
	return status, err
}

// PayAll is Pay for any number of requests. It returns one result per request, also with an error, and the failure of
// one request does not affect the others. The error is that of CheckPaymentIDs, of ctx, of signer or of options.OnSigned.
func PayAll(
	ctx context.Context, submitter *txwait.Submitter, signer crypto.Signer, requests []txbuild.TransferRequest, options PayAllOptions,
) ([]PaymentResult, error) {
	loop := NewPaymentLoop(submitter, signer)
	loop.OnSigned = options.OnSigned
	payments := make([]*payment, len(requests))
	for index, request := range requests {
		payments[index] = newPayment(submitter.Ledger, request)
	}
	err := loop.completeAll(ctx, payments, options, txwait.WaitOptions{Until: options.Until})
	return listResults(payments, options.Until), err
}

// MatchPayment reports whether status, the proven result of a payment ID, is a cancel or the payment that request describes.
func MatchPayment(l *chain.Ledger, status *txstatus.Status, request txbuild.TransferRequest) bool {
	content, err := txbuild.DescribeRequest(l, request)
	return err == nil && !content.ConflictsWith(txstatus.GetContent(status))
}

// payment is one request of the payment loop.
type payment struct {
	paymentProgress
	id    protocol.PaymentID
	build func(ctx context.Context) (*protocol.Transaction, error)
	// signed is the latest transaction, or nil.
	signed protocol.SignedTransaction
	// text is nil if the request has ExactID.
	text *textProgress
	// feeDenoms is set if the loop selects the denom of the fee.
	feeDenoms *feeDenoms
}

func newPayment(l *chain.Ledger, request txbuild.TransferRequest) *payment {
	id, idErr := txstatus.DerivePaymentID(request.ID)
	content, err := txbuild.DescribeRequest(l, request)
	p := &payment{
		paymentProgress: paymentProgress{
			content: content, hasFixedFee: !request.Fee.IsZero(), hasFixedTimeout: request.TimeoutHeight != 0,
			status: &txstatus.Status{State: txstatus.StateUnknown, PaymentID: id}, failure: errors.Join(idErr, err),
		},
		id: id,
	}
	if !request.ExactID {
		p.text = &textProgress{
			text: request.ID, identifier: request.ID, request: &request,
			cancel: txbuild.CancelRequest{FeeDenom: request.Denom, MaxFeeMultiple: request.MaxFeeMultiple},
		}
	}
	p.build = func(ctx context.Context) (*protocol.Transaction, error) {
		selected := request
		if p.text != nil {
			selected.ID = p.text.identifier
		}
		return txbuild.BuildPayment(ctx, l, selected)
	}
	return p
}

func newCancel(l *chain.Ledger, request txbuild.CancelRequest) *payment {
	id, err := txstatus.DerivePaymentID(request.ID)
	p := &payment{
		paymentProgress: paymentProgress{
			content: protocol.GetPaymentContent(new(protocol.CancelPayment)), hasFixedFee: !request.Fee.IsZero(),
			status: &txstatus.Status{State: txstatus.StateUnknown, PaymentID: id}, failure: err,
		},
		id:    id,
		build: func(ctx context.Context) (*protocol.Transaction, error) { return txbuild.BuildCancel(ctx, l, request) },
	}
	if !request.ExactID {
		p.text = &textProgress{text: request.ID, cancel: request}
	}
	return p
}

func listResults(payments []*payment, until txstatus.State) []PaymentResult {
	results := make([]PaymentResult, len(payments))
	for index, p := range payments {
		step, err := p.decideStep(0, until)
		status := new(*p.status)
		if txstatus.LimitToState(status, until); sdkerr.IsUnprovenUse(err) || (step == stepResolve && p.isUsed()) {
			// The transaction that this call signed has lost, and the result for its text is not known.
			status = &txstatus.Status{State: txstatus.StateUnknown, PaymentID: p.id, Cause: err}
		}
		results[index] = PaymentResult{Status: status, IsDone: step == stepFinish, Err: err}
	}
	return results
}
