package payout

import (
	"cmp"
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
	// HistoryIgnore pays those withdrawals again.
	HistoryIgnore HistoryMode = "ignore"
)

// poolBlockCount is how many blocks an earlier run's submitted transactions get before the search.
const poolBlockCount = 2

func (e *Entry) deriveNonce() protocol.Nonce {
	digest := protocol.HashBytes([]byte("proofrelay/payout-nonce/v1/" + e.key))
	return protocol.Nonce(digest[:])
}

func (p *payer) reconcileWithHistory(ctx context.Context) error {
	unsigned := p.selectEntries(StateUnsigned)
	if p.History == HistoryIgnore || len(unsigned) == 0 {
		return nil
	}
	found, err := p.findEarlierPayments(ctx, unsigned)
	if len(found) > 0 && p.History != HistoryRecover {
		return protocol.Rejectf(protocol.CodeDuplicate, "id", found[0].ID,
			"and %d more rows were already paid, but journal %s lacks them; nothing was signed: "+
				"pass --history recover to record those payments, or give new payments new ids",
			len(found)-1, p.JournalPath)
	}
	if storeErr := p.journal.storeEntries(found); storeErr != nil || err == nil || len(found) == len(unsigned) {
		return storeErr
	}
	// A gateway can falsely claim to lack the block of a payment, and a journal with entries can be an old copy.
	return fmt.Errorf("cannot search for earlier payments of %d rows; if there are none, pass --history ignore: %w",
		len(unsigned)-len(found), err)
}

var errPartialHistory = fmt.Errorf("%w: the gateways lack the first blocks", client.ErrHistoryPruned)

// findEarlierPayments updates and returns those of unsigned that a block has executed. Its result is also valid
// with errPartialHistory.
func (p *payer) findEarlierPayments(ctx context.Context, unsigned []*Entry) (found []*Entry, err error) {
	statement, isComplete, err := p.getSenderStatement(ctx)
	if err != nil {
		return nil, err
	}
	entriesByPayment := make(map[Withdrawal][]*Entry)
	for _, entry := range unsigned {
		entriesByPayment[entry.omitID()] = append(entriesByPayment[entry.omitID()], entry)
	}
	var references []client.Reference
	var candidates [][]*Entry
	for row, err := range statement.Rows(ctx) {
		if err != nil {
			return nil, err
		}
		if entries := entriesByPayment[convertRow(row)]; row.Kind == "withdrawal" && entries != nil {
			references = append(references, client.Reference{ID: row.TransactionID})
			candidates = append(candidates, entries)
		}
	}
	statuses, err := p.Ledger.GetStatuses(ctx, references)
	if err != nil {
		return nil, err
	}
	for index, status := range statuses {
		if status.Included.Height == 0 || ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: no endpoint proves transaction %s", client.ErrUnavailable, status.ID))
		}
		if entry, signed := p.rebuildTransaction(status, candidates[index]); entry != nil {
			// A withdrawal that was refunded and then paid with HistoryIgnore is paid.
			if entry.State == StateUnsigned {
				found = append(found, entry)
			} else if entry.State != StateRefunded {
				continue
			}
			entry.Transaction = signed
			entry.applyStatus(status, false, nil)
		}
	}
	if !isComplete {
		return found, errPartialHistory
	}
	return found, nil
}

// getSenderStatement returns the longest statement that the gateways have. isComplete means that it has at
// least every block of protocol version 2.
func (p *payer) getSenderStatement(ctx context.Context) (statement *client.Statement, isComplete bool, err error) {
	tip, err := p.Ledger.GetTip(ctx)
	for blockCount := 0; blockCount < poolBlockCount && err == nil; blockCount++ {
		tip, err = p.Ledger.WaitForBlock(ctx, tip.Height())
	}
	if err != nil {
		return nil, false, err
	}
	statement, err = p.Ledger.GetStatement(ctx, p.Key.Address(), client.StatementRequest{FirstHeight: 1})
	if errors.Is(err, client.ErrHistoryPruned) {
		statement, err = p.Ledger.GetStatement(ctx, p.Key.Address(), client.StatementRequest{})
	}
	return statement, err == nil && statement.FirstHeight <= max(tip.Trailer.ActivationHeight, 1), err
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
	if included.Kind == protocol.OperationTransfer && !protocol.IsSharedStream(included.StreamID) {
		// Version 1 records only a share of the fee, but its minimum fees never change.
		payment.Fee, _ = p.Ledger.Config().GetMinimumFee(payment.Denom)
	}
	transaction := protocol.Transaction{
		LedgerID: p.Ledger.ID(), Signer: p.Key.PublicKey(), Operation: &protocol.Send{Payment: payment},
	}
	if included.Kind == protocol.OperationTransfer {
		transaction.Operation = &protocol.Transfer{Payment: payment, TimeoutHeight: included.Packet.TimeoutHeight}
	}
	networkIDs := []protocol.Hash{p.Ledger.Identity().NetworkID}
	if p.Ledger.Identity().GenesisVersion == protocol.Version1 {
		networkIDs = append(networkIDs, protocol.Hash{})
	}
	var signedBytes []byte
	for _, entry := range candidates {
		transaction.Nonce = entry.deriveNonce()
		for _, transaction.NetworkID = range networkIDs {
			for offset := range protocol.GetMaxValidityBlocks(p.Ledger.Schedule().BlockInterval) + 1 {
				transaction.ValidUntilHeight = included.Included.Height + offset
				if signedBytes = transaction.AppendSignedBytes(signedBytes[:0]); protocol.HashBytes(signedBytes) == included.ID {
					return entry, transaction.Sign(p.Key)
				}
			}
		}
	}
	return nil, nil
}
