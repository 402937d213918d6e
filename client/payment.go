package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/protocol"
)

// BuildTransfer checks request against both ledgers' parameters and returns its operation. It refuses a denom
// that the destination has not listed, since such a transfer could only wait for its refund.
func (l *Ledger) BuildTransfer(ctx context.Context, request TransferRequest) (*protocol.Transfer, error) {
	ctx = withCallStart(ctx)
	payment, err := l.buildPayment(ctx, request.PaymentRequest, l.counterparty.ID())
	if err != nil {
		return nil, err
	}
	if err := l.counterparty.checkDenomIsListed(ctx, l.Route().ConvertDenom(payment.Denom)); err != nil {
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

// BuildSend checks request against the ledger's parameters and returns its operation.
func (l *Ledger) BuildSend(ctx context.Context, request PaymentRequest) (*protocol.Send, error) {
	payment, err := l.buildPayment(ctx, request, l.ID())
	if err != nil {
		return nil, err
	}
	return &protocol.Send{Payment: payment}, nil
}

func (l *Ledger) buildPayment(
	ctx context.Context, request PaymentRequest, receiverLedgerID string,
) (protocol.Payment, error) {
	receiver, err := protocol.ParseAddress("receiver", receiverLedgerID, request.Receiver)
	payment := protocol.Payment{Receiver: receiver, Denom: request.Denom, Amount: request.Amount, Fee: request.Fee, Memo: request.Memo}
	if err := cmp.Or(err, payment.Validate(), payment.ValidateMemoCharacters()); err != nil {
		return payment, err
	}
	minimumFee, err := l.GetMinimumFee(ctx, request.Denom)
	if err != nil {
		return payment, err
	}
	payment.Fee = cmp.Or(request.Fee, minimumFee)
	if payment.Fee.Cmp(minimumFee) < 0 {
		return payment, protocol.Rejectf(protocol.CodeFeeTooLow, "fee", payment.Fee,
			"the minimum fee of denom %s is %s", request.Denom, minimumFee)
	}
	return payment, payment.Validate()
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

// checkDenomIsListed accepts a denom that was listed earlier while the ledger is unreachable, because no denom
// is ever removed.
func (l *Ledger) checkDenomIsListed(ctx context.Context, denom string) error {
	wasListed := cmp.Or(l.tipCache.provenParameters.Load(), l.config.buildParameters()).FindDenom(denom) != nil
	if wasListed {
		ctx = disableLagRetry(ctx)
	}
	_, err := l.GetMinimumFee(ctx, denom)
	if wasListed && errors.Is(err, ErrUnavailable) {
		return nil
	}
	return err
}
