package withdrawals

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/payoutstore"
	"github.com/proofrelay/proofrelay/internal/sdk/paytext"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/protocol"
)

// Schemas has the tables of this package.
//
// The owner of a withdrawal is the replica that works on it. It is empty for an imported one that has none yet, and NULL
// once the final state and its event are stored.
var Schemas = []database.Schema{payoutstore.Schema, {Name: "withdrawals", Migrations: [][]string{{
	`CREATE TABLE withdrawals (key TEXT PRIMARY KEY, id TEXT NOT NULL, ledger TEXT NOT NULL, receiver TEXT NOT NULL,
		denom TEXT NOT NULL, amount TEXT NOT NULL, memo TEXT NOT NULL, is_cancel_requested BOOLEAN NOT NULL, accept_ms BIGINT NOT NULL,
		state TEXT NOT NULL, transaction_id TEXT NOT NULL, saved_height BIGINT NOT NULL, fee TEXT NOT NULL, waiting_reason TEXT NOT NULL,
		owner TEXT)`,
	`CREATE INDEX open_withdrawals ON withdrawals (owner) WHERE owner IS NOT NULL`,
	`CREATE INDEX open_cancellations ON withdrawals (owner) WHERE is_cancel_requested AND owner IS NOT NULL`,
	`CREATE TABLE replicas (id TEXT PRIMARY KEY, sequence BIGINT NOT NULL, is_settled BOOLEAN NOT NULL)`,
	`CREATE TABLE accepted_totals (ledger TEXT, denom TEXT, shift BIGINT, total BIGINT NOT NULL, PRIMARY KEY (ledger, denom, shift))`,
	`CREATE TABLE saved_heights (ledger TEXT PRIMARY KEY, height BIGINT NOT NULL)`,
	`CREATE TABLE daily_spending (ledger TEXT PRIMARY KEY, checkpoint TEXT NOT NULL)`,
}, {
	// Release 0.4.0 could store a height of the other ledger. A starting replica knows a later block than any row has.
	`DELETE FROM saved_heights`,
	`ALTER TABLE accepted_totals ADD COLUMN min_height BIGINT NOT NULL DEFAULT 0`,
	`ALTER TABLE replicas ADD COLUMN is_connected BOOLEAN NOT NULL DEFAULT TRUE`,
}, {
	`CREATE TABLE terms (ledger TEXT, number BIGINT, memo TEXT NOT NULL, height BIGINT NOT NULL, PRIMARY KEY (ledger, number))`,
}}}}

// State is the progress of a withdrawal. Every state but StatePending and StateFailed is proven.
type State string

// States of a withdrawal. All but the first two are final.
const (
	StatePending   State = "pending"
	StateSaved     State = "saved"
	StatePaid      State = "paid"
	StateRefunded  State = "refunded"
	StateCancelled State = "cancelled"
	// StateConflict means that a payment with other content used the ID after the withdrawal was accepted.
	StateConflict State = "conflict"
	// StateFailed is only imported. The example exchange closed the withdrawal without a proof, for its WaitingReason.
	StateFailed State = "failed"
)

func (s State) isFinal() bool { return s != StatePending && s != StateSaved }

// Content is what a withdrawal pays. It has only a Ledger if the ID was cancelled before any request named its content.
type Content struct {
	// Ledger is the one that pays.
	Ledger string `json:"ledger"`
	// Receiver has the form of protocol.FormatAddress.
	Receiver string          `json:"receiver,omitempty"`
	Denom    string          `json:"denom,omitempty"`
	Amount   protocol.Amount `json:"amount,omitzero"`
	Memo     string          `json:"memo"`
}

func (c Content) isEmpty() bool { return c.Receiver == "" }

func (c Content) convertToPayout(id string) payout.Withdrawal {
	return payout.Withdrawal{ID: id, Receiver: c.Receiver, Coin: protocol.Coin{Denom: c.Denom, Amount: c.Amount}, Memo: c.Memo}
}

// satisfies reports whether c is the payment that a request for id describes. One without a memo also accepts id as the memo, which
// was the default of release 0.4.0.
func (c Content) satisfies(id string, requested Content) bool {
	if requested.Memo == "" && c.Memo == id {
		requested.Memo = id
	}
	return c.Ledger == requested.Ledger && c.convertToPayout("").HasSamePayment(requested.convertToPayout(""))
}

func (c Content) describePayment() string {
	return fmt.Sprintf("%s %s from ledger %s to %s with memo %s", c.Amount, c.Denom, c.Ledger, c.Receiver, protocol.QuoteText(c.Memo))
}

// Progress is what is known about the transaction that used a withdrawal's ID.
type Progress struct {
	State         State         `json:"state"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	// SavedHeight and Fee are zero for a payment of a release without payment IDs.
	SavedHeight uint64          `json:"saved_height,omitempty"`
	Fee         protocol.Amount `json:"fee,omitzero"`
	// WaitingReason says why a pending withdrawal is not being paid now.
	WaitingReason string `json:"waiting_reason,omitempty"`

	// savedLedgerID is the ledger of SavedHeight, which need not be the one that was to pay. It is not stored.
	savedLedgerID string
}

// Withdrawal is one row, and the body of a response.
type Withdrawal struct {
	ID string `json:"id"`
	Content
	Progress
	IsCancelRequested bool `json:"cancel_requested"`

	acceptTime time.Time
	// owner is nil for NULL.
	owner *string
}

// MarshalJSON adds the field "final".
func (w Withdrawal) MarshalJSON() ([]byte, error) {
	type fields Withdrawal
	return json.Marshal(struct {
		fields
		IsFinal bool `json:"final"`
	}{fields(w), w.State.isFinal()})
}

// BuildKey returns the text from which the payment ID of a withdrawal derives. It is that of `proofrelay payout`.
func BuildKey(id string) string { return paytext.NormalizeID(id) }

const withdrawalColumns = `id, ledger, receiver, denom, amount, memo, is_cancel_requested, accept_ms, state, transaction_id, saved_height, fee,
	waiting_reason, owner`

var (
	selectByKeys = database.List{Query: `SELECT ` + withdrawalColumns + ` FROM withdrawals WHERE key IN (...)`, Item: `?`}
	insertRows   = database.List{
		Query: `INSERT INTO withdrawals (key, ` + withdrawalColumns + `) VALUES ...`, Item: `(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)`,
	}
	insertNewRows = database.List{Query: insertRows.Query + ` ON CONFLICT DO NOTHING`, Item: insertRows.Item}
)

// listValues returns the parameters of insertRows.
func listValues(withdrawals []*Withdrawal) (values []any) {
	for _, w := range withdrawals {
		values = append(values, BuildKey(w.ID), w.ID, w.Ledger, w.Receiver, w.Denom, w.Amount.String(), w.Memo, w.IsCancelRequested,
			w.acceptTime.UnixMilli(), string(w.State), w.formatTransactionID(), int64(w.SavedHeight), w.Fee.String(), w.WaitingReason, w.owner)
	}
	return values
}

func (p Progress) formatTransactionID() string {
	if p.TransactionID.IsZero() {
		return ""
	}
	return p.TransactionID.String()
}

// collectRows returns a function that appends each row of withdrawalColumns to withdrawals.
func collectRows(withdrawals *[]*Withdrawal) func(database.Row) error {
	return func(row database.Row) error {
		w := new(Withdrawal)
		var amount, state, transactionID, fee string
		var acceptMs int64
		err := row.Scan(&w.ID, &w.Ledger, &w.Receiver, &w.Denom, &amount, &w.Memo, &w.IsCancelRequested, &acceptMs, &state,
			&transactionID, &w.SavedHeight, &fee, &w.WaitingReason, &w.owner)
		if err == nil && transactionID != "" {
			err = w.TransactionID.UnmarshalText([]byte(transactionID))
		}
		w.State, w.acceptTime = State(state), time.UnixMilli(acceptMs)
		*withdrawals = append(*withdrawals, w)
		return cmp.Or(err, w.Amount.UnmarshalText([]byte(amount)), w.Fee.UnmarshalText([]byte(fee)))
	}
}

// loadRows adds the read of keys to batch, runs it, and returns the existing rows by key.
func (s *Service) loadRows(ctx context.Context, batch *database.Batch, keys []any) (map[string]*Withdrawal, error) {
	var rows []*Withdrawal
	batch.QueryList(collectRows(&rows), selectByKeys, keys)
	err := s.DB.Read(ctx, batch)
	byKey := make(map[string]*Withdrawal, len(rows))
	for _, row := range rows {
		byKey[BuildKey(row.ID)] = row
	}
	return byKey, err
}

// loadRow returns nil if the database lacks id. Concurrent callers share the result, and must not modify it.
func (s *Service) loadRow(ctx context.Context, id string) (*Withdrawal, error) {
	return s.reads.submitCall(ctx, BuildKey(id))
}

func (s *Service) readRows(ctx context.Context, calls []*call[string, *Withdrawal]) {
	keys := make([]any, len(calls))
	for index, c := range calls {
		keys[index] = c.input
	}
	rows, err := s.loadRows(ctx, new(database.Batch), keys)
	for _, c := range calls {
		c.output, c.err = rows[c.input], err
	}
}

// Import adds the statements that store withdrawals of another program, except those whose key is known. A final one gets
// no event. A replica looks up each other one on the ledgers, and pays it if it is unpaid. Of the
// limits, only the daily one applies.
func Import(batch *database.Batch, withdrawals ...Withdrawal) {
	rows := make([]*Withdrawal, len(withdrawals))
	for index, w := range withdrawals {
		if w.State == "" || !w.State.isFinal() {
			w.Progress, w.owner = Progress{State: StatePending}, new("")
		}
		w.acceptTime, rows[index] = time.Now(), &w
	}
	batch.QueryList(nil, insertNewRows, listValues(rows))
}

// SumUnpaid returns the total by denom of all replicas' pending withdrawals from the ledger ledgerID, and the most payment fees
// that the pending withdrawals of both ledgers can cost there, in any denom. A total that overflows stays at its last value.
func (s *Service) SumUnpaid(ctx context.Context, ledgerID string) (totals map[string]protocol.Amount, feeCount uint64, _ error) {
	var batch database.Batch
	var rows []*Withdrawal
	var pendingCount uint64
	batch.Query(collectRows(&rows), selectPending, ledgerID)
	batch.Query(database.ScanInto(&pendingCount), `SELECT count(*) FROM withdrawals WHERE owner IS NOT NULL AND state = 'pending'`)
	err := s.DB.Read(ctx, &batch)
	totals = make(map[string]protocol.Amount)
	for _, row := range rows {
		if total, ok := totals[row.Denom].Add(row.Amount); ok && !row.isEmpty() {
			totals[row.Denom] = total
		}
	}
	return totals, pendingCount * maxTransactionCount * cmp.Or(s.Config.MaxFeeMultiple, client.DefaultMaxFeeMultiple), err
}

// maxTransactionCount is the most transactions that one withdrawal needs on one ledger: a term, the mark of the home ledger, a claim and the payment.
const maxTransactionCount = 4

const selectPending = `SELECT ` + withdrawalColumns + ` FROM withdrawals WHERE owner IS NOT NULL AND state = 'pending' AND ledger = $1`
