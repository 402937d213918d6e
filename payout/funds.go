package payout

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/protocol"
)

// estimateFee returns the fee with which a withdrawal of denom would be signed now.
func (p *Payer) estimateFee(ctx context.Context, denom string) (protocol.Amount, error) {
	return txbuild.GetDefaultPaymentFee(ctx, chain.Unwrap(p.options.Ledger), denom, p.options.MaxFeeMultiple)
}

// computeCosts returns the amount of each of entries with its fees on the paying ledger. The first that needs a home ledger pays for that.
func (p *Payer) computeCosts(ctx context.Context, entries []*Entry) ([]protocol.Amount, error) {
	fees := make(map[string]protocol.Amount)
	costs := make([]protocol.Amount, len(entries))
	isHomePaid := p.loop.Resolver.IsProposed()
	for index, entry := range entries {
		fee, isKnown := fees[entry.Denom]
		if !isKnown {
			var err error
			if fee, err = p.estimateFee(ctx, entry.Denom); err != nil {
				return nil, err
			}
			fees[entry.Denom] = fee
		}
		feeCount := 1 + entry.countClaims(p.options.Ledger.ID())
		if entry.needsHome && !isHomePaid {
			feeCount, isHomePaid = feeCount+1, true
		}
		fee, isFeeInRange := fee.Mul(feeCount)
		var ok bool
		if costs[index], ok = entry.Amount.Add(fee); !ok || !isFeeInRange {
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
	return p.checkHomeFunds(ctx, unpaid)
}

func (e *Entry) countClaims(ledgerID string) (count uint64) {
	for _, claim := range e.claims {
		if claim.LedgerID == ledgerID {
			count++
		}
	}
	return count
}

// checkHomeFunds compares the sender's balances on the other ledger with the fees of the claims that unpaid need there.
func (p *Payer) checkHomeFunds(ctx context.Context, unpaid []*Entry) error {
	home := p.options.Ledger.Counterparty()
	var claimCount uint64
	for _, entry := range unpaid {
		claimCount += entry.countClaims(home.ID())
	}
	if claimCount == 0 {
		return nil
	}
	balances, err := home.GetBalances(ctx, p.publicKey.Address())
	if err != nil {
		return err
	}
	for _, coin := range balances.Coins {
		fee, err := txbuild.GetDefaultPaymentFee(ctx, chain.Unwrap(home), coin.Denom, p.options.MaxFeeMultiple)
		total, isFeeInRange := fee.Mul(claimCount)
		if total, isInRange := total.Add(paytext.ClaimAmount); err != nil || (isFeeInRange && isInRange && total.Cmp(coin.Amount) <= 0) {
			return err
		}
	}
	return protocol.Rejectf(protocol.CodeInsufficientFunds, "sender", protocol.FormatAddress(home.ID(), p.publicKey.Address()),
		"cannot pay %d fees in any denom; %s is the key's home ledger, so each id that ledger %s pays is first reserved there",
		claimCount, home.ID(), p.options.Ledger.ID())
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
