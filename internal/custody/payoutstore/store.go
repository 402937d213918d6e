// Package payoutstore implements the store of package payout on the custody service's database. The search for payments of
// releases without payment IDs keeps its tables there.
//
// The database has no interactive transactions, so this store is optimistic. A transaction buffers its writes, and commits
// them only if the store's revision is still the one that it read first. Otherwise it runs again.
package payoutstore

import (
	"context"
	"errors"
	"strings"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/payout/store"
)

// Schema has one store per name.
var Schema = database.Schema{Name: "payout_store", Migrations: [][]string{{
	`CREATE TABLE payout_revisions (store TEXT PRIMARY KEY, revision BIGINT NOT NULL)`,
	`CREATE TABLE payout_entries (store TEXT, table_name TEXT, key BYTEA, value BYTEA NOT NULL, PRIMARY KEY (store, table_name, key))`,
}}}

var errChanged = errors.New("another process has changed the store")

type sqlStore struct {
	db   *database.DB
	name string
}

// New returns the store called name. The functions of its transactions may run more than once.
func New(db *database.DB, name string) store.Store { return sqlStore{db, name} }

func (s sqlStore) View(read func(store.Transaction) error) error { return s.Update(read) }

func (s sqlStore) Update(update func(store.Transaction) error) error {
	for {
		tx := &transaction{sqlStore: s, revision: -1, writes: make(map[string]map[string][]byte)}
		err := update(tx)
		if err == nil {
			err = tx.commit()
		}
		if !errors.Is(err, errChanged) && !errors.Is(err, database.ErrConstraint) {
			return err
		}
	}
}

type transaction struct {
	sqlStore
	// revision is -1 before the first read.
	revision int64
	// writes has the values by table and key. A deleted one is nil.
	writes map[string]map[string][]byte
}

// runRead fails if batch sees another revision than the earlier reads.
func (tx *transaction) runRead(batch *database.Batch) error {
	var revision int64
	batch.Query(database.ScanInto(&revision), `SELECT revision FROM payout_revisions WHERE store = $1`, tx.name)
	if err := tx.db.Read(context.Background(), batch); err != nil {
		return err
	}
	if tx.revision >= 0 && revision != tx.revision {
		return errChanged
	}
	tx.revision = revision
	return nil
}

// visitStored returns a function that passes each row to visit, unless the transaction has overwritten it.
func (tx *transaction) visitStored(table string, visit func(key string, value []byte) error) func(database.Row) error {
	return func(row database.Row) error {
		var key, value []byte
		if err := row.Scan(&key, &value); err != nil {
			return err
		}
		if _, isWritten := tx.writes[table][string(key)]; isWritten {
			return nil
		}
		return visit(string(key), value)
	}
}

const selectEntries = `SELECT key, value FROM payout_entries WHERE store = $1 AND table_name = $2`

func (tx *transaction) Get(table string, keys []string, visit func(key string, value []byte) error) error {
	var stored []any
	for _, key := range keys {
		if value, isWritten := tx.writes[table][key]; !isWritten {
			stored = append(stored, []byte(key))
		} else if value != nil {
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
	var batch database.Batch
	batch.QueryList(tx.visitStored(table, visit), database.List{Query: selectEntries + ` AND key IN (...)`, Item: `?`}, stored, tx.name, table)
	return tx.runRead(&batch)
}

func (tx *transaction) Scan(table string, prefixes []string, visit func(prefixIndex int, key string, value []byte) error) error {
	var batch database.Batch
	for index, prefix := range prefixes {
		for key, value := range tx.writes[table] {
			if value != nil && strings.HasPrefix(key, prefix) {
				if err := visit(index, key, value); err != nil {
					return err
				}
			}
		}
		query, arguments := selectEntries, []any{tx.name, table}
		if prefix != "" {
			query, arguments = query+` AND key >= $3`, append(arguments, []byte(prefix))
		}
		if end := computePrefixEnd(prefix); end != nil {
			query, arguments = query+` AND key < $4`, append(arguments, end)
		}
		batch.Query(tx.visitStored(table, func(key string, value []byte) error { return visit(index, key, value) }), query, arguments...)
	}
	return tx.runRead(&batch)
}

// computePrefixEnd returns the lowest key above all that start with prefix, or nil if there is none.
func computePrefixEnd(prefix string) []byte {
	for end := []byte(prefix); len(end) > 0; end = end[:len(end)-1] {
		if end[len(end)-1]++; end[len(end)-1] != 0 {
			return end
		}
	}
	return nil
}

func (tx *transaction) Put(table, key string, value []byte) error {
	if tx.writes[table] == nil {
		tx.writes[table] = make(map[string][]byte)
	}
	tx.writes[table][key] = append([]byte(nil), value...)
	return nil
}

func (tx *transaction) Delete(table, key string) error { return tx.Put(table, key, nil) }

func (tx *transaction) commit() error {
	if len(tx.writes) == 0 {
		return nil
	}
	var batch database.Batch
	if tx.revision < 0 {
		if err := tx.runRead(new(database.Batch)); err != nil {
			return err
		}
	}
	// If the revision has changed, the result is NULL, which the column refuses.
	batch.Exec(`INSERT INTO payout_revisions VALUES ($1, $2)
		ON CONFLICT (store) DO UPDATE SET revision = CASE WHEN payout_revisions.revision + 1 = $2 THEN $2 END`, tx.name, tx.revision+1)
	for table, values := range tx.writes {
		for key, value := range values {
			if value == nil {
				batch.Exec(`DELETE FROM payout_entries WHERE store = $1 AND table_name = $2 AND key = $3`, tx.name, table, []byte(key))
			} else {
				batch.Exec(`INSERT INTO payout_entries VALUES ($1, $2, $3, $4) ON CONFLICT (store, table_name, key) DO UPDATE SET value = $4`,
					tx.name, table, []byte(key), value)
			}
		}
	}
	return tx.db.Write(context.Background(), &batch)
}
