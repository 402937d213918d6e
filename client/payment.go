package client

import (
	"cmp"
	"context"

	"github.com/proofrelay/proofrelay/protocol"
)

// BuildPayment returns the unsigned transaction of request, for Sign or SignWith: a send if the receiver is an address
// of this ledger, and otherwise a transfer.
func (l *Ledger) BuildPayment(ctx context.Context, request TransferRequest) (*protocol.Transaction, error) {
	content, err := l.describeRequest(request)
	if err != nil {
		return nil, err
	}
	return l.buildPaymentTransaction(ctx, content.Kind, request)
}

func (l *Ledger) buildPaymentTransaction(
	ctx context.Context, kind protocol.OperationKind, request TransferRequest,
) (*protocol.Transaction, error) {
	ctx = withCallStart(ctx)
	id, err := l.preparePaymentID(ctx, request.ID)
	if err != nil {
		return nil, err
	}
	var operation protocol.Operation
	if kind == protocol.OperationSend {
		operation, err = l.buildSend(ctx, request.PaymentRequest)
	} else {
		operation, err = l.buildTransfer(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return l.buildTransaction(ctx, operation, envelope{
		duration: request.Validity, sequence: request.Sequence, paymentID: id, confirmUnusual: request.ConfirmUnusual,
	})
}

// BuildCancel returns the unsigned transaction of request, for Sign or SignWith.
func (l *Ledger) BuildCancel(ctx context.Context, request CancelRequest) (*protocol.Transaction, error) {
	ctx = withCallStart(ctx)
	id, err := DerivePaymentID(request.ID)
	if err == nil {
		err = l.checkSigningWithIDs(ctx)
	}
	if err != nil {
		return nil, err
	}
	fee, err := l.selectFee(ctx, &PaymentRequest{ID: request.ID, Denom: request.FeeDenom, Fee: request.Fee, MaxFeeMultiple: request.MaxFeeMultiple})
	if err != nil {
		return nil, err
	}
	cancel := &protocol.CancelPayment{FeeDenom: request.FeeDenom, Fee: fee}
	return l.buildTransaction(ctx, cancel, envelope{paymentID: id, confirmUnusual: request.ConfirmUnusual})
}

// preparePaymentID returns zero for an empty identifier. For any other, it fails unless the ledger accepts payment IDs.
func (l *Ledger) preparePaymentID(ctx context.Context, identifier string) (protocol.PaymentID, error) {
	if identifier == "" {
		return protocol.PaymentID{}, nil
	}
	id, err := DerivePaymentID(identifier)
	if err != nil {
		return id, err
	}
	return id, l.checkSigningWithIDs(ctx)
}

// refuseID keeps a caller from signing an operation in the belief that it carries the ID of r.
func (r *PaymentRequest) refuseID() error {
	if r.ID == "" {
		return nil
	}
	return protocol.Rejectf(protocol.CodeInvalidField, "id", r.ID,
		"is part of a transaction and not of its operation; use BuildPayment, or MultisigOptions.ID")
}

// BuildTransfer checks request against both ledgers' parameters and returns its operation. It refuses a transfer
// that the destination's parameters would decline, which could only wait for its refund. See also CheckTransfer.
// An operation cannot hold request.ID, so that needs BuildPayment.
func (l *Ledger) BuildTransfer(ctx context.Context, request TransferRequest) (*protocol.Transfer, error) {
	if err := request.refuseID(); err != nil {
		return nil, err
	}
	ctx = withCallStart(ctx)
	transfer, err := l.buildTransfer(ctx, request)
	if err == nil {
		err = l.checkOperation(ctx, &request.PaymentRequest, transfer)
	}
	if err != nil {
		return nil, err
	}
	return transfer, nil
}

func (l *Ledger) buildTransfer(ctx context.Context, request TransferRequest) (*protocol.Transfer, error) {
	payment, err := l.buildPayment(ctx, request.PaymentRequest, l.counterparty.ID())
	if err != nil {
		return nil, err
	}
	if _, err := l.counterparty.checkInbound(ctx, &payment); err != nil {
		return nil, err
	}
	transfer := &protocol.Transfer{Payment: payment, ChannelID: request.ChannelID, TimeoutHeight: request.TimeoutHeight}
	if transfer.TimeoutHeight == 0 {
		transfer.TimeoutHeight, err = l.counterparty.ComputeTimeoutHeight(ctx, cmp.Or(request.Timeout, DefaultTimeout))
	}
	if err != nil {
		return nil, err
	}
	return transfer, nil
}

// BuildSend checks request against the ledger's parameters and returns its operation. request.ID needs BuildPayment.
func (l *Ledger) BuildSend(ctx context.Context, request PaymentRequest) (*protocol.Send, error) {
	if err := request.refuseID(); err != nil {
		return nil, err
	}
	ctx = withCallStart(ctx)
	send, err := l.buildSend(ctx, request)
	if err == nil {
		err = l.checkOperation(ctx, &request, send)
	}
	if err != nil {
		return nil, err
	}
	return send, nil
}

func (l *Ledger) buildSend(ctx context.Context, request PaymentRequest) (*protocol.Send, error) {
	payment, err := l.buildPayment(ctx, request, l.ID())
	if err != nil {
		return nil, err
	}
	return &protocol.Send{Payment: payment}, nil
}

func (l *Ledger) buildPayment(
	ctx context.Context, request PaymentRequest, receiverLedgerID string,
) (protocol.Payment, error) {
	payment, err := request.parsePayment(receiverLedgerID)
	if err == nil {
		payment.Fee, err = l.selectFee(ctx, &request)
	}
	if err != nil {
		return payment, err
	}
	return payment, payment.Validate()
}

// parsePayment applies the rules that need no request.
func (r *PaymentRequest) parsePayment(receiverLedgerID string) (protocol.Payment, error) {
	receiver, err := protocol.ParseAddress("receiver", receiverLedgerID, r.Receiver)
	payment := protocol.Payment{Receiver: receiver, Denom: r.Denom, Amount: r.Amount, Fee: r.Fee, Memo: r.Memo}
	return payment, cmp.Or(err, payment.Validate(), payment.ValidateMemoCharacters())
}

// selectFee returns request.Fee, or its default for a single key.
func (l *Ledger) selectFee(ctx context.Context, request *PaymentRequest) (protocol.Amount, error) {
	minimumFee, err := l.getSigningFee(ctx, request)
	if err != nil {
		return protocol.Amount{}, err
	}
	requiredFee, err := multiplyFee(request.Denom, minimumFee, protocol.CountMinimumFees(1, request.ID != ""))
	fee := request.Fee
	switch {
	case err == nil && fee.IsZero():
		return l.EstimateFee(ctx, requiredFee, request.MaxFeeMultiple)
	case err != nil || fee.Cmp(requiredFee) >= 0:
		return fee, err
	case request.ID != "":
		return fee, protocol.Rejectf(protocol.CodeFeeTooLow, "fee", fee,
			"a transaction with an ID pays twice the minimum fee of denom %s, which is %s in all", request.Denom, requiredFee)
	default:
		return fee, protocol.Rejectf(protocol.CodeFeeTooLow, "fee", fee, "the minimum fee of denom %s is %s", request.Denom, minimumFee)
	}
}

func multiplyFee(denom string, minimumFee protocol.Amount, feeCount uint64) (protocol.Amount, error) {
	fee, ok := minimumFee.Mul(feeCount)
	if !ok {
		return fee, protocol.Rejectf(protocol.CodeFeeTooLow, "denom", denom, "%d times its minimum fee overflows", feeCount)
	}
	return fee, nil
}

// GetPaymentFee returns the lowest fee of a single key's payment with an ID, or of its cancel.
func (l *Ledger) GetPaymentFee(ctx context.Context, denom string) (protocol.Amount, error) {
	minimumFee, err := l.GetMinimumFee(ctx, denom)
	if err != nil {
		return protocol.Amount{}, err
	}
	return multiplyFee(denom, minimumFee, protocol.CountMinimumFees(1, true))
}

// GetMinimumFee returns the minimum fee of denom in GetParameters, or an error if the ledger has no such denom.
func (l *Ledger) GetMinimumFee(ctx context.Context, denom string) (protocol.Amount, error) {
	parameters, err := l.GetParameters(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	return findMinimumFee(l.ID(), parameters, denom)
}

func findMinimumFee(ledgerID string, parameters *protocol.LedgerParameters, denom string) (protocol.Amount, error) {
	if listed := parameters.FindDenom(denom); listed != nil {
		return listed.MinimumFee, nil
	}
	names := make([]string, len(parameters.Denoms))
	for index := range names {
		names[index] = parameters.Denoms[index].Name
	}
	return protocol.Amount{}, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denom, "ledger %s has only %q",
		ledgerID, names)
}

// getSigningFee is GetMinimumFee at the tip for which request is signed. Retired keys can forge that tip, and any
// relayer can collect the fee, so only a confirmed tip raises the default fee above the last known minimum.
func (l *Ledger) getSigningFee(ctx context.Context, request *PaymentRequest) (protocol.Amount, error) {
	tip, err := l.getSigningTip(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	fee, err := findMinimumFee(l.ID(), tip.value, request.Denom)
	if err != nil || !request.Fee.IsZero() {
		return fee, err
	}
	if known := l.findKnownDenom(request.Denom); known == nil || fee.Cmp(known.MinimumFee) > 0 {
		return l.GetMinimumFee(ctx, request.Denom)
	}
	return fee, nil
}

// findKnownDenom returns the last confirmed parameters of the denom name, or else those of the network file, or nil.
func (l *Ledger) findKnownDenom(name string) *protocol.DenomParameters {
	if proven := l.tipCache.provenParameters.Load(); proven != nil {
		return proven.FindDenom(name)
	}
	return l.getListedParameters().FindDenom(name)
}
