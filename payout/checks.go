package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkEntries refuses a list before part of it is paid.
func (p *Payer) checkEntries(ctx context.Context, entries []*Entry) error {
	if err := summarizeFailures(entries); err != nil {
		return err
	}
	// A transaction that has expired needs a replacement, which must pass the checks too.
	if err := p.refreshSigned(ctx, entries, true); err != nil {
		return err
	}
	for {
		err := p.checkUnsigned(ctx, entries)
		if err == nil {
			break
		}
		signedCount := len(selectEntries(entries, StateSigned))
		if signedCount == 0 || protocol.GetRejectionCode(err) != protocol.CodeInsufficientFunds {
			return err
		}
		// A signed entry that has executed meanwhile was counted twice.
		if refreshErr := p.refreshSigned(ctx, entries, false); refreshErr != nil || len(selectEntries(entries, StateSigned)) == signedCount {
			return cmp.Or(refreshErr, err)
		}
	}
	// The first progress report then tells earlier payments from those of this call.
	if err := p.storeStatuses(ctx, selectEntries(entries, StateSaved), 0, nil); !errors.Is(err, client.ErrUnavailable) {
		return err
	}
	return nil
}

// refreshSigned stores the statuses of the signed entries. One that may still be pending costs a request.
func (p *Payer) refreshSigned(ctx context.Context, entries []*Entry, skipsPending bool) error {
	signed := selectEntries(entries, StateSigned)
	if len(signed) == 0 {
		return nil
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	signed = slices.DeleteFunc(signed, func(entry *Entry) bool {
		transaction, err := protocol.DecodeTransaction(entry.Transaction)
		return skipsPending && err == nil && transaction.ValidUntilHeight > tip.Height()
	})
	err = p.storeStatuses(ctx, signed, tip.Height(), nil)
	// An unknown outcome is no fault of the list. The first round reports it.
	for _, entry := range signed {
		entry.Failure = nil
	}
	return err
}

func (p *Payer) checkUnsigned(ctx context.Context, entries []*Entry) error {
	if err := p.reconcileWithHistory(ctx, selectEntries(entries, StateUnsigned), 0); err != nil {
		return err
	}
	if err := p.markForeseeableDeclines(ctx, entries); err != nil {
		return err
	}
	if err := p.markInvalidEntries(ctx, selectEntries(entries, StateUnsigned)); err != nil {
		return err
	}
	if err := summarizeFailures(entries); err != nil {
		return err
	}
	return p.checkFunds(ctx, entries)
}

// markInvalidEntries fails those of unsigned that signing would refuse. It needs no open signing window.
func (p *Payer) markInvalidEntries(ctx context.Context, unsigned []*Entry) error {
	for _, entry := range unsigned {
		request, err := entry.buildRequest()
		if err == nil && !p.options.RefuseSends && p.isSend(entry.Withdrawal) {
			_, err = p.options.Ledger.BuildSend(ctx, request)
		} else if err == nil {
			_, err = p.options.Ledger.BuildTransfer(ctx, client.TransferRequest{PaymentRequest: request, TimeoutHeight: math.MaxUint64})
		}
		if isOwnFailure(err) {
			entry.Failure = fmt.Errorf("%w (id %q)", err, entry.ID)
		} else if err != nil {
			return err
		}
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

// markForeseeableDeclines sets the Failure of each unsigned transfer that either ledger would now refuse after
// those in flight and those before it. Signing checks only one transfer at a time. An unreachable destination refuses nothing.
func (p *Payer) markForeseeableDeclines(ctx context.Context, entries []*Entry) error {
	transfers := make(map[string][]*Entry)
	hasUnsigned := false
	for _, entry := range selectEntries(entries, StateUnsigned, StateSigned, StateSaved) {
		if !p.isSend(entry.Withdrawal) {
			hasUnsigned = hasUnsigned || entry.State == StateUnsigned
			transfers[entry.Denom] = append(transfers[entry.Denom], entry)
		}
	}
	if !hasUnsigned {
		return nil
	}
	source := p.options.Ledger
	denoms, err := source.DescribeDenoms(ctx)
	for _, denom := range denoms {
		limit := transferLimit{ledgerID: source.ID(), isPaused: denom.Paused, direction: "outflow", quota: denom.RemainingOutflow}
		err = errors.Join(err, p.markExcessTransfers(ctx, transfers[denom.Name], limit))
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
		err = errors.Join(err, p.markExcessTransfers(ctx, transfers[destination.Route().ConvertDenom(denom.Name)], limit))
	}
	return err
}

// transferLimit is what one ledger allows of one denom in one direction. A nil quota is unlimited.
type transferLimit struct {
	ledgerID  string
	isPaused  bool
	direction string
	quota     *protocol.Amount
}

// markExcessTransfers takes transfers of one denom.
func (p *Payer) markExcessTransfers(ctx context.Context, transfers []*Entry, limit transferLimit) error {
	inFlight := selectEntries(transfers, StateSigned, StateSaved)
	transfers = selectEntries(transfers, StateUnsigned)
	if limit.isPaused {
		for _, entry := range transfers {
			entry.Failure = protocol.Rejectf(protocol.CodeDenomPaused, "id", entry.ID,
				"would be declined, because ledger %s has paused transfers of %s", limit.ledgerID, entry.Denom)
		}
		return nil
	}
	if limit.quota == nil || len(transfers) == 0 {
		return nil
	}
	quota := *limit.quota
	fee, err := p.options.Ledger.GetMinimumFee(ctx, transfers[0].Denom)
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
	var unlisted []*Entry
	if p.loadUnlistedTransfers != nil {
		if unlisted, err = p.loadUnlistedTransfers(); err != nil {
			return err
		}
		unlisted = slices.DeleteFunc(slices.Clone(unlisted), func(entry *Entry) bool { return entry.Denom != transfers[0].Denom })
	}
	// The statuses are queried only if they can change the result.
	if !slices.ContainsFunc(slices.Concat(unlisted, inFlight, transfers), deductTransfer) {
		return nil
	}
	if inFlight, _, err = p.selectUncountedTransfers(ctx, inFlight, limit); err != nil {
		return err
	}
	if unlisted, err = p.selectUnlistedTransfers(ctx, unlisted, limit); err != nil {
		return err
	}
	quota = *limit.quota
	for _, entry := range slices.Concat(unlisted, inFlight, transfers) {
		if isExcess := deductTransfer(entry); !isExcess || entry.State != StateUnsigned {
			continue
		}
		entry.Failure = protocol.Rejectf(protocol.CodeFlowLimitExceeded, "id", entry.ID,
			"would be declined, because only %s %s of the %s quota of ledger %s remain for it",
			quota, entry.Denom, limit.direction, limit.ledgerID)
	}
	return nil
}

// selectUnlistedTransfers is selectUncountedTransfers for entries that may never get an outcome, because no run lists them.
// It records those that have ended, each of which can cost a request.
func (p *Payer) selectUnlistedTransfers(ctx context.Context, unlisted []*Entry, limit transferLimit) ([]*Entry, error) {
	uncounted, endedIDs, err := p.selectUncountedTransfers(ctx, unlisted, limit)
	// Such a transfer can be of any age, so the lack of its blocks refuses nothing.
	if client.IsHistoryMissing(err) {
		return nil, nil
	}
	if err != nil || len(endedIDs) == 0 {
		return uncounted, err
	}
	return uncounted, p.updateStore(0, func(tx store.Transaction) error { return endedTransfersTable.PutAll(tx, endedIDs) })
}

// selectUncountedTransfers returns those of inFlight that will still reduce limit.quota. That was read before their
// statuses, so none counts twice. endedIDs has the keys for endedTransfersTable.
func (p *Payer) selectUncountedTransfers(
	ctx context.Context, inFlight []*Entry, limit transferLimit,
) (uncounted []*Entry, endedIDs map[string]bool, err error) {
	references, err := buildReferences(inFlight)
	if err != nil || len(references) == 0 {
		return nil, nil, err
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err != nil {
		return nil, nil, err
	}
	statuses, err := p.options.Ledger.GetStatuses(ctx, references)
	if err != nil {
		return nil, nil, err
	}
	endedIDs = make(map[string]bool)
	for index, status := range statuses {
		// The status of an expired or saved transaction is unknown once its block is pruned.
		awaitsInclusion := (status.State == client.StateUnknown || status.State == client.StatePending) &&
			references[index].ValidUntilHeight > tip.Height()
		awaitsCredit := status.State == client.StateSaved && !status.Declined && !status.Refundable
		if awaitsInclusion || (awaitsCredit && limit.ledgerID != p.options.Ledger.ID()) {
			uncounted = append(uncounted, inFlight[index])
		} else if !awaitsCredit && !errors.Is(status.Cause, client.ErrUnavailable) {
			endedIDs[string(inFlight[index].TransactionID[:])] = true
		}
	}
	return uncounted, endedIDs, nil
}
