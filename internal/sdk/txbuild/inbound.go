package txbuild

import (
	"context"
	"errors"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/sdkerr"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkInbound returns a *protocol.Rejection if this ledger's parameters make it decline payment, a transfer from
// the other ledger. It reads the tip that the timeout height needs anyway. While this ledger is unreachable, it
// accepts a denom that was listed earlier, because no denom is ever removed, and returns nil parameters.
func checkInbound(ctx context.Context, l *chain.Ledger, payment *protocol.Payment) (*protocol.DenomParameters, error) {
	name := l.Counterparty().Route().ConvertDenom(payment.Denom)
	wasListed := l.FindKnownDenom(name) != nil
	getTip := l.GetSigningTip
	if wasListed {
		getTip = l.GetCachedTip
	}
	tip, err := getTip(ctx)
	if tip.Value == nil {
		if wasListed && errors.Is(err, sdkerr.ErrUnavailable) {
			err = nil
		}
		return nil, err
	}
	denom := tip.Value.FindDenom(name)
	switch {
	case denom == nil:
		return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", name,
			"ledger %s has not listed it, and would decline the transfer", l.ID())
	case denom.Paused:
		return nil, protocol.Rejectf(protocol.CodeDenomPaused, "denom", name,
			"ledger %s has paused it, and would decline the transfer", l.ID())
	case denom.FlowLimit.MaxInflow.IsZero():
		return denom, nil
	default:
		return denom, checkInflow(l, payment, denom.FlowLimit.MaxInflow, "inflow limit")
	}
}

func checkInflow(l *chain.Ledger, payment *protocol.Payment, quota protocol.Amount, quotaName string) error {
	deliveryShare, _ := protocol.SplitFee(payment.Fee)
	if inflow, ok := payment.Amount.Add(deliveryShare); ok && inflow.Cmp(quota) <= 0 {
		return nil
	}
	return protocol.Rejectf(protocol.CodeFlowLimitExceeded, "amount", payment.Amount,
		"with its delivery share of %s it exceeds the %s of %s on ledger %s, which would decline the transfer",
		deliveryShare, quotaName, quota, l.ID())
}

// CheckTransfer returns a *protocol.Rejection if the other ledger would now decline a transfer of payment. Signing
// makes the same check, except that of the remaining inflow quota, which costs a request if the denom has a limit.
func CheckTransfer(ctx context.Context, l *chain.Ledger, payment protocol.Payment) error {
	destination := l.Counterparty()
	denom, err := checkInbound(ctx, destination, &payment)
	if err != nil || denom == nil || denom.FlowLimit.MaxInflow.IsZero() {
		return err
	}
	statuses, err := destination.DescribeDenoms(ctx)
	for _, status := range statuses {
		if status.Name == denom.Name && status.RemainingInflow != nil {
			return checkInflow(destination, &payment, *status.RemainingInflow, "remaining inflow quota")
		}
	}
	return err
}
