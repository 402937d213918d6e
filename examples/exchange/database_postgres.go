package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const postgresTransactionTimeout = time.Minute

// postgresSetup takes a lock that lasts as long as the session. It waits a moment for the session of a killed
// predecessor to end. Keys are bytea because a memo of protocol version 1 may contain U+0000.
const postgresSetup = `
	SET synchronous_commit = on;
	SET lock_timeout = '5s';
	SELECT pg_advisory_lock(hashtext('exchange_entries'));
	CREATE TABLE IF NOT EXISTS exchange_entries (
		table_name text,
		key        bytea,
		value      json NOT NULL,
		PRIMARY KEY (table_name, key)
	)`

// postgresDatabase has one connection and never reconnects, so a process that has lost the lock cannot write.
type postgresDatabase struct {
	mutex      sync.Mutex
	connection *pgx.Conn
}

func openPostgresDatabase(url string) (database, error) {
	ctx, cancel := context.WithTimeout(context.Background(), postgresTransactionTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	if _, err := connection.Exec(ctx, postgresSetup); err != nil {
		return nil, errors.Join(fmt.Errorf("open and lock database %s: %w",
			connection.Config().Database, err), connection.Close(ctx))
	}
	return &postgresDatabase{connection: connection}, nil
}

func (db *postgresDatabase) Close() error { return db.connection.Close(context.Background()) }

func (db *postgresDatabase) runRead(read func(transaction) error) error { return db.runUpdate(read) }

func (db *postgresDatabase) runUpdate(update func(transaction) error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), postgresTransactionTimeout)
	defer cancel()
	return pgx.BeginFunc(ctx, db.connection, func(tx pgx.Tx) error { return update(postgresTransaction{Tx: tx, ctx: ctx}) })
}

type postgresTransaction struct {
	pgx.Tx
	ctx context.Context
}

func (tx postgresTransaction) getEntry(tableName, key string) (value []byte, err error) {
	const query = `SELECT value FROM exchange_entries WHERE table_name = $1 AND key = $2`
	if err = tx.QueryRow(tx.ctx, query, tableName, []byte(key)).Scan(&value); errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	}
	return value, err
}

func (tx postgresTransaction) putEntry(tableName, key string, value []byte) error {
	const query = `INSERT INTO exchange_entries VALUES ($1, $2, $3) ON CONFLICT (table_name, key) DO UPDATE SET value = $3`
	_, err := tx.Exec(tx.ctx, query, tableName, []byte(key), value)
	return err
}

func (tx postgresTransaction) deleteEntry(tableName, key string) error {
	_, err := tx.Exec(tx.ctx, `DELETE FROM exchange_entries WHERE table_name = $1 AND key = $2`, tableName, []byte(key))
	return err
}

func (tx postgresTransaction) scanEntries(tableName string, visit func(key, value []byte) error) error {
	rows, err := tx.Query(tx.ctx, `SELECT key, value FROM exchange_entries WHERE table_name = $1`, tableName)
	if err != nil {
		return err
	}
	var key, value []byte
	_, err = pgx.ForEachRow(rows, []any{&key, &value}, func() error { return visit(key, value) })
	return err
}
