package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// refreshEntries looks entries up on the ledger, and stores their proven states. After it returns nil, one that is still
// unpaid and has no Failure has an ID that no block up to unusedHeight has used, and that no earlier release can pay.
func (p *Payer) refreshEntries(ctx context.Context, entries []*Entry) (unusedHeight uint64, err error) {
	if len(entries) == 0 {
		return math.MaxUint64, nil
	}
	if p.firstPaymentIDHeight == 0 {
		if p.firstPaymentIDHeight, err = QueryFirstPaymentIDHeight(ctx, p.options.Ledger); err != nil {
			return 0, err
		}
	}
	unused, unusedHeight, err := p.findPayments(ctx, entries)
	// Until the ledger accepts payment IDs it has used none, and the search can already report what is paid.
	if p.firstPaymentIDHeight > 1 && (err == nil || protocol.GetRejectionCode(err) == protocol.CodeUpgradePending) {
		err = cmp.Or(p.findEarlierPayments(ctx, unused), err)
		if len(selectUnpaidEntries(unused)) == 0 && protocol.GetRejectionCode(err) == protocol.CodeUpgradePending {
			err = nil
		}
	}
	return unusedHeight, cmp.Or(p.storeChanges(entries), err)
}

// findPayments applies the transaction that used the payment ID of each of entries, and returns the entries without one.
//
// Another program derives a payment ID from the exact spelling of an ID. If the normalized one differs, both are looked up.
func (p *Payer) findPayments(ctx context.Context, entries []*Entry) (unused []*Entry, unusedHeight uint64, _ error) {
	owners := slices.Clone(entries)
	ids := make([]protocol.PaymentID, len(entries))
	isKey := make(map[string]bool, len(entries))
	for index, entry := range entries {
		ids[index], isKey[entry.key] = protocol.DerivePaymentID(entry.key), true
	}
	for _, entry := range entries {
		if !isKey[entry.ID] {
			ids, owners = append(ids, protocol.DerivePaymentID(entry.ID)), append(owners, entry)
		}
	}
	statuses, err := p.options.Ledger.FindPayments(ctx, p.publicKey.Address(), ids)
	// These errors concern single IDs, which must not hold up the others.
	var failure error
	if errors.Is(err, client.ErrPaymentUnproven) || errors.Is(err, client.ErrUsedInGenesis) {
		failure, err = err, nil
	}
	isUsed := make(map[*Entry]bool)
	unusedHeight = math.MaxUint64
	for index, status := range statuses {
		switch entry := owners[index]; {
		case status == nil:
			if failure != nil && !isUsed[entry] {
				isUsed[entry], entry.Failure = true, fmt.Errorf("id %q: %w", entry.ID, failure)
			}
		case status.Included.Height == 0:
			unusedHeight = min(unusedHeight, status.UnusedHeight)
		case !isUsed[entry]:
			isUsed[entry] = true
			entry.applyStatus(p.options.Ledger, status)
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool { return isUsed[entry] }), unusedHeight, err
}

// findEarlierPayments applies what releases without payment IDs have paid for entries.
func (p *Payer) findEarlierPayments(ctx context.Context, entries []*Entry) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool { return entry.searched == entry.Withdrawal })
	if len(entries) == 0 {
		return nil
	}
	withdrawals := make([]migrate.Withdrawal, len(entries))
	for index, entry := range entries {
		withdrawals[index] = migrate.Withdrawal(entry.Withdrawal)
	}
	o := p.options
	search := migrate.Search{
		Ledger: chain.Unwrap(o.Ledger), Sender: p.publicKey, Store: o.Store, LastHeight: p.firstPaymentIDHeight - 1, Validity: o.Window.Validity,
		IsMemoID: o.IsMemoID, NormalizeID: o.NormalizeID, ListPaymentIDs: o.ListPaymentIDs, FirstHeight: o.FirstHeight,
		SkipHistory: o.SkipHistory, AllowRepeats: o.AllowRepeats, OnHistory: o.OnHistory, OnGap: o.OnGap, OnLongSearch: o.OnLongSearch,
	}
	findings, historyErr, err := search.FindPayments(ctx, withdrawals)
	for index, finding := range findings {
		entry := entries[index]
		record := entry.selectRecord(finding.Records)
		// A refund is final only if no replacement can have been missed.
		if record != nil && (record.State != migrate.StateRefunded || finding.Err == nil) {
			entry.applyPayment(Withdrawal(record.Withdrawal), State(record.State), record.TransactionID)
		} else if finding.Err == nil {
			entry.searched = entry.Withdrawal
		}
		if entry.Failure == nil && !errors.Is(finding.Err, historyErr) {
			entry.Failure = finding.Err
		}
	}
	return cmp.Or(err, historyErr)
}

// QueryFirstPaymentIDHeight returns the first height of ledger that accepts payment IDs, which is 1 if it began at protocol version 4.
func QueryFirstPaymentIDHeight(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	entry, err := ledger.GetStateEntry(ctx, protocol.BuildVersionKey())
	if err != nil {
		return 0, err
	}
	upgrade, err := protocol.DecodeUpgrade(entry.Value)
	if err != nil {
		return 0, err
	}
	if upgrade.Version < protocol.Version4 {
		return 0, fmt.Errorf("%w: %w, but ledger %s runs an earlier one; keep the earlier release until governance has upgraded it",
			client.ErrUnavailable, ErrUpgradeRequired, ledger.ID())
	}
	return protocol.GetFirstPaymentIDHeight(upgrade, ledger.Schedule().BlockInterval), nil
}

// checkOtherLedger fails until the other ledger of an upgraded network accepts payment IDs too. Before that, an earlier
// release can still pay there, and it would not recognize a payment with a payment ID on this ledger.
func (p *Payer) checkOtherLedger(ctx context.Context) error {
	if p.firstPaymentIDHeight == 1 {
		return nil
	}
	if isAccepted, err := acceptanceTable.Read(p.options.Store, singleKey); err != nil || isAccepted {
		return err
	}
	other := p.options.Ledger.Counterparty()
	if _, err := QueryFirstPaymentIDHeight(ctx, other); err != nil {
		return err
	}
	if err := other.CheckPaymentIDs(ctx); err != nil {
		return err
	}
	return p.options.Store.Update(func(tx store.Transaction) error { return acceptanceTable.Put(tx, singleKey, true) })
}

// CheckUnusedIDs returns ErrReusedID if a transaction on the payer's ledger has used one of ids. Otherwise no block up to
// unusedHeight has one, which says nothing about later blocks. It signs nothing. The two ledgers are two accounts, so a
// sender that may pay an ID from either one calls this on a Payer of the other.
func (p *Payer) CheckUnusedIDs(ctx context.Context, ids []string) (unusedHeight uint64, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// No payment equals a withdrawal without contents, so every payment that has its ID is a reuse.
	withdrawals := make([]Withdrawal, len(ids))
	for index, id := range ids {
		if withdrawals[index].ID = id; p.options.IsMemoID {
			withdrawals[index].Memo = id
		}
	}
	entries, err := p.loadEntries(withdrawals)
	if err != nil {
		return 0, err
	}
	if summarizeFailures(entries) == nil {
		unusedHeight, err = p.refreshEntries(ctx, selectUnpaidEntries(entries))
	}
	if p.progress == nil {
		p.progress = make(map[string]progress)
	}
	for _, entry := range entries {
		if p.progress[entry.key] = entry.progress; entry.State == StateCancelled {
			// A cancellation withdraws the payment, whichever ledger it was meant for.
			entry.Failure = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID,
				"is cancelled by transaction %s", entry.TransactionID), ErrReusedID)
		}
	}
	// A caller may continue after an outage, so the outage of one ID must not hide that another is used.
	used := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool {
		return errors.Is(entry.Failure, client.ErrUnavailable) && !errors.Is(entry.Failure, client.ErrPaymentUnproven)
	})
	return unusedHeight, cmp.Or(summarizeFailures(used), summarizeFailures(entries), err)
}
