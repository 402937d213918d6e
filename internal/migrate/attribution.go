package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/internal/sdk/txbuild"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// longSearchHashCount takes about 10 s of CPU time.
const longSearchHashCount = 50_000_000

// attribution relates the payments in paymentsTable to withdrawals, within one store transaction.
//
// Releases 0.2.0 and 0.3.0 derived the nonce of a transaction from the ID of its withdrawal. No event shows a nonce, but
// the transaction ID covers it, and a block shows every other field. Rebuilding a payment with the nonce of an ID is
// therefore an exact test of whether it was made for that ID.
type attribution struct {
	*Search
	tx          store.Transaction
	withdrawals []Withdrawal
	findings    []Finding
	// added has the new records by key.
	added map[string][]Record
}

// attributePayments sets the Records of each of findings, and its Err for ErrUnattributedPayment. Only with includesChanged does it
// search for payments that have an ID of withdrawals and other contents, because that is slow and matters only before signing.
func (s *Search) attributePayments(ctx context.Context, tx store.Transaction, withdrawals []Withdrawal, findings []Finding, includesChanged bool) error {
	keys := make([]string, len(withdrawals))
	for index, withdrawal := range withdrawals {
		keys[index] = s.NormalizeID(withdrawal.ID)
	}
	records, err := LoadRecords(tx, keys)
	if err != nil {
		return err
	}
	groups := make(map[string][]int)
	for index, withdrawal := range withdrawals {
		findings[index] = Finding{Records: slices.Clone(records[keys[index]])}
		prefix := s.buildSearchPrefix(withdrawal)
		groups[prefix] = append(groups[prefix], index)
	}
	prefixes := slices.Collect(maps.Keys(groups))
	payments, err := paymentsTable.ScanAll(tx, prefixes)
	if err := cmp.Or(err, removeAttributed(tx, payments...)); err != nil {
		return err
	}
	a := &attribution{Search: s, tx: tx, withdrawals: withdrawals, findings: findings, added: make(map[string][]Record)}
	for index, prefix := range prefixes {
		if err := a.attributeGroup(ctx, payments[index], groups[prefix]); err != nil {
			return err
		}
	}
	if includesChanged && !s.IsMemoID {
		if err := a.attributeChangedPayments(ctx); err != nil {
			return err
		}
	}
	return addRecords(tx, a.added)
}

// attributeGroup takes the payments and the indexes of the withdrawals that share one search prefix. A payment that belongs
// to none of them may be the same withdrawal under a rewritten ID, so it fails each of them. FindPayments
// withdraws that failure from those that have an executed transaction.
func (a *attribution) attributeGroup(ctx context.Context, payments map[string]*payment, indexes []int) error {
	if len(payments) == 0 {
		return nil
	}
	var unattributed *payment
	nonces, owners := a.deriveNonces(indexes)
	first := a.withdrawals[indexes[0]]
	// Withdrawals mostly execute in their order, so each search continues at the previous match.
	previousMatch := 0
	for _, key := range slices.Sorted(maps.Keys(payments)) {
		payment := payments[key]
		err := ctx.Err()
		if err != nil {
			return err
		}
		match := a.findNonce(payment, nonces, previousMatch, a.listExpiries(payment, a.IsMemoID))
		if match < 0 && !a.IsMemoID && (a.AllowRepeats || payment.IsRepeatable) {
			// No refusal follows, so the payment of a program with another validity must not be missed.
			match = a.findNonce(payment, nonces, previousMatch, a.listExpiries(payment, true))
		}
		switch {
		case match >= 0:
			previousMatch = match
			err = a.assignPayment(owners[match], key, payment)
		case payment.IsRepeatable:
		case payment.Coin != first.Coin || payment.Receiver != NormalizeAddress(first.Receiver):
			// With IsMemoID, another program of the sender has used the ID as a memo.
		case a.AllowRepeats:
			payment.IsRepeatable = true
			err = paymentsTable.Put(a.tx, key, payment)
		default:
			unattributed = payment
		}
		if err != nil {
			return err
		}
	}
	for _, index := range indexes {
		if unattributed != nil {
			a.findings[index].Err = fmt.Errorf("%w; %w", protocol.Rejectf(protocol.CodeDuplicate, "id", a.withdrawals[index].ID,
				"has the receiver, denom and amount of transaction %s at height %d, whose id is unknown",
				unattributed.TransactionID, unattributed.Height), ErrUnattributedPayment)
		}
	}
	return nil
}

// attributeChangedPayments finds the payments that have the ID of a withdrawal and another receiver, denom or amount. No index
// can find those, so it takes one hash per withdrawal and payment in paymentsTable. That table is empty for a sender whose
// store has made all its payments.
func (a *attribution) attributeChangedPayments(ctx context.Context) error {
	var indexes []int
	for index := range a.findings {
		if !a.findings[index].hasState(StateRefunded, StateSaved, StatePaid) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil
	}
	payments, err := paymentsTable.Scan(a.tx, "")
	if err != nil {
		return err
	}
	maps.DeleteFunc(payments, func(_ string, payment *payment) bool { return payment.Height < a.FirstHeight })
	if a.OnLongSearch != nil && len(payments) > longSearchHashCount/len(indexes) {
		a.OnLongSearch(len(indexes), len(payments))
	}
	nonces, owners := a.deriveNonces(indexes)
	keys := slices.Collect(maps.Keys(payments))
	matches := make([]int, len(keys))
	parallel.ForEach(len(keys), func(index int) {
		if ctx.Err() == nil {
			matches[index] = a.findNonce(payments[keys[index]], nonces, 0, a.listExpiries(payments[keys[index]], false))
		}
	})
	err = ctx.Err()
	for index := 0; index < len(keys) && err == nil; index++ {
		if matches[index] >= 0 {
			err = a.assignPayment(owners[matches[index]], keys[index], payments[keys[index]])
		}
	}
	return err
}

// assignPayment turns the payment at paymentKey of paymentsTable into a record of the withdrawal at index.
func (a *attribution) assignPayment(index int, paymentKey string, payment *payment) error {
	record := Record{Withdrawal: payment.Withdrawal, State: a.getInitialState(payment), TransactionID: payment.TransactionID}
	record.ID = a.withdrawals[index].ID
	key := a.NormalizeID(record.ID)
	a.added[key] = append(a.added[key], record)
	a.findings[index] = Finding{Records: append(a.findings[index].Records, record)}
	return paymentsTable.Delete(a.tx, paymentKey)
}

// getInitialState returns the state that the execution of payment proves.
func (s *Search) getInitialState(payment *payment) State {
	if _, err := protocol.ParseAddress("receiver", s.Ledger.ID(), payment.Receiver); err == nil {
		return StatePaid
	}
	return StateSaved
}

// deriveNonce returns the nonce of the transactions that releases 0.2.0 and 0.3.0 signed for text.
func deriveNonce(text string) protocol.Nonce {
	digest := protocol.HashBytes([]byte("proofrelay/payout-nonce/v1/" + text))
	return protocol.Nonce(digest[:])
}

// deriveNonces returns the nonces that a payment of one of the withdrawals at indexes may have, and that index for each.
func (a *attribution) deriveNonces(indexes []int) (nonces []protocol.Nonce, owners []int) {
	for _, index := range indexes {
		id := a.withdrawals[index].ID
		texts := a.ListPaymentIDs(id)
		if !slices.Contains(texts, id) {
			texts = append(slices.Clip(texts), id) // That is the default of package payout.
		}
		for _, text := range texts {
			nonces, owners = append(nonces, deriveNonce(text)), append(owners, index)
		}
	}
	return nonces, owners
}

// listExpiries returns the last valid heights that payment may have had: with s.Validity or, if isAnyValidity, with any.
func (s *Search) listExpiries(payment *payment, isAnyValidity bool) heightRange {
	if isAnyValidity {
		return heightRange{payment.Height, payment.Height + protocol.GetMaxValidityBlocks(s.Ledger.Schedule().BlockInterval)}
	}
	windowEnd := s.computeWindowEnd(payment.Height)
	return heightRange{windowEnd, windowEnd}
}

// findNonce returns the index of the one of nonces that payment was signed with, or -1. It begins at startIndex.
func (s *Search) findNonce(payment *payment, nonces []protocol.Nonce, startIndex int, expiries heightRange) int {
	if s.IsMemoID && payment.HasUnknownNonce {
		return 0
	}
	transaction := s.rebuildTransaction(payment)
	for transaction.ValidUntilHeight = expiries.FirstHeight; transaction.ValidUntilHeight <= expiries.LastHeight; transaction.ValidUntilHeight++ {
		transaction.Nonce = nonces[0]
		signedBytes := transaction.AppendSignedBytes(nil)
		nonceOffset := bytes.Index(signedBytes, nonces[0][:])
		for step := range nonces {
			index := (startIndex + step) % len(nonces)
			copy(signedBytes[nonceOffset:], nonces[index][:])
			if protocol.HashBytes(signedBytes) == payment.TransactionID {
				return index
			}
		}
	}
	return -1
}

// computeWindowEnd returns the expiry that earlier releases gave to a transaction which executes at height. They divided the heights
// into consecutive signing windows of length validity, and each transaction expired at the end of its window.
func (s *Search) computeWindowEnd(height uint64) uint64 {
	schedule := s.Ledger.Schedule()
	blockCount := min(schedule.CountBlocks(cmp.Or(s.Validity, txbuild.DefaultValidity)), protocol.GetMaxValidityBlocks(schedule.BlockInterval))
	return (height+blockCount-2)/blockCount*blockCount + 1
}

// rebuildTransaction returns the transaction that an earlier release builds for executed, without its nonce and its expiry.
func (s *Search) rebuildTransaction(executed *payment) *protocol.Transaction {
	// An invalid receiver gives another transaction ID, which leaves the payment unattributed.
	_, receiver, _ := protocol.ParseAnyAddress("receiver", executed.Receiver)
	payment := protocol.Payment{Receiver: receiver, Denom: executed.Denom, Amount: executed.Amount, Fee: executed.Fee, Memo: executed.Memo}
	transaction := &protocol.Transaction{
		NetworkID: s.Ledger.Identity().NetworkID,
		LedgerID:  s.Ledger.ID(),
		Signer:    s.Sender,
		Operation: &protocol.Send{Payment: payment},
	}
	if executed.TimeoutHeight != 0 {
		transaction.Operation = &protocol.Transfer{Payment: payment, TimeoutHeight: executed.TimeoutHeight}
	}
	return transaction
}
