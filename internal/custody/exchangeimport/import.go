// Package exchangeimport moves the database of an example exchange of releases 0.1.0 to 0.3.0 into the custody service's.
// Package migrate knows the old formats.
//
// The source is only read, and each event's ID depends only on it. After the loss of the service's database, the same import
// therefore gives the same events. It has two steps. The first copies the old transactions, and may be repeated. The second
// stores the withdrawals, the hot wallet's registration, the balances' events and the record of the import in one transaction.
package exchangeimport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/deposits"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/httpapi"
	"github.com/proofrelay/proofrelay/internal/custody/payoutstore"
	"github.com/proofrelay/proofrelay/internal/custody/withdrawals"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/payout"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// Schema records the ledgers whose exchange has been imported.
var Schema = database.Schema{Name: "exchange_import", Migrations: [][]string{{`CREATE TABLE exchange_imports (ledger TEXT PRIMARY KEY)`}}}

// Types of the events of an import.
const (
	// EventBalance has the sum of the deposits with one denom and memo.
	EventBalance = "imported_balance"
	// EventSkipped has a withdrawal whose ID the service cannot store. The service does not pay it.
	EventSkipped = "skipped_withdrawal"
)

type balance struct {
	Ledger  string `json:"ledger"`
	Address string `json:"address"`
	migrate.ExchangeBalance
}

type skippedWithdrawal struct {
	migrate.Withdrawal
	Outcome       string        `json:"outcome,omitempty"`
	TransactionID protocol.Hash `json:"transaction_id,omitzero"`
	Reason        string        `json:"reason"`
}

// ImportOnce imports the file or postgres:// URL source, whose hot wallet is hotKey on ledger. If db has that ledger's import
// already, it does not open source.
func ImportOnce(ctx context.Context, db *database.DB, source string, ledger *client.Ledger, hotKey protocol.PublicKey) (isImported bool, _ error) {
	var isDone, isRegistered bool
	var reads database.Batch
	reads.Query(database.ScanInto(&isDone), `SELECT TRUE FROM exchange_imports WHERE ledger = $1`, ledger.ID())
	deposits.QueryIsRegistered(&reads, ledger.ID(), hotKey.Address(), &isRegistered)
	if err := db.Read(ctx, &reads); err != nil || isDone {
		return false, err
	}
	if isRegistered {
		return false, errors.New("the hot wallet is already a registered address, so its deposits could be reported twice; import into a new database")
	}
	// The import happens once, and before version 4 the service cannot pay, so the exchange would have to run again.
	for _, checked := range []*client.Ledger{ledger, ledger.Counterparty()} {
		if _, err := payout.QueryFirstPaymentIDHeight(ctx, checked); err != nil {
			return false, err
		}
	}
	tables, err := readTables(ctx, source)
	if err != nil {
		return false, err
	}
	exchange, err := migrate.ParseExchange(tables)
	if err != nil {
		return false, err
	}
	if err := exchange.CheckOwner(ctx, chain.Unwrap(ledger), hotKey); err != nil {
		return false, fmt.Errorf("check that it belongs to the network, the ledger and key_file: %w", err)
	}
	if err := payoutstore.New(db, withdrawals.BuildStoreName(ledger.ID(), withdrawals.ProgramExchange)).Update(exchange.CopyPayments); err != nil {
		return false, err
	}
	var writes database.Batch
	writes.Exec(`INSERT INTO exchange_imports VALUES ($1) ON CONFLICT DO NOTHING`, ledger.ID())
	if err := deposits.ImportAddress(&writes, ledger.ID(), hotKey.Address(), exchange.NextHeight, exchange.CreditedHeights); err != nil {
		return false, err
	}
	rows, reported := convertWithdrawals(exchange.Withdrawals, ledger.ID(), ledger.Counterparty().ID())
	withdrawals.Import(&writes, rows...)
	for _, imported := range exchange.Balances {
		reported = append(reported, events.Event{
			ID: formatEventID(EventBalance, ledger.ID(), imported.Denom+" "+imported.Memo), Type: EventBalance,
			Data: balance{ledger.ID(), protocol.FormatAddress(ledger.ID(), hotKey.Address()), imported},
		})
	}
	events.Append(&writes, reported...)
	return true, db.Write(ctx, &writes)
}

func formatEventID(eventType, ledgerID, subject string) string {
	return eventType + "/" + ledgerID + "/" + protocol.HashBytes([]byte(subject)).String()
}

// readTables reads one snapshot. A file that the exchange still has open is refused.
func readTables(ctx context.Context, source string) (migrate.ExchangeTables, error) {
	tables := make(migrate.ExchangeTables)
	for _, table := range migrate.ListExchangeTables() {
		tables[table] = make(map[string][]byte)
	}
	if database.IsURL(source) {
		db, err := database.Open(ctx, source)
		if err != nil {
			return nil, err
		}
		defer db.Close()
		return tables, db.Query(ctx, func(row database.Row) error {
			var table string
			var key, value []byte
			err := row.Scan(&table, &key, &value)
			if tables[table] != nil {
				tables[table][string(key)] = value
			}
			return err
		}, `SELECT table_name, key, value::text FROM exchange_entries`)
	}
	if _, err := os.Stat(source); err != nil { // OpenFile would create it.
		return nil, err
	}
	file, err := store.OpenFile(source)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return tables, file.View(func(tx store.Transaction) (err error) {
		for table, values := range tables {
			err = errors.Join(err, tx.Scan(table, []string{""}, func(_ int, key string, value []byte) error {
				values[key] = slices.Clone(value)
				return nil
			}))
		}
		return err
	})
}

// convertWithdrawals returns a row or an EventSkipped for each of stored. The exchange compared IDs exactly, and the service
// also equates other spellings, so the first of several such IDs gets the row. stored has the open withdrawals first.
func convertWithdrawals(stored []migrate.ExchangeWithdrawal, ledgerID, receiverLedgerID string) (rows []withdrawals.Withdrawal, skipped []events.Event) {
	firstIDs := make(map[string]string)
	for _, old := range stored {
		key := withdrawals.BuildKey(old.ID)
		err := httpapi.CheckIdentifier("id", old.ID, protocol.MaxMemoSize)
		if firstID, isTaken := firstIDs[key]; err == nil && isTaken {
			err = fmt.Errorf("the id is another spelling of %s", protocol.QuoteText(firstID))
		}
		if err != nil {
			skipped = append(skipped, events.Event{
				ID: formatEventID(EventSkipped, ledgerID, fmt.Sprintf("%q %q %q %s", old.ID, old.Receiver, old.Denom, old.Amount)), Type: EventSkipped,
				Data: skippedWithdrawal{old.Withdrawal, old.Outcome, old.TransactionID, err.Error()},
			})
			continue
		}
		firstIDs[key], rows = old.ID, append(rows, convertWithdrawal(old, ledgerID, receiverLedgerID))
	}
	return rows, skipped
}

// convertWithdrawal fails what the exchange has closed without a proof, or would have closed as invalid. An operator may
// have paid it under another ID.
func convertWithdrawal(old migrate.ExchangeWithdrawal, ledgerID, receiverLedgerID string) withdrawals.Withdrawal {
	// PostgreSQL stores no zero byte, and no valid request has one.
	replaceZeros := strings.NewReplacer("\x00", "\uFFFD").Replace
	row := withdrawals.Withdrawal{
		ID: old.ID,
		Content: withdrawals.Content{
			Ledger: ledgerID, Receiver: replaceZeros(migrate.NormalizeAddress(old.Receiver)), Denom: replaceZeros(old.Denom), Amount: old.Amount, Memo: old.ID,
		},
		Progress: withdrawals.Progress{State: withdrawals.StatePending, TransactionID: old.TransactionID},
	}
	_, receiverErr := protocol.ParseAddress("receiver", receiverLedgerID, old.Receiver)
	payment := protocol.Payment{Denom: old.Denom, Amount: old.Amount, Memo: old.ID}
	switch invalidErr := errors.Join(receiverErr, payment.Validate()); {
	case old.Outcome == string(withdrawals.StatePaid) || old.Outcome == string(withdrawals.StateRefunded):
		row.State = withdrawals.State(old.Outcome)
	case old.Outcome != "":
		row.State, row.WaitingReason = withdrawals.StateFailed, replaceZeros("the example exchange closed it as "+old.Outcome)
	case invalidErr != nil:
		row.State, row.WaitingReason = withdrawals.StateFailed, replaceZeros(invalidErr.Error())
	}
	return row
}
