package payout

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// A journal can be lost, left behind or restored from an old copy. The nonce of a transaction therefore derives
// from the ID of its withdrawal. No event shows a nonce, but the transaction ID covers it, so rebuilding a payment
// of the sender's history tells exactly whether it paid a given withdrawal.

// HistoryMode says what a run does about payments that the ledger has and the journal lacks.
type HistoryMode string

// History modes. The zero value is HistoryCheck.
const (
	// HistoryCheck refuses the run if there are any, or if the history is incomplete.
	HistoryCheck HistoryMode = "check"
	// HistoryRecover adds those of the retained history to the journal. It pays the other withdrawals only if
	// the history is complete.
	HistoryRecover HistoryMode = "recover"
	// HistoryIgnore does not search, and so repeats those of earlier signing windows.
	HistoryIgnore HistoryMode = "ignore"
)

// senderHistory is what a run has read of the sender's statement.
type senderHistory struct {
	// nextHeight is the first height that has not been read.
	nextHeight uint64
	// pruningErr is set if blocks below nextHeight were unavailable.
	pruningErr error
	// transactionIDs has a key for each payment that the run may have to sign, without its withdrawal ID.
	transactionIDs map[Withdrawal][]protocol.Hash
}

// initializeHistory refuses protocol version 1. No block before an upgrade can then hold a payment of this
// package, so a search is complete without those blocks, which validators may have pruned before any gateway ran.
func (p *payer) initializeHistory(ctx context.Context) error {
	p.history.transactionIDs = make(map[Withdrawal][]protocol.Hash)
	for _, entry := range p.selectEntries(StateUnsigned, StateSigned) {
		p.history.transactionIDs[entry.omitID()] = nil
	}
	if len(p.history.transactionIDs) == 0 {
		return nil
	}
	tip, err := p.Ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	if tip.Trailer.Version() == protocol.Version1 {
		return protocol.Rejectf(protocol.CodeUpgradePending, "ledger", p.Ledger.ID(),
			"runs protocol version 1, but payout needs version 2")
	}
	p.history.nextHeight = max(tip.Trailer.ActivationHeight, 1)
	return nil
}

// reconcileWithHistory returns nil only if no block up to lastHeight paid an entry that is still unsigned.
func (p *payer) reconcileWithHistory(ctx context.Context, lastHeight uint64) error {
	unsigned := p.selectEntries(StateUnsigned)
	if p.History == HistoryIgnore || len(unsigned) == 0 {
		return nil
	}
	found, err := p.findEarlierPayments(ctx, unsigned, lastHeight)
	if len(found) > 0 && p.History != HistoryRecover {
		return protocol.Rejectf(protocol.CodeDuplicate, "id", found[0].ID,
			"and %d more rows were already paid, but journal %s lacks them: "+
				"pass --history recover to record those payments, or give new payments new ids",
			len(found)-1, p.JournalPath)
	}
	if storeErr := p.journal.storeEntries(found); storeErr != nil || err == nil || len(found) == len(unsigned) {
		return storeErr
	}
	// A gateway can falsely claim to lack the block of a payment, and a journal with entries can be an old copy.
	return fmt.Errorf("whether %d rows were already paid cannot be determined; if none was, pass --history ignore: %w",
		len(unsigned)-len(found), err)
}

// findEarlierPayments updates and returns those of unsigned that a block has executed, in the same order. Its
// result is also valid with senderHistory.pruningErr.
func (p *payer) findEarlierPayments(ctx context.Context, unsigned []*Entry, lastHeight uint64) (found []*Entry, err error) {
	for p.history.nextHeight <= lastHeight {
		if err := p.extendHistory(ctx); err != nil {
			return nil, err
		}
	}
	references, candidates := p.listCandidates(unsigned)
	statuses, err := p.Ledger.GetStatuses(ctx, references)
	if err != nil {
		return nil, err
	}
	// This precedes any update, because a refund must not be stored without the later payment of the same entry.
	for _, status := range statuses {
		if status.Included.Height == 0 {
			return nil, fmt.Errorf("%w: no endpoint proves transaction %s", client.ErrUnavailable, status.ID)
		}
	}
	isFound := make(map[*Entry]bool)
	for index, status := range statuses {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if entry, signed := p.rebuildTransaction(status, candidates[index]); entry != nil {
			// A withdrawal that was refunded and then paid with HistoryIgnore is paid.
			if entry.State == StateUnsigned {
				isFound[entry] = true
			} else if entry.State != StateRefunded {
				continue
			}
			entry.Transaction = signed
			entry.applyStatus(status, false, nil)
		}
	}
	for _, entry := range unsigned {
		entry.comparedCount = len(p.history.transactionIDs[entry.omitID()])
		if isFound[entry] {
			found = append(found, entry)
		}
	}
	return found, p.history.pruningErr
}

// listCandidates returns the sender's transactions that may have paid one of unsigned, and those entries for each.
func (p *payer) listCandidates(unsigned []*Entry) (references []client.Reference, candidates [][]*Entry) {
	entriesByPayment := make(map[Withdrawal][]*Entry)
	for _, entry := range unsigned {
		if payment := entry.omitID(); entry.comparedCount < len(p.history.transactionIDs[payment]) {
			entriesByPayment[payment] = append(entriesByPayment[payment], entry)
		}
	}
	if len(entriesByPayment) == 0 {
		return nil, nil
	}
	isInJournal := make(map[protocol.Hash]bool)
	for _, entry := range p.entries {
		if entry.Transaction != nil {
			isInJournal[entry.Transaction.ID()] = true
		}
	}
	for payment, entries := range entriesByPayment {
		for _, id := range p.history.transactionIDs[payment] {
			if !isInJournal[id] {
				references = append(references, client.Reference{ID: id})
				candidates = append(candidates, entries)
			}
		}
	}
	return references, candidates
}

// extendHistory reads the sender's statement from nextHeight, or the first retained block, to the tip.
func (p *payer) extendHistory(ctx context.Context) error {
	sender := p.Key.Address()
	statement, err := p.Ledger.GetStatement(ctx, sender, client.StatementRequest{FirstHeight: p.history.nextHeight})
	if errors.Is(err, client.ErrHistoryPruned) {
		statement, err = p.Ledger.GetStatement(ctx, sender, client.StatementRequest{})
	}
	if err != nil {
		return err
	}
	if statement.FirstHeight > p.history.nextHeight {
		p.history.pruningErr = fmt.Errorf("%w: the gateways lack heights %d to %d",
			client.ErrHistoryPruned, p.history.nextHeight, statement.FirstHeight-1)
	}
	for row, err := range statement.Rows(ctx) {
		if err != nil {
			return err
		}
		payment := convertRow(row)
		if ids, ok := p.history.transactionIDs[payment]; ok && row.Kind == "withdrawal" {
			p.history.transactionIDs[payment] = append(ids, row.TransactionID)
		}
	}
	p.history.nextHeight = statement.LastHeight + 1
	return nil
}

// convertRow returns what a debit paid. The amount of any other row is zero, which no withdrawal has.
func convertRow(row client.StatementRow) Withdrawal {
	amount, _ := protocol.ParseAmount("change", new(big.Int).Neg(row.Change).String())
	return Withdrawal{Receiver: row.Counterparty, Coin: protocol.Coin{Denom: row.Denom, Amount: amount}, Memo: row.Memo}
}

// rebuildTransaction returns the one of candidates for which the included payment was signed, and its
// transaction, or nil. The block shows every field but the nonce and valid_until_height, which has few values.
func (p *payer) rebuildTransaction(included *client.Status, candidates []*Entry) (*Entry, protocol.SignedTransaction) {
	payment := included.Packet.Payment
	payment.Fee = included.Fee
	transaction := protocol.Transaction{
		NetworkID: p.Ledger.Identity().NetworkID,
		LedgerID:  p.Ledger.ID(),
		Signer:    p.Key.PublicKey(),
		Operation: &protocol.Send{Payment: payment},
	}
	if included.Kind == protocol.OperationTransfer {
		transaction.Operation = &protocol.Transfer{Payment: payment, TimeoutHeight: included.Packet.TimeoutHeight}
	}
	var signedBytes []byte
	for _, entry := range candidates {
		transaction.Nonce = client.DerivePaymentNonce(entry.key)
		for offset := range protocol.GetMaxValidityBlocks(p.Ledger.Schedule().BlockInterval) + 1 {
			transaction.ValidUntilHeight = included.Included.Height + offset
			if signedBytes = transaction.AppendSignedBytes(signedBytes[:0]); protocol.HashBytes(signedBytes) == included.ID {
				return entry, transaction.Sign(p.Key)
			}
		}
	}
	return nil, nil
}
