package main

import (
	"encoding/json"
	"errors"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// database runs updates one at a time, and makes each durable before it returns. Only one process can have it
// open, so only one pays.
type database interface {
	runRead(read func(transaction) error) error
	runUpdate(update func(transaction) error) error
	Close() error
}

type transaction interface {
	// getEntry returns nil if key is absent.
	getEntry(tableName, key string) ([]byte, error)
	putEntry(tableName, key string, value []byte) error
	deleteEntry(tableName, key string) error
	scanEntries(tableName string, visit func(key, value []byte) error) error
}

// openDatabase opens a PostgreSQL URL or a file.
func openDatabase(location string) (database, error) {
	if strings.HasPrefix(location, "postgres://") || strings.HasPrefix(location, "postgresql://") {
		return openPostgresDatabase(location)
	}
	return openBoltDatabase(location)
}

// table maps keys to JSON values of type V. Its name includes the version of that format.
type table[V any] string

const (
	// cursors has the keys depositCursorKey, transferCursorKey and startCursorKey.
	cursors table[client.Cursor] = "v1/cursors"
	// credits holds the sum of the deposits for each "DENOM MEMO". The memo names the customer.
	credits           table[protocol.Amount] = "v1/credits"
	openWithdrawals   table[*withdrawal]     = "v1/open_withdrawals"
	closedWithdrawals table[*withdrawal]     = "v1/closed_withdrawals"
	// sentTransfers holds the hot wallet's executed transfers by memo, in the order of their execution.
	sentTransfers table[[]sentTransfer] = "v1/sent_transfers"

	depositCursorKey = "deposits"
	// transferCursorKey holds the first height that sentTransfers does not cover.
	transferCursorKey = "transfers"
	// startCursorKey is set if the database began on a network that had already pruned its first blocks.
	startCursorKey = "start"
)

var tableNames = []string{
	string(cursors), string(credits), string(openWithdrawals), string(closedWithdrawals), string(sentTransfers),
}

// getValue returns the zero value if key is absent.
func (t table[V]) getValue(tx transaction, key string) (value V, err error) {
	encoded, err := tx.getEntry(string(t), key)
	if err == nil && encoded != nil {
		err = json.Unmarshal(encoded, &value)
	}
	return value, err
}

// readValue is getValue in a transaction of its own.
func (t table[V]) readValue(db database, key string) (value V, err error) {
	err = db.runRead(func(tx transaction) error {
		value, err = t.getValue(tx, key)
		return err
	})
	return value, err
}

func (t table[V]) putValue(tx transaction, key string, value V) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return tx.putEntry(string(t), key, encoded)
}

func (t table[V]) deleteValue(tx transaction, key string) error {
	return tx.deleteEntry(string(t), key)
}

// loadValues adds every entry to values.
func (t table[V]) loadValues(tx transaction, values map[string]V) error {
	return tx.scanEntries(string(t), func(key, encoded []byte) error {
		var value V
		err := json.Unmarshal(encoded, &value)
		values[string(key)] = value
		return err
	})
}

type report struct {
	// Start is set if deposits before it were never seen.
	Start   client.Cursor              `json:"start,omitzero"`
	Cursor  client.Cursor              `json:"cursor"`
	Credits map[string]protocol.Amount `json:"credits"`
	Open    map[string]*withdrawal     `json:"open_withdrawals"`
	Closed  map[string]*withdrawal     `json:"closed_withdrawals"`
}

func buildReport(db database) (report, error) {
	r := report{Credits: map[string]protocol.Amount{}, Open: map[string]*withdrawal{}, Closed: map[string]*withdrawal{}}
	err := db.runRead(func(tx transaction) (err error) {
		positions := make(map[string]client.Cursor)
		err = errors.Join(cursors.loadValues(tx, positions), credits.loadValues(tx, r.Credits),
			openWithdrawals.loadValues(tx, r.Open), closedWithdrawals.loadValues(tx, r.Closed))
		r.Start = positions[startCursorKey]
		r.Cursor = positions[depositCursorKey]
		return err
	})
	return r, err
}
