package payout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// longSearchHashCount takes about 10 s of CPU time.
const longSearchHashCount = 50_000_000

// reconcileWithHistory reads the blocks up to the tip, and at least to minHeight. After it returns nil, an entry
// that is still unsigned and has no Failure is paid by none of them.
func (p *Payer) reconcileWithHistory(ctx context.Context, unsigned []*Entry, minHeight uint64) error {
	if len(unsigned) == 0 {
		return nil
	}
	pooledHeight, err := p.getPooledHeight(ctx)
	if err != nil {
		return err
	}
	if err := p.readHistory(ctx, max(minHeight, pooledHeight)); err != nil {
		return err
	}
	if err := p.readSkippedBlocks(ctx); err != nil {
		return err
	}
	groups := make(map[string][]*Entry)
	for _, entry := range unsigned {
		prefix := p.buildSearchPrefix(entry.Withdrawal)
		groups[prefix] = append(groups[prefix], entry)
	}
	return p.updateStore(0, func(tx store.Transaction) error {
		prefixes := slices.Collect(maps.Keys(groups))
		payments, err := loadUnattributedPayments(tx, prefixes)
		if err != nil {
			return err
		}
		for index, prefix := range prefixes {
			if err := p.attributePayments(ctx, tx, payments[index], groups[prefix]); err != nil {
				return err
			}
		}
		if err := p.markReusedIDs(ctx, tx, selectEntries(unsigned, StateUnsigned)); err != nil {
			return err
		}
		for _, entry := range selectEntries(unsigned, StateUnsigned) {
			if refundCount := len(entry.RefundedIDs); refundCount > max(p.options.MaxRefundRetries, 0) {
				entry.setState(StateRefunded, entry.RefundedIDs[refundCount-1])
			}
		}
		return putAttributedEntries(tx, selectEntries(unsigned, StateSaved, StatePaid, StateRefunded))
	})
}

// ListUnexecutedIDs returns the IDs of those withdrawals for which Pay may sign or submit a transaction. It also starts
// the wait of p for ErrUnannouncedPayments, which then overlaps that of CheckUnusedIDs on the other ledger.
func (p *Payer) ListUnexecutedIDs(ctx context.Context, withdrawals []Withdrawal) (ids []string, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries, err := p.loadEntries(withdrawals)
	if entries = selectEntries(entries, StateUnsigned, StateSigned); len(entries) == 0 {
		return nil, err
	}
	tip, err := p.options.Ledger.GetTip(ctx)
	if err == nil {
		err = cmp.Or(p.recordUnannouncedExpiry(tip), p.refreshSigned(ctx, entries, true))
	}
	// A request per unexpired transaction can spare the whole wait.
	if err == nil && len(selectEntries(entries, StateSigned)) > 0 && errors.Is(p.checkUnannouncedWait(ctx), ErrUnannouncedPayments) {
		err = p.refreshSigned(ctx, entries, false)
	}
	// After an outage the result only has more IDs than necessary.
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.State == StateSigned || (entry.State == StateUnsigned && len(entry.RefundedIDs) <= max(p.options.MaxRefundRetries, 0)) {
			ids = append(ids, entry.ID)
		}
	}
	return ids, nil
}

// CheckUnusedIDs returns ErrReusedID if the store, or a block that it lacks, has a transaction for one of ids. A sender
// that pays from both ledgers calls it on the Payer of the other one. It signs nothing, waits for no block, and returns
// ErrPendingRound or ErrUnannouncedPayments while a round that the store lacks may be pending. With IsMemoID it finds no ID in blocks.
// After an UnreadBlockError, it has searched every block from Options.FirstHeight to below that one.
func (p *Payer) CheckUnusedIDs(ctx context.Context, ids []string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	entries, err := p.loadRefreshedEntries(ctx, ids)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		if entry != nil && !entry.isEditable() {
			return fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID, "is %s on ledger %s as %s %s to %s",
				entry.State, p.options.Ledger.ID(), entry.Amount, entry.Denom, entry.Receiver), ErrReusedID)
		}
		// No payment equals this withdrawal, so markReusedIDs fails it for any payment of its ID.
		entries[index] = &Entry{Withdrawal: Withdrawal{ID: ids[index]}, State: StateUnsigned}
	}
	if p.options.SkipHistory {
		return nil
	}
	historyErr := p.readHistory(ctx, 0)
	if protocol.GetRejectionCode(historyErr) == protocol.CodeUpgradePending {
		return nil // Nothing is signed for protocol version 1.
	}
	if errors.Is(historyErr, ErrPendingRound) {
		// The endpoints may prune more blocks before the next window. An outage leaves the round pending.
		if err := p.readRetainedPayments(ctx); err != nil && (client.IsHistoryMissing(err) || !errors.Is(err, client.ErrUnavailable)) {
			historyErr = err
		}
	}
	if _, isUnread := errors.AsType[*UnreadBlockError](historyErr); isUnread || historyErr == nil {
		historyErr = cmp.Or(p.readSkippedBlocks(ctx), historyErr)
	}
	// The stored payments can prove a reuse even if other blocks are pruned or unreachable.
	if !slices.Equal(ids, p.unusedIDs) {
		err = p.options.Store.View(func(tx store.Transaction) error { return p.markReusedIDs(ctx, tx, entries) })
		if err := cmp.Or(err, summarizeFailures(entries)); err != nil {
			return err
		}
		p.unusedIDs = slices.Clone(ids)
	}
	stored, err := metadataTable.Read(p.options.Store, metadataKey)
	if err := cmp.Or(err, historyErr, p.checkForeignRounds(stored.NextHeight-1)); err != nil {
		return err
	}
	upgrade, err := p.getUpgrade(ctx)
	if err != nil {
		return err
	}
	return p.checkUnannouncedRounds(upgrade)
}

// loadRefreshedEntries is GetEntries after the outcomes of expired transactions are stored. One whose outcome is unknown stays signed.
func (p *Payer) loadRefreshedEntries(ctx context.Context, ids []string) ([]*Entry, error) {
	entries, err := p.GetEntries(ids)
	if err != nil {
		return nil, err
	}
	var stored []*Entry
	for index, entry := range entries {
		// Two spellings of an ID share one entry, which must get its status once.
		if entry != nil && entry.key == "" {
			entry.key = p.options.NormalizeID(ids[index])
			stored = append(stored, entry)
		}
	}
	if err := p.refreshSigned(ctx, stored, true); err != nil && !errors.Is(err, client.ErrUnavailable) {
		return nil, err
	}
	return entries, nil
}

// loadUnattributedPayments returns the payments of each of prefixes by key. It deletes those that an entry has by now.
func loadUnattributedPayments(tx store.Transaction, prefixes []string) ([]map[string]*Payment, error) {
	groups, err := paymentsTable.ScanAll(tx, prefixes)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, payments := range groups {
		for _, payment := range payments {
			ids = append(ids, string(payment.TransactionID[:]))
		}
	}
	isAttributed, err := attributedTable.GetAll(tx, ids)
	for _, payments := range groups {
		for key, payment := range payments {
			if err == nil && isAttributed[string(payment.TransactionID[:])] {
				delete(payments, key)
				err = paymentsTable.Delete(tx, key)
			}
		}
	}
	return groups, err
}

// attributePayments gives each of candidates the first of its payments, all of which share a search prefix. A payment that
// belongs to none of them may be the same withdrawal under a rewritten ID, so it fails those that remain unsigned.
func (p *Payer) attributePayments(ctx context.Context, tx store.Transaction, payments map[string]*Payment, candidates []*Entry) error {
	if len(payments) == 0 {
		return nil
	}
	var unattributed *Payment
	findOwner := p.newOwnerSearch(candidates)
	for _, key := range slices.Sorted(maps.Keys(payments)) {
		payment := payments[key]
		err := ctx.Err()
		if err != nil {
			return err
		}
		switch owner := findOwner(payment); {
		case owner != nil:
			if p.assignPayment(owner, payment); owner.TransactionID == payment.TransactionID {
				err = paymentsTable.Delete(tx, key)
			}
			err = cmp.Or(err, p.recordUnannouncedPayment(tx, payment, owner))
		case payment.IsRepeatable:
		case p.options.IsMemoID && !candidates[0].HasSamePayment(payment.Withdrawal):
			// Another program of the sender has used the ID as a memo.
		case p.options.AllowRepeats:
			payment.IsRepeatable = true
			err = paymentsTable.Put(tx, key, payment)
		default:
			unattributed = payment
		}
		if err != nil {
			return err
		}
	}
	if unattributed != nil {
		for _, entry := range selectEntries(candidates, StateUnsigned) {
			entry.Failure = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", entry.ID,
				"has the receiver, denom and amount of transaction %s at height %d, whose id is unknown",
				unattributed.TransactionID, unattributed.Height), ErrUnattributedPayment)
		}
	}
	return nil
}

// assignPayment leaves a second payment of entry in paymentsTable, where it is found if the first was refunded.
func (p *Payer) assignPayment(entry *Entry, payment *Payment) {
	if entry.State != StateUnsigned || entry.Failure != nil {
		return
	}
	state := StateSaved
	if p.isSend(payment.Withdrawal) {
		state = StatePaid
	}
	if entry.Failure = entry.checkUnchanged(payment.Withdrawal, state); entry.Failure == nil {
		entry.setState(state, payment.TransactionID)
	}
}

// markReusedIDs fails each of unsigned whose ID was paid with another receiver, denom or amount. No index can find
// such a payment, so it takes a hash per entry and payment in paymentsTable. That table is empty for a sender whose
// store has made all its payments.
func (p *Payer) markReusedIDs(ctx context.Context, tx store.Transaction, unsigned []*Entry) error {
	if p.options.IsMemoID || len(unsigned) == 0 {
		return nil
	}
	firstHeight := unsigned[0].nextSearchHeight
	for _, entry := range unsigned {
		firstHeight = min(firstHeight, entry.nextSearchHeight)
	}
	if firstHeight > p.lastPaymentHeight {
		return nil
	}
	firstHeight = max(firstHeight, p.options.FirstHeight)
	paymentsByKey, err := paymentsTable.Scan(tx, "")
	if err != nil {
		return err
	}
	maps.DeleteFunc(paymentsByKey, func(_ string, payment *Payment) bool { return payment.Height < firstHeight })
	payments := slices.Collect(maps.Values(paymentsByKey))
	if p.options.OnLongSearch != nil && len(payments) > longSearchHashCount/len(unsigned) {
		p.options.OnLongSearch(len(unsigned), len(payments))
	}
	nonces, nonceOwners := p.deriveNonces(unsigned)
	owners := make([]*Entry, len(payments))
	parallel.ForEach(len(payments), func(index int) {
		if ctx.Err() != nil {
			return
		}
		if ownerIndex := p.findNonce(payments[index], nonces, 0); ownerIndex >= 0 {
			owners[index] = nonceOwners[ownerIndex]
		}
	})
	for index, owner := range owners {
		if owner != nil && !slices.Contains(owner.RefundedIDs, payments[index].TransactionID) {
			p.assignPayment(owner, payments[index])
		}
	}
	stored, err := metadataTable.Get(tx, metadataKey)
	for _, entry := range unsigned {
		entry.nextSearchHeight = stored.NextHeight
	}
	return cmp.Or(err, ctx.Err())
}

// newOwnerSearch returns a function that finds the one of candidates for whose ID a payment was signed, or nil.
func (p *Payer) newOwnerSearch(candidates []*Entry) func(*Payment) *Entry {
	nonces, nonceOwners := p.deriveNonces(candidates)
	if p.options.IsMemoID {
		return func(payment *Payment) *Entry {
			if payment.HasUnknownNonce || p.findExpiryHeight(payment, nonces) != 0 {
				return candidates[0]
			}
			return nil
		}
	}
	// Withdrawals mostly execute in their order, so each search continues at the previous match.
	startIndex := 0
	return func(payment *Payment) *Entry {
		index := p.findNonce(payment, nonces, startIndex)
		if index < 0 {
			return nil
		}
		startIndex = index
		return nonceOwners[index]
	}
}
