package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/sdk/accounting"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// The example exchange of releases 0.1.0 to 0.3.0 kept one hot wallet. It stored the sum of the deposits for each denom and
// memo, and the blocks that those sums cover, but no deposit IDs. It paid each withdrawal with its ID as the memo.
//
// Releases 0.1.0 and 0.2.0 kept their transactions in the withdrawals, and the hot wallet's executed transfers by memo.
// Release 0.3.0 kept them in the tables of a payout store.
const (
	// exchangeVersions has only the key "database", which release 0.3.0 set to lastExchangeVersion.
	exchangeVersions store.Table[int] = "versions"
	// exchangeCursors has "deposits", the next block to credit, and "start", the lowest credited block if that is not the first.
	exchangeCursors store.Table[accounting.Cursor] = "v1/cursors"
	// exchangeCredits is keyed by "DENOM MEMO".
	exchangeCredits store.Table[protocol.Amount] = "v1/credits"
	// exchangeGaps and exchangePendingRanges map the first height of each uncredited range below the cursor to its last.
	exchangeGaps          store.Table[uint64]             = "v1/gaps"
	exchangePendingRanges store.Table[uint64]             = "v1/pending_ranges"
	openWithdrawals       store.Table[exchangeWithdrawal] = "v1/open_withdrawals"
	closedWithdrawals     store.Table[exchangeWithdrawal] = "v1/closed_withdrawals"
	sentTransfers         store.Table[[]*payment]         = "v1/sent_transfers"

	lastExchangeVersion = 2
)

// payoutTables are the tables of a payout store of release 0.3.0.
var payoutTables = []string{string(metadataTable), string(entriesTable), string(attributedTable), string(paymentsTable), string(skippedRangesTable)}

// ListExchangeTables returns the tables that ParseExchange needs.
func ListExchangeTables() []string {
	return append([]string{
		string(exchangeVersions), string(exchangeCursors), string(exchangeCredits), string(exchangeGaps), string(exchangePendingRanges),
		string(openWithdrawals), string(closedWithdrawals), string(sentTransfers),
	}, payoutTables...)
}

// ExchangeTables has the stored values of one snapshot of an example exchange's database, by table and key.
type ExchangeTables map[string]map[string][]byte

// Exchange is the contents of an example exchange's database.
type Exchange struct {
	// Balances has the deposits of exactly the blocks in CreditedHeights.
	Balances        []ExchangeBalance
	CreditedHeights eventlog.Ranges
	// NextHeight is the lowest block that the exchange would still have credited.
	NextHeight  uint64
	Withdrawals []ExchangeWithdrawal

	tables       ExchangeTables
	cursorHeight uint64
	open, closed map[string]exchangeWithdrawal
}

// ExchangeBalance is the sum of the deposits with one denom and memo.
type ExchangeBalance struct {
	protocol.Coin
	Memo string `json:"memo"`
}

// ExchangeWithdrawal is a request that the exchange has stored.
type ExchangeWithdrawal struct {
	Withdrawal
	// Outcome is empty for an open withdrawal. It is otherwise "paid", "refunded", "unknown", or says why the request is invalid.
	Outcome       string
	TransactionID protocol.Hash
}

type exchangeWithdrawal struct {
	Withdrawal
	Outcome string `json:"outcome"`
	// TransactionID is of release 0.3.0, and the remaining fields are of the earlier ones.
	TransactionID protocol.Hash              `json:"transaction_id"`
	Transaction   protocol.SignedTransaction `json:"transaction"`
	RecoveredID   protocol.Hash              `json:"recovered_id"`
	RefundedIDs   []protocol.Hash            `json:"refunded_ids"`
}

func (w exchangeWithdrawal) convertToEntry() Entry {
	entry := Entry{Record: Record{Withdrawal: w.Withdrawal, TransactionID: w.RecoveredID}, RefundedIDs: w.RefundedIDs}
	entry.Memo = w.ID
	if w.Transaction != nil {
		entry.State, entry.Transaction, entry.TransactionID = StateSigned, w.Transaction, w.Transaction.ID()
	} else if !w.RecoveredID.IsZero() {
		entry.State = StateSaved
	}
	return entry
}

// decodeTable adds its failure to err.
func decodeTable[V any](tables ExchangeTables, table store.Table[V], err *error) map[string]V {
	values := make(map[string]V)
	for key, encoded := range tables[string(table)] {
		var value V
		if decodeErr := json.Unmarshal(encoded, &value); decodeErr != nil {
			*err = cmp.Or(*err, fmt.Errorf("key %q of table %s: %w", key, string(table), decodeErr))
		}
		values[key] = value
	}
	return values
}

// ParseExchange decodes the database of any release from 0.1.0 to 0.3.0.
func ParseExchange(tables ExchangeTables) (_ *Exchange, err error) {
	if version := decodeTable(tables, exchangeVersions, &err)["database"]; version > lastExchangeVersion {
		return nil, fmt.Errorf("it has version %d, expected at most %d", version, lastExchangeVersion)
	}
	cursors, credits := decodeTable(tables, exchangeCursors, &err), decodeTable(tables, exchangeCredits, &err)
	e := &Exchange{
		tables: tables, cursorHeight: max(cursors["deposits"].Height, 1),
		open: decodeTable(tables, openWithdrawals, &err), closed: decodeTable(tables, closedWithdrawals, &err),
	}
	if len(cursors)+len(e.open)+len(e.closed) == 0 {
		return nil, errors.New("it has no deposit cursor and no withdrawal, expected the database of an example exchange")
	}
	e.NextHeight = e.cursorHeight
	e.CreditedHeights = e.CreditedHeights.Union(eventlog.HeightRange{First: max(cursors["start"].Height, 1), Last: e.cursorHeight - 1})
	for _, table := range []store.Table[uint64]{exchangeGaps, exchangePendingRanges} {
		for key, lastHeight := range decodeTable(tables, table, &err) {
			firstHeight, parseErr := strconv.ParseUint(key, 10, 64)
			e.CreditedHeights, err = e.CreditedHeights.Subtract(eventlog.HeightRange{First: firstHeight, Last: lastHeight}), cmp.Or(err, parseErr)
			if table == exchangePendingRanges {
				e.NextHeight = min(e.NextHeight, firstHeight)
			}
		}
	}
	for _, account := range slices.Sorted(maps.Keys(credits)) {
		denom, memo, _ := strings.Cut(account, " ")
		e.Balances = append(e.Balances, ExchangeBalance{protocol.Coin{Denom: denom, Amount: credits[account]}, memo})
	}
	for _, withdrawals := range []map[string]exchangeWithdrawal{e.open, e.closed} {
		for _, key := range slices.Sorted(maps.Keys(withdrawals)) {
			stored := withdrawals[key]
			entry := stored.convertToEntry()
			e.Withdrawals = append(e.Withdrawals, ExchangeWithdrawal{entry.Withdrawal, stored.Outcome, cmp.Or(stored.TransactionID, entry.TransactionID)})
		}
	}
	return e, err
}

// CheckOwner fails if e is not of sender on ledger. A database of release 0.1.0 or 0.2.0 names neither, so its transactions,
// its cursor and its denoms are compared with them.
func (e *Exchange) CheckOwner(ctx context.Context, ledger *chain.Ledger, sender protocol.PublicKey) (err error) {
	stored, isBound := decodeTable(e.tables, metadataTable, &err)[metadataKey]
	if isBound && (stored.NetworkID != ledger.Identity().NetworkID || stored.Sender != protocol.FormatAddress(ledger.ID(), sender.Address())) {
		return cmp.Or(err, fmt.Errorf("it belongs to %s of network %s", stored.Sender, stored.NetworkID))
	}
	withdrawals := maps.Clone(e.closed)
	maps.Copy(withdrawals, e.open)
	if err := cmp.Or(err, checkExchangeSigner(withdrawals, ledger, sender)); err != nil || isBound {
		return err
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	parameters, err := ledger.GetParameters(ctx)
	if err := cmp.Or(err, accounting.CheckStartHeight(ledger, tip, "cursor", e.cursorHeight)); err != nil {
		return err
	}
	for _, balance := range e.Balances {
		if parameters.FindDenom(balance.Denom) != nil {
			return nil
		}
		err = fmt.Errorf("it has deposits of denom %q, and of none that ledger %s lists", balance.Denom, ledger.ID())
	}
	return err
}

// checkExchangeSigner fails if withdrawals have transactions, and none is of sender on ledger.
func checkExchangeSigner(withdrawals map[string]exchangeWithdrawal, ledger *chain.Ledger, sender protocol.PublicKey) (mismatch error) {
	for id, withdrawal := range withdrawals {
		signed, err := protocol.DecodeTransaction(withdrawal.Transaction)
		if err != nil {
			continue // The withdrawal is unsigned.
		}
		// A transaction of protocol version 1 names no network.
		if signed.LedgerID == ledger.ID() && signed.Signer == sender && (signed.NetworkID.IsZero() || signed.NetworkID == ledger.Identity().NetworkID) {
			return nil
		}
		mismatch = fmt.Errorf("withdrawal %q was signed by %s for network %s",
			id, protocol.FormatAddress(signed.LedgerID, signed.Signer.Address()), signed.NetworkID)
	}
	return mismatch
}

// CopyPayments adds what e knows about its transactions to the store of a Search with IsMemoID. A repetition changes nothing.
// Releases 0.1.0 and 0.2.0 did not record which blocks they had skipped, so none of theirs counts as read.
func (e *Exchange) CopyPayments(tx store.Transaction) (err error) {
	for _, table := range payoutTables {
		for key, value := range e.tables[table] {
			if err := tx.Put(table, key, value); err != nil {
				return err
			}
		}
	}
	var entries []Entry
	for _, withdrawal := range e.open {
		entries = append(entries, withdrawal.convertToEntry())
	}
	var payments []*payment
	for memo, executed := range decodeTable(e.tables, sentTransfers, &err) {
		// A closed withdrawal is never searched for.
		if _, isClosed := e.closed[memo]; isClosed {
			continue
		}
		for _, payment := range executed {
			payment.Memo, payment.HasUnknownNonce = memo, true
		}
		payments = append(payments, executed...)
	}
	search := &Search{IsMemoID: true, NormalizeID: func(id string) string { return id }}
	if err := cmp.Or(err, importEntries(tx, entries, search.NormalizeID)); err != nil {
		return err
	}
	return search.putPayments(tx, payments)
}
