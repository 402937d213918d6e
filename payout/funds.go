package payout

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

// estimateFee returns the fee with which a withdrawal of denom would be signed now.
func (p *Payer) estimateFee(ctx context.Context, denom string) (protocol.Amount, error) {
	lowestFee, err := p.options.Ledger.GetPaymentFee(ctx, denom)
	if err != nil {
		return lowestFee, err
	}
	return p.options.Ledger.EstimateFee(ctx, lowestFee, p.options.MaxFeeMultiple)
}

// computeCosts returns the amount of each of entries with its fee.
func (p *Payer) computeCosts(ctx context.Context, entries []*Entry) ([]protocol.Amount, error) {
	fees := make(map[string]protocol.Amount)
	costs := make([]protocol.Amount, len(entries))
	for index, entry := range entries {
		fee, isKnown := fees[entry.Denom]
		if !isKnown {
			var err error
			if fee, err = p.estimateFee(ctx, entry.Denom); err != nil {
				return nil, err
			}
			fees[entry.Denom] = fee
		}
		var ok bool
		if costs[index], ok = entry.Amount.Add(fee); !ok {
			costs[index] = entry.Amount // The ledger rejects that transaction.
		}
	}
	return costs, nil
}

// checkFunds compares the sender's balances with the total cost of unpaid.
func (p *Payer) checkFunds(ctx context.Context, unpaid []*Entry) error {
	costs, err := p.computeCosts(ctx, unpaid)
	if err != nil {
		return err
	}
	totals := make(map[string]protocol.Amount)
	for index, entry := range unpaid {
		var ok bool
		if totals[entry.Denom], ok = totals[entry.Denom].Add(costs[index]); !ok {
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", entry.Amount, "of id %q overflows the total", entry.ID)
		}
	}
	balances, err := p.options.Ledger.GetBalances(ctx, p.publicKey.Address())
	if err != nil {
		return err
	}
	for denom, total := range totals {
		if balance := balances.GetAmount(denom); balance.Cmp(total) < 0 {
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", total,
				"is the total of the unpaid rows with their fees, but the sender has %s %s", balance, denom)
		}
	}
	return nil
}

// markUnfunded fails each of unpaid that is not admitted, and that the balance does not cover after the admitted ones and those
// before it. Endpoints throttle a sender of many rejected transactions, so those are not signed.
func (p *Payer) markUnfunded(ctx context.Context, unpaid []*Entry) error {
	unpaid = slices.Concat(partitionAdmitted(unpaid))
	costs, err := p.computeCosts(ctx, unpaid)
	if err != nil {
		return err
	}
	balances, err := p.options.Ledger.GetBalances(ctx, p.publicKey.Address())
	if err != nil {
		return err
	}
	remainders := make(map[string]protocol.Amount)
	for _, coin := range balances.Coins {
		remainders[coin.Denom] = coin.Amount
	}
	for index, entry := range unpaid {
		if remainder, isCovered := remainders[entry.Denom].Sub(costs[index]); isCovered {
			remainders[entry.Denom] = remainder
		} else if !entry.isAdmitted() {
			entry.Failure = protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", entry.Amount,
				"of id %q exceeds, with its fee, what remains of the sender's %s", entry.ID, entry.Denom)
		}
	}
	return nil
}
