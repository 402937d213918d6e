package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

var (
	// ErrPaymentConflict means that the payment ID was used by a payment with another kind, channel, receiver, denom,
	// amount or memo. The status that comes with it is of that payment.
	ErrPaymentConflict = errors.New("the payment ID was used by a different payment")
	// ErrUsedInGenesis means that the network's genesis lists the payment ID as used. No block proves its payment.
	ErrUsedInGenesis = errors.New("the payment ID was used before this network's first block")
	// ErrPaymentUnproven is the ErrUnavailable for a payment ID that a quorum attests as used, in a block that no endpoint
	// serves. The payment may have been made. Retry once an archive with that block is reachable.
	ErrPaymentUnproven = fmt.Errorf("%w, and the payment may have been made", ErrUnavailable)
)

func newConflictError(winner *Status) error {
	return fmt.Errorf("%w: %s %s at height %d", ErrPaymentConflict, winner.Kind, winner.ID, winner.Included.Height)
}

// CancelRequest describes the cancellation of a payment ID.
type CancelRequest struct {
	// ID is the PaymentRequest.ID to cancel.
	ID string
	// FeeDenom may be any denom of the ledger.
	FeeDenom string
	// Fee is paid only if the cancel uses the ID. Zero selects the result of GetPaymentFee, times that of
	// EstimateFeeMultiple.
	Fee protocol.Amount
	// MaxFeeMultiple is that of PaymentRequest.
	MaxFeeMultiple uint64
	// ConfirmUnusual permits a Fee above 1,000 times the lowest, which is otherwise refused with ErrUnusual.
	ConfirmUnusual bool
	// OnRetry is that of WaitOptions, for CancelPayment.
	OnRetry func(cause error)
}

// PaymentResult is the state of one request of PayAll or RunRound.
type PaymentResult struct {
	// Status is never nil. Once it has an Included height, it is that of the one transaction that used the ID.
	Status *Status
	// IsDone means that Status has reached the awaited state or a final one, or that Err is set.
	IsDone bool
	// Err is what Pay would return.
	Err error
}

// PayAllOptions controls PayAll. Its functions may be nil, and are never called concurrently.
type PayAllOptions struct {
	// Until is StateSaved or StateCredited to return before each transfer's state is final.
	Until State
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
func (l *Ledger) Pay(ctx context.Context, signer crypto.Signer, request TransferRequest, options WaitOptions) (*Status, error) {
	return l.NewPaymentLoop(signer).completeOne(ctx, l.newPayment(request), options)
}

// CancelPayment uses request.ID for a transaction that pays nobody, unless a payment uses it first. It returns the
// status of whichever did: StateCancelled, or else the current state of the payment. Its errors are those of Pay,
// except ErrPaymentConflict.
func (l *Ledger) CancelPayment(ctx context.Context, signer crypto.Signer, request CancelRequest) (*Status, error) {
	status, err := l.NewPaymentLoop(signer).completeOne(ctx, l.newCancel(request), WaitOptions{Until: StateSaved, OnRetry: request.OnRetry})
	if errors.Is(err, ErrPaymentConflict) {
		err = nil
	}
	return status, err
}

// PayAll is Pay for any number of requests. It returns one result per request, also with an error, and the failure of
// one request does not affect the others. The error is that of CheckPaymentIDs, of ctx, of signer or of options.OnSigned.
func (l *Ledger) PayAll(
	ctx context.Context, signer crypto.Signer, requests []TransferRequest, options PayAllOptions,
) ([]PaymentResult, error) {
	loop := l.NewPaymentLoop(signer)
	loop.OnSigned = options.OnSigned
	payments := make([]*payment, len(requests))
	for index, request := range requests {
		payments[index] = l.newPayment(request)
	}
	err := loop.completeAll(ctx, payments, options, WaitOptions{Until: options.Until})
	return listResults(payments, options.Until), err
}

// MatchPayment reports whether status, the proven result of a payment ID, is a cancel or the payment that request describes.
func (l *Ledger) MatchPayment(status *Status, request TransferRequest) bool {
	content, err := l.describeRequest(request)
	return err == nil && !content.ConflictsWith(status.getContent())
}

// payment is one request of the payment loop.
type payment struct {
	paymentProgress
	id    protocol.PaymentID
	build func(ctx context.Context) (*protocol.Transaction, error)
	// signed is the latest transaction, or nil.
	signed protocol.SignedTransaction
}

func (l *Ledger) newPayment(request TransferRequest) *payment {
	id, idErr := DerivePaymentID(request.ID)
	content, err := l.describeRequest(request)
	return &payment{
		paymentProgress: paymentProgress{
			content: content, hasFixedFee: !request.Fee.IsZero(), hasFixedTimeout: request.TimeoutHeight != 0,
			status: &Status{State: StateUnknown, PaymentID: id}, failure: errors.Join(idErr, err),
		},
		id:    id,
		build: func(ctx context.Context) (*protocol.Transaction, error) { return l.BuildPayment(ctx, request) },
	}
}

func (l *Ledger) newCancel(request CancelRequest) *payment {
	id, err := DerivePaymentID(request.ID)
	return &payment{
		paymentProgress: paymentProgress{
			content: protocol.GetPaymentContent(new(protocol.CancelPayment)), hasFixedFee: !request.Fee.IsZero(),
			status: &Status{State: StateUnknown, PaymentID: id}, failure: err,
		},
		id:    id,
		build: func(ctx context.Context) (*protocol.Transaction, error) { return l.BuildCancel(ctx, request) },
	}
}

// describeRequest fails if request is invalid whatever the state of the ledgers.
func (l *Ledger) describeRequest(request TransferRequest) (protocol.PaymentContent, error) {
	if !l.isOwnAddress(request.Receiver) {
		parsed, err := request.parsePayment(l.counterparty.ID())
		return protocol.NewPaymentContent(protocol.OperationTransfer, request.ChannelID, &parsed), err
	}
	parsed, err := request.parsePayment(l.ID())
	if err == nil && request.ChannelID != 0 {
		err = protocol.Rejectf(protocol.CodeInvalidField, "channel_id", request.ChannelID, "a payment within ledger %s has no channel", l.ID())
	}
	return protocol.NewPaymentContent(protocol.OperationSend, 0, &parsed), err
}

func (l *Ledger) isOwnAddress(text string) bool {
	_, err := protocol.ParseAddress("receiver", l.ID(), text)
	return err == nil
}

func listResults(payments []*payment, until State) []PaymentResult {
	results := make([]PaymentResult, len(payments))
	for index, p := range payments {
		step, err := p.decideStep(0, until)
		status := new(*p.status)
		if status.limitTo(until); isUnprovenUse(err) {
			// The transaction that this call signed has lost, and the winner is not known.
			status = &Status{State: StateUnknown, PaymentID: p.id, Cause: err}
		}
		results[index] = PaymentResult{Status: status, IsDone: step == stepFinish, Err: err}
	}
	return results
}
