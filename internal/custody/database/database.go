// Package database runs the custody service's SQL on an embedded SQLite file or on PostgreSQL.
//
// Each query is written once, in the subset that both understand: parameters $1, $2 and so on, the types TEXT, BIGINT,
// BYTEA and BOOLEAN, ON CONFLICT and RETURNING. A TEXT value must be UTF-8 without a zero byte.
//
// The only unit of work is a Batch, which is one transaction and, unless it is large, one round trip. There are no interactive
// transactions, so PostgreSQL never holds a lock while it waits for a replica's next decision. Conditions therefore
// belong in the statements. Write runs at the isolation level READ COMMITTED, so a batch that must exclude others
// first updates a row that they also update.
package database

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
)

// ErrUnavailable wraps every failure of the database itself. After it, a Write may or may not have been committed.
var ErrUnavailable = errors.New("the database is unavailable")

// ErrConstraint is the ErrUnavailable of a batch that violated a constraint, and so changed nothing.
var ErrConstraint = fmt.Errorf("%w", ErrUnavailable)

// errOtherIdentity is the failure of a batch whose Identity the database does not have.
var errOtherIdentity = errors.New("it was restarted, restored or replaced by another server")

// Identity names one copy of a database during one run of its server. While it stays the same, no commit is lost. Two copies
// that both accept writes have different ones. The absence of errors shows neither, because a connection pool reconnects silently.
type Identity string

// Row is one row of a result. It is valid only during the call that receives it.
type Row interface {
	Scan(destinations ...any) error
}

type statement struct {
	query     string
	arguments []any
	visit     func(Row) error
}

// Batch is a list of statements. The zero value is empty.
type Batch struct {
	// Identity, unless it is empty, makes the batch fail without any change on a database that has another.
	Identity   Identity
	statements []statement
}

// Exec adds a statement whose result is not needed.
func (b *Batch) Exec(query string, arguments ...any) { b.Query(nil, query, arguments...) }

// Query adds a statement whose rows are passed to visit. They take effect only if the whole batch succeeds. visit must not
// use the database, and its error may not undo a Write.
func (b *Batch) Query(visit func(Row) error, query string, arguments ...any) {
	b.statements = append(b.statements, statement{query, arguments, visit})
}

// Len returns the number of statements.
func (b *Batch) Len() int { return len(b.statements) }

type driver interface {
	runBatch(ctx context.Context, batch *Batch, isWrite bool) error
	// getIdentityQuery returns the statement whose only value is the Identity.
	getIdentityQuery() string
	// getSchemaLock returns a statement that excludes the migrations of other processes, or "" if every write does.
	getSchemaLock() string
	isConstraintError(err error) bool
	close() error
}

// DB is a pool of connections. It is safe for concurrent use, and reconnects by itself.
type DB struct {
	driver       driver
	failureCount atomic.Uint64
}

// CountFailures returns how many batches have failed for another reason than a constraint or their context.
func (db *DB) CountFailures() uint64 { return db.failureCount.Load() }

// QueryIdentity adds the statement that sets identity to that of the database which runs batch.
func (db *DB) QueryIdentity(batch *Batch, identity *Identity) {
	batch.Query(ScanInto((*string)(identity)), db.driver.getIdentityQuery())
}

// IsURL reports whether Open treats location as a PostgreSQL URL.
func IsURL(location string) bool { return strings.Contains(location, "://") }

// Open opens a postgres:// URL, or else creates or opens the SQLite file at location. No error quotes a URL.
func Open(ctx context.Context, location string) (*DB, error) {
	open := openSQLite
	if IsURL(location) {
		open = openPostgres
	}
	opened, err := open(ctx, location)
	if err != nil {
		return nil, err
	}
	return &DB{driver: opened}, nil
}

// Close closes all connections.
func (db *DB) Close() error { return db.driver.close() }

// Write runs batch atomically and durably.
func (db *DB) Write(ctx context.Context, batch *Batch) error { return db.runBatch(ctx, batch, true) }

// Read runs batch, which must not write, on one snapshot. It waits for no writer.
func (db *DB) Read(ctx context.Context, batch *Batch) error { return db.runBatch(ctx, batch, false) }

// Query is Read for one statement.
func (db *DB) Query(ctx context.Context, visit func(Row) error, query string, arguments ...any) error {
	return db.Read(ctx, &Batch{statements: []statement{{query, arguments, visit}}})
}

// Exec is Write for one statement.
func (db *DB) Exec(ctx context.Context, query string, arguments ...any) error {
	return db.Write(ctx, &Batch{statements: []statement{{query, arguments, nil}}})
}

// ScanInto returns a visit function for a result of at most one row. Without a row, destinations keep their values.
func ScanInto(destinations ...any) func(Row) error {
	return func(row Row) error { return row.Scan(destinations...) }
}

func (db *DB) runBatch(ctx context.Context, batch *Batch, isWrite bool) error {
	if batch.Len() == 0 {
		return nil
	}
	err := db.driver.runBatch(ctx, batch, isWrite)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case db.driver.isConstraintError(err):
		return fmt.Errorf("%w: %w", ErrConstraint, err)
	default:
		db.failureCount.Add(1)
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
}
