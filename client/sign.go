package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// DefaultTimeout is how long a transfer can be credited before it becomes refundable.
	DefaultTimeout = 10 * time.Minute
	// DefaultValidity is how long a transaction can be included. A shorter validity makes
	// StateNotIncluded final sooner.
	DefaultValidity = 2 * time.Minute
)

// PaymentRequest describes a payment.
type PaymentRequest struct {
	// Receiver is an address in text form, of the ledger that credits the payment.
	Receiver string
	// Denom is the token's name on the paying ledger.
	Denom  string
	Amount protocol.Amount
	// Fee is paid on top of Amount. Zero selects the denom's minimum fee.
	Fee  protocol.Amount
	Memo string
	// Validity is at most protocol.MaxValidity. Zero selects DefaultValidity.
	Validity time.Duration
}

// TransferRequest describes a payment to the other ledger.
type TransferRequest struct {
	PaymentRequest
	ChannelID uint64
	// Timeout is converted to a destination height. Zero selects DefaultTimeout.
	Timeout time.Duration
	// TimeoutHeight, if not zero, is used instead of Timeout.
	TimeoutHeight uint64
}

// SignTransfer signs a transfer from this ledger to the other. It submits nothing: store the result
// first, and after a crash submit the same bytes again.
func (l *Ledger) SignTransfer(ctx context.Context, key protocol.PrivateKey, request TransferRequest) (protocol.SignedTransaction, error) {
	payment, err := l.buildPayment(request.PaymentRequest, l.counterparty.ID())
	if err != nil {
		return nil, err
	}
	transfer := &protocol.Transfer{Payment: payment, ChannelID: request.ChannelID, TimeoutHeight: request.TimeoutHeight}
	if transfer.TimeoutHeight == 0 {
		if transfer.TimeoutHeight, err = l.counterparty.ComputeTimeoutHeight(ctx, cmp.Or(request.Timeout, DefaultTimeout)); err != nil {
			return nil, err
		}
	}
	return l.SignOperation(ctx, key, transfer, request.Validity)
}

// SignSend signs a payment within this ledger. It submits nothing.
func (l *Ledger) SignSend(ctx context.Context, key protocol.PrivateKey, request PaymentRequest) (protocol.SignedTransaction, error) {
	payment, err := l.buildPayment(request, l.ID())
	if err != nil {
		return nil, err
	}
	return l.SignOperation(ctx, key, &protocol.Send{Payment: payment}, request.Validity)
}

// SignOperation signs any operation with a random nonce. A zero validity selects DefaultValidity.
func (l *Ledger) SignOperation(ctx context.Context, key protocol.PrivateKey, operation protocol.Operation, validity time.Duration) (protocol.SignedTransaction, error) {
	if validity < 0 || validity > protocol.MaxValidity {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "validity", validity, "expected 0 to %s", protocol.MaxValidity)
	}
	if err := operation.Validate(); err != nil {
		return nil, err
	}
	tip, err := l.getRecentTip(ctx)
	if err != nil {
		return nil, err
	}
	blockCount := min(l.schedule.CountBlocks(cmp.Or(validity, DefaultValidity)), protocol.GetMaxValidityBlocks(l.schedule.BlockInterval))
	transaction := protocol.Transaction{LedgerID: l.ID(), Nonce: protocol.GenerateNonce(), ValidUntilHeight: tip.Height() + blockCount, Operation: operation}
	return transaction.Sign(key), nil
}

// ComputeTimeoutHeight returns the timeout_height that gives a packet at least timeout to be credited
// on this ledger. It counts from the verified tip or, while the ledger is unreachable, from the
// current slot, which is never below the tip.
func (l *Ledger) ComputeTimeoutHeight(ctx context.Context, timeout time.Duration) (uint64, error) {
	if timeout <= 0 {
		return 0, protocol.Rejectf(protocol.CodeInvalidField, "timeout", timeout, "must be positive")
	}
	tip, err := l.getRecentTip(ctx)
	height := l.schedule.GetSlot(time.Now())
	if err == nil {
		height = tip.Height()
	} else if !errors.Is(err, ErrUnavailable) {
		return 0, err
	}
	return height + 1 + l.schedule.CountBlocks(timeout), nil
}

func (l *Ledger) buildPayment(request PaymentRequest, receiverLedgerID string) (protocol.Payment, error) {
	receiver, err := protocol.ParseAddress("receiver", receiverLedgerID, request.Receiver)
	if err != nil {
		return protocol.Payment{}, err
	}
	minimumFee, err := l.config.GetMinimumFee(request.Denom)
	if err != nil {
		return protocol.Payment{}, err
	}
	payment := protocol.Payment{Receiver: receiver, Denom: request.Denom, Amount: request.Amount, Fee: cmp.Or(request.Fee, minimumFee), Memo: request.Memo}
	if payment.Fee.Cmp(minimumFee) < 0 {
		return payment, protocol.Rejectf(protocol.CodeFeeTooLow, "fee", payment.Fee, "the minimum fee of denom %s is %s", request.Denom, minimumFee)
	}
	return payment, payment.Validate()
}
