package payout

import (
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// transferLimit is what one ledger allows of one denom in one direction. A nil quota is unlimited.
type transferLimit struct {
	ledgerID  string
	isPaused  bool
	direction string
	quota     *protocol.Amount
}

// markForeseeableDeclines sets the Failure of each unpaid transfer that is not admitted, and that either ledger would now refuse
// after those in flight and those before it. Signing checks only one transfer at a time. An unreachable destination refuses nothing.
// loadUnlisted, unless it is nil, returns further transfers that may be in flight.
func (p *Payer) markForeseeableDeclines(ctx context.Context, entries []*Entry, loadUnlisted func() ([]*Entry, error)) error {
	transfers := make(map[string][]*Entry)
	hasCandidate := false
	for _, entry := range selectOpenEntries(entries) {
		if !p.isSend(entry.Withdrawal) && !entry.isClosing {
			hasCandidate = hasCandidate || !isInFlight(entry)
			transfers[entry.Denom] = append(transfers[entry.Denom], entry)
		}
	}
	if !hasCandidate {
		return nil
	}
	source := p.options.Ledger
	denoms, err := source.DescribeDenoms(ctx)
	for _, denom := range denoms {
		limit := transferLimit{ledgerID: source.ID(), isPaused: denom.Paused, direction: "outflow", quota: denom.RemainingOutflow}
		err = errors.Join(err, p.markExcessTransfers(ctx, transfers[denom.Name], limit, loadUnlisted))
	}
	if err != nil {
		return err
	}
	destination := source.Counterparty()
	if denoms, err = destination.DescribeDenoms(ctx); errors.Is(err, client.ErrUnavailable) {
		return nil
	}
	for _, denom := range denoms {
		limit := transferLimit{ledgerID: destination.ID(), isPaused: denom.Paused, direction: "inflow", quota: denom.RemainingInflow}
		err = errors.Join(err, p.markExcessTransfers(ctx, transfers[destination.Route().ConvertDenom(denom.Name)], limit, loadUnlisted))
	}
	return err
}

func isInFlight(entry *Entry) bool { return entry.State == StateSaved || entry.isAdmitted() }

// markExcessTransfers takes transfers of one denom.
func (p *Payer) markExcessTransfers(ctx context.Context, transfers []*Entry, limit transferLimit, loadUnlisted func() ([]*Entry, error)) error {
	transfers = selectOpenEntries(transfers)
	candidates := slices.DeleteFunc(slices.Clone(transfers), isInFlight)
	if limit.isPaused {
		for _, entry := range candidates {
			entry.Failure = protocol.Rejectf(protocol.CodeDenomPaused, "id", entry.ID,
				"would be declined, because ledger %s has paused transfers of %s", limit.ledgerID, entry.Denom)
		}
		return nil
	}
	if limit.quota == nil || len(candidates) == 0 {
		return nil
	}
	denom, quota := candidates[0].Denom, *limit.quota
	fee, err := p.estimateFee(ctx, denom)
	// Signing refuses each transfer of an unknown denom.
	if err != nil && protocol.GetRejectionCode(err) != protocol.CodeUnknownDenom {
		return err
	}
	deliveryShare, _ := protocol.SplitFee(fee)
	deductTransfer := func(entry *Entry) (isExcess bool) {
		remainder, coversAmount := quota.Sub(entry.Amount)
		remainder, coversFee := remainder.Sub(deliveryShare)
		if coversAmount && coversFee {
			quota = remainder
		}
		return !coversAmount || !coversFee
	}
	inFlight := slices.DeleteFunc(transfers, func(entry *Entry) bool { return !isInFlight(entry) })
	if loadUnlisted != nil {
		unlisted, err := loadUnlisted()
		if err != nil {
			return err
		}
		inFlight = append(inFlight, slices.DeleteFunc(slices.Clone(unlisted), func(entry *Entry) bool { return entry.Denom != denom })...)
	}
	// The transfers in flight are looked up only if they can change the result.
	if !slices.ContainsFunc(slices.Concat(inFlight, candidates), deductTransfer) {
		return nil
	}
	if inFlight, err = p.selectUncountedTransfers(ctx, inFlight, limit); err != nil {
		return err
	}
	quota = *limit.quota
	for _, entry := range inFlight {
		deductTransfer(entry)
	}
	for _, entry := range candidates {
		if deductTransfer(entry) {
			entry.Failure = protocol.Rejectf(protocol.CodeFlowLimitExceeded, "id", entry.ID,
				"would be declined, because only %s %s of the %s quota of ledger %s remain for it", quota, denom, limit.direction, limit.ledgerID)
		}
	}
	return nil
}

// selectUncountedTransfers returns those of inFlight that will still reduce limit.quota. That was read before this lookup, so none counts twice.
func (p *Payer) selectUncountedTransfers(ctx context.Context, inFlight []*Entry, limit transferLimit) (uncounted []*Entry, _ error) {
	unusedHeight, err := p.refreshEntries(ctx, selectOpenEntries(inFlight))
	// An unlisted transfer can be of any age, so the lack of its blocks refuses nothing.
	if err != nil && !client.IsHistoryMissing(err) {
		return nil, err
	}
	for _, entry := range selectOpenEntries(inFlight) {
		awaitsInclusion := entry.State != StateSaved && (entry.isAdmitted() || entry.ValidUntilHeight > unusedHeight)
		awaitsCredit := entry.State == StateSaved && !entry.isDeclined
		if awaitsInclusion || (awaitsCredit && limit.ledgerID != p.options.Ledger.ID()) {
			uncounted = append(uncounted, entry)
		}
	}
	return uncounted, nil
}
