package paymentcmd

import (
	"context"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// The amount "all" is the verified balance less the fee. A payment changes that balance, so a repeated command cannot
// compute the same amount again. With an ID, "all" therefore stands for the amount of the transaction that used the ID,
// if there is one. Every other field must still match that transaction.

const wholeBalanceAmount = "all"

// resolveWholeBalance returns request with the amount that "all" stands for. It fixes the fee of a new payment, because a
// later estimate could exceed what is left.
func resolveWholeBalance(
	ctx context.Context, app *console.Application, ledger *client.Ledger, lookup *PaymentLookup, request client.TransferRequest,
) (client.TransferRequest, error) {
	balances, err := ledger.GetBalances(ctx, lookup.Sender)
	if err != nil {
		return request, err
	}
	getLowestFee := ledger.GetMinimumFee
	if request.ID != "" {
		getLowestFee = ledger.GetPaymentFee
		// The lookup follows the balance, so it finds every payment that the balance reflects.
		switch result := lookup.FindResult(ctx, nil); result.State {
		case paytext.StateUnknown:
			return request, result.Err
		case paytext.StateOpen:
		default:
			return adoptAmount(request, result.Status), nil
		}
	}
	fee := request.Fee
	if fee.IsZero() {
		if fee, err = getLowestFee(ctx, request.Denom); err != nil {
			return request, err
		}
		if fee, err = ledger.EstimateFee(ctx, fee, request.MaxFeeMultiple); err != nil {
			return request, err
		}
	}
	balance := balances.GetAmount(request.Denom)
	if balance.Cmp(fee) <= 0 {
		return request, protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", wholeBalanceAmount,
			"the balance of %s %s does not exceed the fee of %s", balance, request.Denom, fee)
	}
	request.Fee = fee
	request.Amount, _ = balance.Sub(fee)
	app.PrintProgress("Amount %s %s: the balance of %s less the fee of %s", request.Amount, request.Denom, balance, fee)
	return request, nil
}

// adoptAmount returns request with the amount of winner, which is proven to have used its ID, so that it can pay nothing.
func adoptAmount(request client.TransferRequest, winner *client.Status) client.TransferRequest {
	if request.Amount = winner.Packet.Amount; request.Amount.IsZero() {
		request.Amount = protocol.NewAmount(1) // A cancel matches any valid amount.
	}
	return request
}
