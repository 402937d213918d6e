package exchangeimport

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/events"
	"github.com/proofrelay/proofrelay/internal/custody/withdrawals"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/migrate"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// writeSource stores rows of table, key and value as the example exchange did.
func writeSource(t *testing.T, location string, rows [][3]string) {
	if database.IsURL(location) {
		db := custodytest.OpenDatabase(t, location)
		require.NoError(t, db.Exec(t.Context(), `CREATE TABLE exchange_entries (table_name text, key bytea, value json NOT NULL)`))
		for _, row := range rows {
			require.NoError(t, db.Exec(t.Context(), `INSERT INTO exchange_entries VALUES ($1, $2, $3)`, row[0], []byte(row[1]), row[2]))
		}
		return
	}
	file, err := store.OpenFile(location)
	require.NoError(t, err)
	defer file.Close()
	for _, row := range rows {
		require.NoError(t, file.Update(func(tx store.Transaction) error { return tx.Put(row[0], row[1], []byte(row[2])) }))
	}
}

// Package test/upgrade imports what the released programs wrote. These are the states that its archives lack.
func TestEveryRecordIsImportedOrReported(t *testing.T) {
	receiver := protocol.FormatAddress("osprey", protocol.Address{1})
	buildRow := func(id, receiver, outcome string) [3]string {
		value, err := json.Marshal(map[string]string{"id": id, "receiver": receiver, "denom": "uusd", "amount": "5", "outcome": outcome})
		require.NoError(t, err)
		return [3]string{map[bool]string{true: "v1/open_withdrawals", false: "v1/closed_withdrawals"}[outcome == ""], id, string(value)}
	}
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		writeSource(t, location, [][3]string{
			{"versions", "database", "2"}, {"v1/credits", "uusd customer 7", `"50"`}, {"v1/credits", "uusd ", `"3"`},
			{"v1/cursors", "start", `"10:0"`}, {"v1/cursors", "deposits", `"100:0"`}, {"v1/cursors", "creation", `"200:0"`},
			{"v1/gaps", "20", "29"}, {"v1/pending_ranges", "5", "9"}, {"v1/pending_ranges", "40", "49"},
			buildRow("open", " "+receiver, ""), buildRow("OPEN", receiver, "paid"), buildRow("refunded", receiver, "refunded"),
			buildRow("unknown", receiver, "unknown"), buildRow("zero\x00", receiver, "paid"), buildRow("invalid", "\x00", "invalid receiver"),
			buildRow("send", protocol.FormatAddress("kestrel", protocol.Address{1}), ""),
		})
		tables, err := readTables(t.Context(), location)
		require.NoError(t, err)
		exchange, err := migrate.ParseExchange(tables)
		require.NoError(t, err)
		require.EqualValues(t, 5, exchange.NextHeight)
		require.Equal(t, eventlog.Ranges{{First: 10, Last: 19}, {First: 30, Last: 39}, {First: 50, Last: 99}}, exchange.CreditedHeights)
		require.Equal(t, "[{{uusd 3} } {{uusd 50} customer 7}]", fmt.Sprint(exchange.Balances))

		rows, skipped := convertWithdrawals(exchange.Withdrawals, "kestrel", "osprey")
		states := make(map[string]withdrawals.State)
		for _, row := range rows {
			states[row.ID] = row.State
		}
		for _, event := range skipped {
			states[event.Data.(skippedWithdrawal).ID] = "skipped"
		}
		require.Equal(t, map[string]withdrawals.State{
			"open": "pending", "OPEN": "skipped", "refunded": "refunded", "unknown": "failed", "zero\x00": "skipped", "invalid": "failed", "send": "failed",
		}, states)
		require.Equal(t, receiver, rows[0].Receiver)
		if database.IsURL(location) { // PostgreSQL is stricter about text.
			var batch database.Batch
			withdrawals.Import(&batch, rows...)
			events.Append(&batch, skipped...)
			require.NoError(t, custodytest.OpenDatabase(t, location, append([]database.Schema{events.Schema}, withdrawals.Schemas...)...).Write(t.Context(), &batch))
		}
	})
}

func TestOtherSourcesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "exchange.db")
	_, err := readTables(t.Context(), path)
	require.Error(t, err)
	require.NoFileExists(t, path)
	for expected, tables := range map[string]migrate.ExchangeTables{
		"expected the database of an example exchange": {},
		"version 9, expected at most 2":                {"versions": {"database": []byte("9")}},
		`key "uusd 7" of table v1/credits`:             {"v1/cursors": {"deposits": []byte(`"5:0"`)}, "v1/credits": {"uusd 7": []byte("{")}},
	} {
		_, err := migrate.ParseExchange(tables)
		require.ErrorContains(t, err, expected)
	}
}
