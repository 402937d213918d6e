package payout

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkEntries refuses a list before part of it is paid.
func (p *Payer) checkEntries(ctx context.Context, entries []*Entry) error {
	if err := summarizeFailures(entries); err != nil {
		return err
	}
	if err := p.reconcileWithHistory(ctx, selectEntries(entries, StateUnsigned), 0); err != nil {
		return err
	}
	if err := p.markForeseeableDeclines(ctx, entries); err != nil {
		return err
	}
	if err := summarizeFailures(entries); err != nil {
		return err
	}
	if err := p.checkFunds(ctx, selectEntries(entries, StateUnsigned)); err != nil {
		return err
	}
	// The first progress report then tells earlier payments from those of this call.
	if err := p.storeStatuses(ctx, selectEntries(entries, StateSaved), 0, nil); !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return nil
}

// summarizeFailures returns the first Failure of entries with the number of others, or nil.
func summarizeFailures(entries []*Entry) (first error) {
	otherCount := 0
	for _, entry := range entries {
		if first == nil {
			first = entry.Failure
		} else if entry.Failure != nil {
			otherCount++
		}
	}
	if otherCount > 0 {
		return fmt.Errorf("%d withdrawals are refused, the first with %w", otherCount+1, first)
	}
	return first
}

func (p *Payer) checkFunds(ctx context.Context, unsigned []*Entry) error {
	if len(unsigned) == 0 {
		return nil
	}
	checkCosts, err := p.newFundsCheck(ctx)
	if err != nil {
		return err
	}
	return checkCosts(unsigned)
}

// newFundsCheck returns a function that compares the cost of entries and their announcements with the sender's balances.
func (p *Payer) newFundsCheck(ctx context.Context) (func(entries []*Entry) error, error) {
	parameters, err := p.options.Ledger.GetParameters(ctx)
	if err != nil {
		return nil, err
	}
	requiresAnnouncements, err := p.requiresAnnouncements(ctx)
	if err != nil {
		return nil, err
	}
	balances, err := p.options.Ledger.GetBalances(ctx, p.options.Key.Address())
	return func(entries []*Entry) error {
		charged := slices.Clone(entries)
		for index := 0; requiresAnnouncements && index < len(entries); index += p.getRoundSize() {
			charged = append(charged, &Entry{Withdrawal: Withdrawal{Coin: protocol.Coin{Denom: entries[index].Denom}}})
		}
		totals, err := sumCosts(charged, parameters)
		for denom, total := range totals {
			if balance := balances.GetAmount(denom); balance.Cmp(total) < 0 {
				return protocol.Rejectf(protocol.CodeInsufficientFunds, "amount", total,
					"is the total of the unpaid rows with their fees and announcements, but the sender has %s %s", balance, denom)
			}
		}
		return err
	}, err
}

// markUnfundedReplacements fails each of entries that has expired before and that the balance does not cover. It would
// otherwise cost an announcement in every window.
func (p *Payer) markUnfundedReplacements(ctx context.Context, entries []*Entry) error {
	replacements := slices.DeleteFunc(selectEntries(entries, StateUnsigned), func(entry *Entry) bool { return entry.ExpiredCount == 0 })
	if len(replacements) == 0 {
		return nil
	}
	checkCosts, err := p.newFundsCheck(ctx)
	if err != nil {
		return err
	}
	for _, entry := range replacements {
		entry.Failure = checkCosts([]*Entry{entry})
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

// markForeseeableDeclines sets the Failure of each unsigned transfer that the destination would now decline after
// those before it. Signing checks only one transfer at a time. An unreachable destination refuses nothing.
func (p *Payer) markForeseeableDeclines(ctx context.Context, entries []*Entry) error {
	transfers := make(map[string][]*Entry)
	for _, entry := range selectEntries(entries, StateUnsigned) {
		if !p.isSend(entry.Withdrawal) {
			transfers[entry.Denom] = append(transfers[entry.Denom], entry)
		}
	}
	if len(transfers) == 0 {
		return nil
	}
	destination := p.options.Ledger.Counterparty()
	denoms, err := destination.DescribeDenoms(ctx)
	if errors.Is(err, client.ErrUnavailable) {
		return nil
	}
	for _, denom := range denoms {
		entries := transfers[destination.Route().ConvertDenom(denom.Name)]
		if denom.Paused {
			for _, entry := range entries {
				entry.Failure = protocol.Rejectf(protocol.CodeDenomPaused, "id", entry.ID,
					"would be declined, because ledger %s has paused %s", destination.ID(), denom.Name)
			}
		} else if denom.RemainingInflow != nil && len(entries) > 0 {
			err = errors.Join(err, p.markExcessInflow(ctx, entries, *denom.RemainingInflow))
		}
	}
	return err
}

// markExcessInflow takes transfers of one denom.
func (p *Payer) markExcessInflow(ctx context.Context, transfers []*Entry, quota protocol.Amount) error {
	fee, err := p.options.Ledger.GetMinimumFee(ctx, transfers[0].Denom)
	// Signing refuses each transfer of an unknown denom.
	if err != nil && protocol.GetRejectionCode(err) != protocol.CodeUnknownDenom {
		return err
	}
	deliveryShare, _ := protocol.SplitFee(fee)
	for _, entry := range transfers {
		remainder, coversAmount := quota.Sub(entry.Amount)
		if remainder, coversFee := remainder.Sub(deliveryShare); coversAmount && coversFee {
			quota = remainder
			continue
		}
		entry.Failure = protocol.Rejectf(protocol.CodeFlowLimitExceeded, "id", entry.ID,
			"would be declined, because only %s %s of the inflow quota of ledger %s remain for it",
			quota, entry.Denom, p.options.Ledger.Counterparty().ID())
	}
	return nil
}
