package txbuild

import (
	"cmp"
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/protocol"
)

// BuildPayment returns the unsigned transaction of request, for Sign or SignWith: a send if the receiver is an address
// of this ledger, and otherwise a transfer.
func BuildPayment(ctx context.Context, l *chain.Ledger, request TransferRequest) (*protocol.Transaction, error) {
	content, err := DescribeRequest(l, request)
	if err != nil {
		return nil, err
	}
	return buildPaymentTransaction(ctx, l, content.Kind, request)
}

func buildPaymentTransaction(
	ctx context.Context, l *chain.Ledger, kind protocol.OperationKind, request TransferRequest,
) (*protocol.Transaction, error) {
	ctx = chain.WithCallStart(ctx)
	id, err := preparePaymentID(ctx, l, request.ID)
	if err != nil {
		return nil, err
	}
	var operation protocol.Operation
	if kind == protocol.OperationSend {
		operation, err = buildSend(ctx, l, request.PaymentRequest)
	} else {
		operation, err = buildTransfer(ctx, l, request)
	}
	if err != nil {
		return nil, err
	}
	return buildTransaction(ctx, l, operation, envelope{
		duration: request.Validity, sequence: request.Sequence, paymentID: id, confirmUnusual: request.ConfirmUnusual,
	})
}

// BuildCancel returns the unsigned transaction of request, for Sign or SignWith.
func BuildCancel(ctx context.Context, l *chain.Ledger, request CancelRequest) (*protocol.Transaction, error) {
	ctx = chain.WithCallStart(ctx)
	id, err := txstatus.DerivePaymentID(request.ID)
	if err == nil {
		err = l.CheckSigningWithIDs(ctx)
	}
	if err != nil {
		return nil, err
	}
	fee, err := selectFee(ctx, l, &PaymentRequest{ID: request.ID, Denom: request.FeeDenom, Fee: request.Fee, MaxFeeMultiple: request.MaxFeeMultiple})
	if err != nil {
		return nil, err
	}
	cancel := &protocol.CancelPayment{FeeDenom: request.FeeDenom, Fee: fee}
	return buildTransaction(ctx, l, cancel, envelope{paymentID: id, confirmUnusual: request.ConfirmUnusual})
}

// preparePaymentID returns zero for an empty identifier. For any other, it fails unless the ledger accepts payment IDs.
func preparePaymentID(ctx context.Context, l *chain.Ledger, identifier string) (protocol.PaymentID, error) {
	if identifier == "" {
		return protocol.PaymentID{}, nil
	}
	id, err := txstatus.DerivePaymentID(identifier)
	if err != nil {
		return id, err
	}
	return id, l.CheckSigningWithIDs(ctx)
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
func BuildTransfer(ctx context.Context, l *chain.Ledger, request TransferRequest) (*protocol.Transfer, error) {
	if err := request.refuseID(); err != nil {
		return nil, err
	}
	ctx = chain.WithCallStart(ctx)
	transfer, err := buildTransfer(ctx, l, request)
	if err == nil {
		err = checkOperation(ctx, l, &request.PaymentRequest, transfer)
	}
	if err != nil {
		return nil, err
	}
	return transfer, nil
}

func buildTransfer(ctx context.Context, l *chain.Ledger, request TransferRequest) (*protocol.Transfer, error) {
	payment, err := buildPayment(ctx, l, request.PaymentRequest, l.Counterparty().ID())
	if err != nil {
		return nil, err
	}
	if _, err := checkInbound(ctx, l.Counterparty(), &payment); err != nil {
		return nil, err
	}
	transfer := &protocol.Transfer{Payment: payment, ChannelID: request.ChannelID, TimeoutHeight: request.TimeoutHeight}
	if transfer.TimeoutHeight == 0 {
		transfer.TimeoutHeight, err = ComputeTimeoutHeight(ctx, l.Counterparty(), cmp.Or(request.Timeout, DefaultTimeout))
	}
	if err != nil {
		return nil, err
	}
	return transfer, nil
}

// BuildSend checks request against the ledger's parameters and returns its operation. request.ID needs BuildPayment.
func BuildSend(ctx context.Context, l *chain.Ledger, request PaymentRequest) (*protocol.Send, error) {
	if err := request.refuseID(); err != nil {
		return nil, err
	}
	ctx = chain.WithCallStart(ctx)
	send, err := buildSend(ctx, l, request)
	if err == nil {
		err = checkOperation(ctx, l, &request, send)
	}
	if err != nil {
		return nil, err
	}
	return send, nil
}

func buildSend(ctx context.Context, l *chain.Ledger, request PaymentRequest) (*protocol.Send, error) {
	payment, err := buildPayment(ctx, l, request, l.ID())
	if err != nil {
		return nil, err
	}
	return &protocol.Send{Payment: payment}, nil
}

func buildPayment(
	ctx context.Context, l *chain.Ledger, request PaymentRequest, receiverLedgerID string,
) (protocol.Payment, error) {
	payment, err := request.parsePayment(receiverLedgerID)
	if err == nil {
		payment.Fee, err = selectFee(ctx, l, &request)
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
func selectFee(ctx context.Context, l *chain.Ledger, request *PaymentRequest) (protocol.Amount, error) {
	minimumFee, err := getSigningFee(ctx, l, request)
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
func GetPaymentFee(ctx context.Context, l *chain.Ledger, denom string) (protocol.Amount, error) {
	minimumFee, err := l.GetMinimumFee(ctx, denom)
	if err != nil {
		return protocol.Amount{}, err
	}
	return multiplyFee(denom, minimumFee, protocol.CountMinimumFees(1, true))
}

// GetDefaultPaymentFee returns the fee with which a single key's payment with an ID, or its cancel, is signed by default now.
func GetDefaultPaymentFee(ctx context.Context, l *chain.Ledger, denom string, maxFeeMultiple uint64) (protocol.Amount, error) {
	lowestFee, err := GetPaymentFee(ctx, l, denom)
	if err != nil {
		return lowestFee, err
	}
	return l.EstimateFee(ctx, lowestFee, maxFeeMultiple)
}

// getSigningFee is GetMinimumFee at the tip for which request is signed. Retired keys can forge that tip, and any
// relayer can collect the fee, so only a confirmed tip raises the default fee above the last known minimum.
func getSigningFee(ctx context.Context, l *chain.Ledger, request *PaymentRequest) (protocol.Amount, error) {
	tip, err := l.GetSigningTip(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	fee, err := netconfig.FindMinimumFee(l.ID(), tip.Value, request.Denom)
	if err != nil || !request.Fee.IsZero() {
		return fee, err
	}
	if known := l.FindKnownDenom(request.Denom); known == nil || fee.Cmp(known.MinimumFee) > 0 {
		return l.GetMinimumFee(ctx, request.Denom)
	}
	return fee, nil
}

// CancelRequest describes the cancellation of a payment ID.
type CancelRequest struct {
	// ID is the PaymentRequest.ID to cancel.
	ID string
	// ExactID is that of PaymentRequest.
	ExactID bool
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

// DescribeRequest fails if request is invalid whatever the state of the ledgers.
func DescribeRequest(l *chain.Ledger, request TransferRequest) (protocol.PaymentContent, error) {
	if !isOwnAddress(l, request.Receiver) {
		parsed, err := request.parsePayment(l.Counterparty().ID())
		return protocol.NewPaymentContent(protocol.OperationTransfer, request.ChannelID, &parsed), err
	}
	parsed, err := request.parsePayment(l.ID())
	if err == nil && request.ChannelID != 0 {
		err = protocol.Rejectf(protocol.CodeInvalidField, "channel_id", request.ChannelID, "a payment within ledger %s has no channel", l.ID())
	}
	return protocol.NewPaymentContent(protocol.OperationSend, 0, &parsed), err
}

func isOwnAddress(l *chain.Ledger, text string) bool {
	_, err := protocol.ParseAddress("receiver", l.ID(), text)
	return err == nil
}
