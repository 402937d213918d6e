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
	"github.com/proofrelay/proofrelay/internal/sdk/payloop"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// refreshEntries looks entries up, and stores their proven states. After it returns nil, one that is still unpaid and has no Failure
// has an ID that no block of the paying ledger up to unusedHeight has paid, and that no earlier release can pay.
func (p *Payer) refreshEntries(ctx context.Context, entries []*Entry) (unusedHeight uint64, err error) {
	unusedHeight = math.MaxUint64
	if len(entries) == 0 {
		return unusedHeight, nil
	}
	if err := p.earlier[0].queryLastHeight(ctx); err != nil {
		return 0, err
	}
	texts := make([]string, len(entries))
	for index, entry := range entries {
		texts[index] = entry.ID
	}
	evidence := p.loop.Resolver.FindEvidence(ctx, texts)
	inactiveErr := payloop.ClearInactiveSlots(evidence)
	records := p.addEarlierPayments(ctx, entries, evidence)
	for index, entry := range entries {
		e := &evidence[index]
		entry.restorePrunedEnd(e)
		verdict := paytext.Decide(e, func(use *paytext.Use) bool {
			return use.LedgerID == p.options.Ledger.ID() && entry.HasSamePayment(p.describeUse(use, records))
		})
		if verdict.State == paytext.StateOpen || verdict.State == paytext.StateClosing {
			unusedHeight, err = min(unusedHeight, max(e.Exact.Height, e.Normalized.Height)), cmp.Or(err, inactiveErr)
		}
		// An error that ends the call must not hide behind an outage.
		if failure := p.applyVerdict(entry, verdict, records); err == nil || (failure != nil && errors.Is(err, client.ErrUnavailable)) {
			err = failure
		}
	}
	return unusedHeight, cmp.Or(p.storeChanges(entries), err)
}

// restorePrunedEnd takes the refund or cancellation that release 0.4.0 has stored for a payment ID whose block is no longer served.
func (e *Entry) restorePrunedEnd(evidence *paytext.Evidence) {
	end := e.unconfirmedEnd
	if end == nil || slices.ContainsFunc(evidence.ListUses(), func(use *paytext.Use) bool { return use.TransactionID == end.TransactionID }) {
		return
	}
	exact, normalized := &evidence.Exact, &evidence.Normalized
	if exact.Kind == paytext.UseUnproven && normalized.Kind == paytext.UseUnproven && exact.Slot != normalized.Slot {
		return // The other one may be a payment.
	}
	for _, use := range []*paytext.Use{exact, normalized} {
		if use.Kind == paytext.UseUnproven {
			*use = paytext.Use{Slot: use.Slot, Kind: paytext.UseKind(end.State), TransactionID: end.TransactionID}
		}
	}
}

// describeUse returns what a payment of the paying ledger pays.
func (p *Payer) describeUse(use *paytext.Use, records map[protocol.Hash]migrate.Record) Withdrawal {
	if use.Status == nil {
		return Withdrawal(records[use.TransactionID].Withdrawal)
	}
	return describePayment(p.options.Ledger, use.Status)
}

// applyVerdict returns an error that concerns more than entry.
func (p *Payer) applyVerdict(entry *Entry, verdict paytext.Verdict, records map[protocol.Hash]migrate.Record) error {
	use := verdict.Use
	refuseEntry := func(cause error, format string, arguments ...any) {
		entry.Failure = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID, format, arguments...), cause)
	}
	entry.claims, entry.needsHome = verdict.Claims, verdict.NeedsHome
	switch {
	case verdict.State == paytext.StateOpen:
	case verdict.State == paytext.StateUnknown && use.Kind == paytext.UseUnproven:
		entry.Failure = fmt.Errorf("id %q: %w", entry.ID, verdict.Err)
	case verdict.State == paytext.StateUnknown:
		if _, isOwn := errors.AsType[entryError](verdict.Err); !isOwn {
			return verdict.Err
		}
		entry.Failure = verdict.Err
	case verdict.State == paytext.StateReserved:
		refuseEntry(ErrReservedID, "is reserved for ledger %s by transaction %s", use.Target.LedgerID, use.TransactionID)
	case verdict.IsAmbiguous && !p.options.BothLedgers:
		refuseEntry(ErrReusedID, "may have been used by transaction %s, which has its normalized spelling", use.TransactionID)
	case verdict.State == paytext.StateClosing:
		entry.isClosing, entry.admitted = true, entry.Withdrawal
	case use.LedgerID != p.options.Ledger.ID() && verdict.State == paytext.StatePaid:
		refuseEntry(ErrReusedID, "is paid from ledger %s by transaction %s", use.LedgerID, use.TransactionID)
	case use.LedgerID != p.options.Ledger.ID(), verdict.State == paytext.StateCancelled:
		entry.applyPayment(Withdrawal{}, StateCancelled, use.TransactionID)
	case use.Status != nil:
		entry.applyStatus(p.options.Ledger, use.Status)
	case !use.PaymentID.IsZero():
		entry.applyPayment(entry.unconfirmedEnd.Withdrawal, StateRefunded, use.TransactionID)
	default:
		record := records[use.TransactionID]
		entry.applyPayment(Withdrawal(record.Withdrawal), State(record.State), record.TransactionID)
		entry.Failure = cmp.Or(entry.Failure, use.Err)
	}
	return nil
}

// QueryFirstPaymentIDHeight returns the first height of ledger that accepts payment IDs, which is 1 if it began at protocol version 4.
func QueryFirstPaymentIDHeight(ctx context.Context, ledger *client.Ledger) (uint64, error) {
	return migrate.QueryFirstPaymentIDHeight(ctx, chain.Unwrap(ledger))
}

// checkOtherLedger fails until the other ledger of an upgraded network accepts payment IDs too. Before that, an earlier
// release can still pay there, and it would not recognize a payment with a payment ID on this ledger.
func (p *Payer) checkOtherLedger(ctx context.Context) error {
	if p.earlier[0].lastHeight == 0 {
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
// unusedHeight has one, which says nothing about later blocks. It signs nothing. No lookup sees a pending payment, so
// a sender that may pay an ID from either ledger needs Options.BothLedgers instead.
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
		if p.progress[entry.key] = entry.progress; entry.State == StateCancelled || entry.isClosing {
			// A cancellation withdraws the payment, whichever ledger it was meant for.
			entry.Failure = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID,
				"is cancelled or refunded"), ErrReusedID)
		}
	}
	// A caller may continue after an outage, so the outage of one ID must not hide that another is used.
	used := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool {
		return errors.Is(entry.Failure, client.ErrUnavailable) && !errors.Is(entry.Failure, client.ErrPaymentUnproven)
	})
	return unusedHeight, cmp.Or(summarizeFailures(used), summarizeFailures(entries), err)
}
