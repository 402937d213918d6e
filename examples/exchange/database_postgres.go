package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/proofrelay/proofrelay/payout/store"
)

const postgresTransactionTimeout = time.Minute

// postgresBegin serializes the transactions of all processes. A pool such as PgBouncer runs each transaction on
// another session, so no lock, setting or prepared statement may outlast one. A stricter isolation level would
// take its snapshot before it has the lock.
const postgresBegin = `
	BEGIN ISOLATION LEVEL READ COMMITTED;
	SET LOCAL synchronous_commit = on;
	SELECT pg_advisory_xact_lock(hashtext('exchange_entries'))`

// postgresSchema has bytea keys because a key may contain any byte.
const postgresSchema = `
	CREATE TABLE IF NOT EXISTS exchange_entries (
		table_name text,
		key        bytea,
		value      json NOT NULL,
		PRIMARY KEY (table_name, key)
	)`

// postgresDatabase implements store.Store on one connection.
type postgresDatabase struct {
	mutex      sync.Mutex
	connection *pgx.Conn
}

func openPostgresDatabase(url string) (database, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	ctx, cancel := context.WithTimeout(context.Background(), postgresTransactionTimeout)
	defer cancel()
	db := new(postgresDatabase)
	if db.connection, err = pgx.ConnectConfig(ctx, config); err != nil {
		return nil, err
	}
	err = db.runTransaction(func(tx *postgresTransaction) error { return tx.queueWrite(postgresSchema) })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open and lock database %s: %w", config.Database, err), db.Close())
	}
	return db, nil
}

func (db *postgresDatabase) Close() error { return db.connection.Close(context.Background()) }

func (db *postgresDatabase) View(read func(store.Transaction) error) error { return db.Update(read) }

func (db *postgresDatabase) Update(update func(store.Transaction) error) error {
	return db.runTransaction(func(tx *postgresTransaction) error { return update(tx) })
}

func (db *postgresDatabase) runTransaction(update func(*postgresTransaction) error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), postgresTransactionTimeout)
	defer cancel()
	return pgx.BeginTxFunc(ctx, db.connection, pgx.TxOptions{BeginQuery: postgresBegin}, func(begun pgx.Tx) error {
		tx := &postgresTransaction{Tx: begun, ctx: ctx}
		if err := update(tx); err != nil {
			return err
		}
		return tx.flushWrites()
	})
}

// postgresTransaction sends consecutive writes in one round trip.
type postgresTransaction struct {
	pgx.Tx
	ctx    context.Context
	writes pgx.Batch
}

func (tx *postgresTransaction) queueWrite(query string, arguments ...any) error {
	tx.writes.Queue(query, arguments...)
	return tx.ctx.Err()
}

func (tx *postgresTransaction) flushWrites() error {
	writes := tx.writes
	if tx.writes = (pgx.Batch{}); writes.Len() == 0 {
		return nil
	}
	return tx.SendBatch(tx.ctx, &writes).Close()
}

func (tx *postgresTransaction) Put(table, key string, value []byte) error {
	const query = `INSERT INTO exchange_entries VALUES ($1, $2, $3) ON CONFLICT (table_name, key) DO UPDATE SET value = $3`
	return tx.queueWrite(query, table, []byte(key), value)
}

func (tx *postgresTransaction) Delete(table, key string) error {
	return tx.queueWrite(`DELETE FROM exchange_entries WHERE table_name = $1 AND key = $2`, table, []byte(key))
}

func (tx *postgresTransaction) Get(table, key string) (value []byte, err error) {
	if err := tx.flushWrites(); err != nil {
		return nil, err
	}
	const query = `SELECT value FROM exchange_entries WHERE table_name = $1 AND key = $2`
	if err = tx.QueryRow(tx.ctx, query, table, []byte(key)).Scan(&value); errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return value, err
}

func (tx *postgresTransaction) Scan(table, prefix string, visit func(key string, value []byte) error) error {
	if err := tx.flushWrites(); err != nil {
		return err
	}
	query := `SELECT key, value FROM exchange_entries WHERE table_name = $1 AND key >= $2`
	arguments := []any{table, []byte(prefix)}
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
		query += ` AND key < $3`
		arguments = append(arguments, end)
	}
	rows, err := tx.Query(tx.ctx, query, arguments...)
	if err != nil {
		return err
	}
	var key, value []byte
	_, err = pgx.ForEachRow(rows, []any{&key, &value}, func() error { return visit(string(key), value) })
	return err
}
