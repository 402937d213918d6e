package client

import (
	"cmp"
	"context"

	"github.com/proofrelay/proofrelay/protocol"
)

// BuildTransfer checks request against both ledgers' parameters and returns its operation. It refuses a transfer
// that the destination's parameters would decline, which could only wait for its refund. See also CheckTransfer.
func (l *Ledger) BuildTransfer(ctx context.Context, request TransferRequest) (*protocol.Transfer, error) {
	ctx = withCallStart(ctx)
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
	minimumFee, err := l.getSigningFee(ctx, &request)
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
	return l.config.buildParameters().FindDenom(name)
}
