package payout

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/protocol"
)

// advanceEntries is one round. An open entry is either admitted, and then the payment loop signs, submits and follows it, or
// it is looked up. An entry that a lookup finds paid is never admitted, because its payment may have no payment ID, or another.
func (p *Payer) advanceEntries(ctx context.Context, entries []*Entry) error {
	open := selectOpenEntries(entries)
	if len(entries) == 0 {
		return nil
	}
	_, others := partitionAdmitted(open)
	_, outage := p.refreshEntries(ctx, others)
	if candidates := selectUnpaidEntries(others); outage == nil && len(candidates) > 0 {
		outage = p.admitEntries(ctx, candidates, open)
	}
	admitted, _ := partitionAdmitted(selectOpenEntries(open))
	switch {
	case outage != nil && !errors.Is(outage, client.ErrUnavailable):
		return outage
	case len(admitted) > 0:
		return cmp.Or(p.runLoopRound(ctx, admitted), outage)
	case !slices.ContainsFunc(entries, func(entry *Entry) bool { return !entry.State.IsFinal() }):
		return nil
	default:
		// Nothing can change before the next block of either ledger.
		ledger := p.options.Ledger
		interval := min(ledger.Schedule().BlockInterval, ledger.Counterparty().Schedule().BlockInterval, retryInterval)
		return cmp.Or(poll.Sleep(ctx, interval), outage)
	}
}

// admitEntries admits those of candidates that pass every check, and gives each other one a Failure. open has all entries of
// the round, whose transactions in flight count against the balance and the flow limits.
func (p *Payer) admitEntries(ctx context.Context, candidates, open []*Entry) error {
	err := p.checkOtherLedger(ctx)
	if err == nil {
		err = p.markForeseeableDeclines(ctx, open, nil)
	}
	if err == nil {
		err = p.markInvalidEntries(ctx, selectUnpaidEntries(candidates))
	}
	if err == nil {
		err = p.markUnfunded(ctx, selectUnpaidEntries(open))
	}
	if err == nil {
		markAdmitted(candidates)
	}
	return err
}

func markAdmitted(entries []*Entry) {
	for _, entry := range selectUnpaidEntries(entries) {
		entry.admitted = entry.Withdrawal
	}
}

// runLoopRound passes admitted to the payment loop for one block, and stores the results.
func (p *Payer) runLoopRound(ctx context.Context, admitted []*Entry) error {
	requests := make([]client.TransferRequest, len(admitted))
	for index, entry := range admitted {
		requests[index] = p.buildRequest(entry)
	}
	p.loop.OnSigned = func(ctx context.Context, indexes []int, signed []protocol.SignedTransaction) error {
		entries := make([]*Entry, len(indexes))
		for position, index := range indexes {
			entries[position] = admitted[index]
		}
		return p.recordSigned(ctx, entries, signed)
	}
	p.loop.OnPrepared = func(_ context.Context, indexes []int, signed []protocol.SignedTransaction) error {
		return p.recordPrepared(admitted, indexes, signed)
	}
	results, err := p.loop.RunRound(ctx, requests, client.StateCredited)
	for index, result := range results {
		entry := admitted[index]
		// The next lookup explains a conflict. The SDK compares memos exactly, so it may be none here.
		if !errors.Is(result.Err, client.ErrPaymentConflict) {
			entry.applyStatus(p.options.Ledger, result.Status)
			entry.Failure = cmp.Or(entry.Failure, result.Err)
		}
		if result.Err != nil {
			entry.admitted = Withdrawal{}
		}
	}
	return cmp.Or(p.storeChanges(admitted), err)
}

// recordSigned runs before signed is submitted. The store then lets a later run report those transactions.
func (p *Payer) recordSigned(ctx context.Context, entries []*Entry, signed []protocol.SignedTransaction) error {
	updated := make([]*Entry, len(entries))
	for index, entry := range entries {
		transaction, err := protocol.DecodeTransaction(signed[index])
		if err != nil {
			return err
		}
		copied := *entry
		if !entry.State.isUsed() {
			copied.State, copied.TransactionID, copied.isChanged = StateSigned, signed[index].ID(), true
		}
		copied.ValidUntilHeight, updated[index] = transaction.ValidUntilHeight, &copied
	}
	if p.options.CheckUnpaid != nil {
		if err := p.options.CheckUnpaid(ctx, updated); err != nil {
			return err
		}
	}
	if err := p.storeChanges(updated); err != nil {
		return err
	}
	for index, entry := range entries {
		*entry = *updated[index]
	}
	return nil
}

// recordPrepared runs before transactions that pay nobody are submitted for those of admitted at indexes. A payment can follow
// them without this payer, so the entries count as signed. The proposal of a home ledger is made for all of admitted.
func (p *Payer) recordPrepared(admitted []*Entry, indexes []int, signed []protocol.SignedTransaction) error {
	first, err := protocol.DecodeTransaction(signed[0])
	if err != nil {
		return err
	}
	entries := admitted
	if first.PaymentID != protocol.DerivePaymentID(paytext.HomeIdentifier) {
		entries = make([]*Entry, len(indexes))
		for position, index := range indexes {
			entries[position] = admitted[index]
		}
	}
	for _, entry := range selectEntries(entries, StateUnsigned) {
		entry.State, entry.isChanged = StateSigned, true
	}
	return p.storeChanges(entries)
}

// isSend reports whether the receiver is on the paying ledger.
func (p *Payer) isSend(withdrawal Withdrawal) bool {
	_, err := protocol.ParseAddress("receiver", p.options.Ledger.ID(), withdrawal.Receiver)
	return err == nil
}

func (p *Payer) buildRequest(entry *Entry) client.TransferRequest {
	payment := client.PaymentRequest{
		ID: entry.ID, Receiver: entry.Receiver, Denom: entry.Denom, Amount: entry.Amount, Memo: entry.Memo, Validity: p.options.Window.Validity,
		ConfirmUnusual: p.options.ConfirmUnusual, MaxFeeMultiple: p.options.MaxFeeMultiple,
	}
	return client.TransferRequest{PaymentRequest: payment, Timeout: p.options.Window.Timeout}
}
