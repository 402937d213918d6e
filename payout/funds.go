package payout

import (
	"context"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxUnfundedCount bounds the transactions that wait for a deposit to fund them. Each round resubmits them, and endpoints
// throttle a sender of many rejected transactions.
const maxUnfundedCount = 100

// funds holds the sender's balances and the ledger's fees.
type funds struct {
	parameters *protocol.LedgerParameters
	balances   client.Balances
}

func (p *Payer) getFunds(ctx context.Context) (f funds, err error) {
	if f.parameters, err = p.options.Ledger.GetParameters(ctx); err == nil {
		f.balances, err = p.options.Ledger.GetBalances(ctx, p.options.Key.Address())
	}
	return f, err
}

// deductCost returns balance without coin and its fee, unless it does not cover them.
func (f funds) deductCost(balance protocol.Amount, coin protocol.Coin) (remainder protocol.Amount, isCovered bool) {
	denom := f.parameters.FindDenom(coin.Denom)
	if remainder, isCovered = balance.Sub(coin.Amount); denom == nil || !isCovered {
		return remainder, false
	}
	return remainder.Sub(denom.MinimumFee)
}

// selectAnnouncementDenom prefers a denom of round, and then any other that can pay the fee.
func (f funds) selectAnnouncementDenom(round []*Entry) string {
	canPayFee := func(denom string) bool {
		_, isCovered := f.deductCost(f.balances.GetAmount(denom), protocol.Coin{Denom: denom, Amount: protocol.NewAmount(1)})
		return isCovered
	}
	for _, entry := range round {
		if canPayFee(entry.Denom) {
			return entry.Denom
		}
	}
	for _, coin := range f.balances.Coins {
		if canPayFee(coin.Denom) {
			return coin.Denom
		}
	}
	return round[0].Denom
}

// checkFunds compares the balances with the cost of the unsigned entries and their announcements, and of the signed
// entries, which may not be debited yet.
func (p *Payer) checkFunds(ctx context.Context, entries []*Entry) error {
	unsigned := selectEntries(entries, StateUnsigned)
	if len(unsigned) == 0 {
		return nil
	}
	pending, err := p.resolveAnnouncement(ctx)
	if err != nil {
		return err
	}
	funds, err := p.getFunds(ctx)
	if err != nil {
		return err
	}
	charged := selectEntries(entries, StateUnsigned, StateSigned)
	chargeAnnouncement := func(first *Entry) {
		charged = append(charged, &Entry{Withdrawal: Withdrawal{Coin: protocol.Coin{Denom: first.Denom}}})
	}
	for index := 0; index < len(unsigned); index += p.getRoundSize() {
		chargeAnnouncement(unsigned[index])
	}
	if pending != nil {
		id := pending.ID()
		if index := slices.IndexFunc(entries, func(entry *Entry) bool { return entry.AnnouncementID == id }); index >= 0 {
			chargeAnnouncement(entries[index])
		}
	}
	totals, err := sumCosts(charged, funds.parameters)
	for denom, total := range totals {
		if balance := funds.balances.GetAmount(denom); balance.Cmp(total) < 0 {
			return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", total,
				"is the total of the unpaid rows with their fees and announcements, but the sender has %s %s", balance, denom)
		}
	}
	return err
}

// markUnfunded fails each of entries that the balance does not cover after those before it. It spares a first attempt
// while those and the signedCount earlier transactions are at most maxUnfundedCount. Further attempts would cost an
// announcement in every window.
func (p *Payer) markUnfunded(ctx context.Context, entries []*Entry, signedCount int) error {
	funds, err := p.getFunds(ctx)
	if err != nil {
		return err
	}
	remainders := make(map[string]protocol.Amount)
	for _, coin := range funds.balances.Coins {
		remainders[coin.Denom] = coin.Amount
	}
	var unfunded []*Entry
	for _, entry := range selectEntries(entries, StateUnsigned) {
		if remainder, isCovered := funds.deductCost(remainders[entry.Denom], entry.Coin); isCovered {
			remainders[entry.Denom] = remainder
		} else {
			unfunded = append(unfunded, entry)
		}
	}
	for _, entry := range unfunded {
		if entry.ExpiredCount > 0 || len(unfunded)+signedCount > maxUnfundedCount {
			entry.Failure = protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", entry.Amount,
				"of id %q exceeds, with its fee, what remains of the sender's %s", entry.ID, entry.Denom)
		}
	}
	return nil
}

// sumCosts returns the amounts and minimum fees of entries, by denom.
func sumCosts(entries []*Entry, parameters *protocol.LedgerParameters) (map[string]protocol.Amount, error) {
	totals := make(map[string]protocol.Amount)
	for _, entry := range entries {
		denom := parameters.FindDenom(entry.Denom)
		if denom == nil {
			return nil, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", entry.Denom, "of id %q is not on the paying ledger",
				entry.ID)
		}
		for _, amount := range []protocol.Amount{entry.Amount, denom.MinimumFee} {
			var ok bool
			if totals[entry.Denom], ok = totals[entry.Denom].Add(amount); !ok {
				return nil, protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", entry.Amount, "of id %q overflows the total",
					entry.ID)
			}
		}
	}
	return totals, nil
}
