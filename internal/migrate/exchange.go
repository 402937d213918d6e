package migrate

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// These are tables of the example exchange. Releases 0.1.0 and 0.2.0 kept their transactions in the withdrawals, and the
// hot wallet's executed transfers by memo. Release 0.3.0 used the tables of a payout store instead, and needs no import.
const (
	exchangeCursors   store.Table[client.Cursor]      = "v1/cursors"
	exchangeCredits   store.Table[protocol.Amount]    = "v1/credits"
	openWithdrawals   store.Table[exchangeWithdrawal] = "v1/open_withdrawals"
	closedWithdrawals store.Table[exchangeWithdrawal] = "v1/closed_withdrawals"
	sentTransfers     store.Table[[]*payment]         = "v1/sent_transfers"

	depositCursorKey = "deposits"
)

type exchangeWithdrawal struct {
	Withdrawal
	Transaction protocol.SignedTransaction `json:"transaction"`
	RecoveredID protocol.Hash              `json:"recovered_id"`
	RefundedIDs []protocol.Hash            `json:"refunded_ids"`
	Outcome     string                     `json:"outcome"`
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

// ReportedWithdrawal has the JSON fields of a stored withdrawal of the example exchange. Decoding adds the fields "state" and
// "transaction_id" to a withdrawal of release 0.1.0 or 0.2.0, as far as its other fields imply them.
type ReportedWithdrawal map[string]json.RawMessage

// UnmarshalJSON implements json.Unmarshaler.
func (w *ReportedWithdrawal) UnmarshalJSON(stored []byte) error {
	var record exchangeWithdrawal
	if err := json.Unmarshal(stored, &record); err != nil {
		return err
	}
	implied := make(map[string]any)
	if id := record.convertToEntry().TransactionID; !id.IsZero() {
		implied["transaction_id"] = id
	}
	if record.Outcome == string(StatePaid) {
		implied["state"] = StatePaid
	}
	encoded, err := json.Marshal(implied)
	fields := (*map[string]json.RawMessage)(w)
	// The stored fields replace the implied ones.
	return cmp.Or(err, json.Unmarshal(encoded, fields), json.Unmarshal(stored, fields))
}

// CheckExchangeOwner compares the contents of a database of release 0.1.0 or 0.2.0, which names no network, ledger and
// address, with ledger and sender. Call it before the database is bound to those.
func CheckExchangeOwner(ctx context.Context, database store.Store, ledger *client.Ledger, sender protocol.PublicKey) error {
	var cursor client.Cursor
	var credits map[string]protocol.Amount
	err := database.View(func(tx store.Transaction) error {
		var cursorErr, creditsErr error
		cursor, cursorErr = exchangeCursors.Get(tx, depositCursorKey)
		credits, creditsErr = exchangeCredits.Scan(tx, "")
		open, openErr := openWithdrawals.Scan(tx, "")
		closed, closedErr := closedWithdrawals.Scan(tx, "")
		maps.Copy(closed, open)
		return cmp.Or(cursorErr, creditsErr, openErr, closedErr, checkExchangeSigner(closed, ledger, sender))
	})
	if err != nil || cursor.Height <= 1 {
		return err
	}
	tip, err := ledger.GetTip(ctx)
	if err != nil {
		return err
	}
	parameters, err := ledger.GetParameters(ctx)
	if err := cmp.Or(err, ledger.CheckStartHeight(tip, "cursor", cursor.Height)); err != nil {
		return err
	}
	for account := range credits {
		denom, _, _ := strings.Cut(account, " ")
		if parameters.FindDenom(denom) != nil {
			return nil
		}
		err = fmt.Errorf("it has deposits of denom %q, and of none that ledger %s lists", denom, ledger.ID())
	}
	return err
}

// checkExchangeSigner fails if withdrawals have transactions, and none is of sender on ledger.
func checkExchangeSigner(withdrawals map[string]exchangeWithdrawal, ledger *client.Ledger, sender protocol.PublicKey) (mismatch error) {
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

// ImportExchange turns the transactions in a database of release 0.1.0 or 0.2.0 into records and payments of a search.
// Those releases did not record which blocks they had skipped, so no block counts as read.
func ImportExchange(tx store.Transaction) error {
	open, openErr := openWithdrawals.Scan(tx, "")
	closed, closedErr := closedWithdrawals.Scan(tx, "")
	transfers, transfersErr := sentTransfers.Scan(tx, "")
	if err := errors.Join(openErr, closedErr, transfersErr); err != nil {
		return err
	}
	var entries []Entry
	for _, withdrawal := range open {
		entries = append(entries, withdrawal.convertToEntry())
	}
	var payments []*payment
	for memo, executed := range transfers {
		// A closed withdrawal never reaches the payer.
		if _, isClosed := closed[memo]; isClosed {
			continue
		}
		for _, payment := range executed {
			payment.Memo, payment.HasUnknownNonce = memo, true
		}
		payments = append(payments, executed...)
	}
	search := &Search{IsMemoID: true, NormalizeID: func(id string) string { return id }}
	if err := importEntries(tx, entries, search.NormalizeID); err != nil {
		return err
	}
	return search.putPayments(tx, payments)
}
