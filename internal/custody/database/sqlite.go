package database

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"
)

const (
	sqliteReaderCount = 4
	// Each statement of a batch first saves the pages that it changes. temp_store keeps those copies out of a file.
	sqliteWriterOptions = "&_txlock=immediate&_pragma=journal_mode(wal)&_pragma=synchronous(full)&_pragma=cache_size(-65536)&_pragma=temp_store(memory)"
)

// sqliteDriver has one connection for writes, so that writers queue in the process and not on the file's lock.
type sqliteDriver struct{ writer, readers *sql.DB }

func openSQLite(ctx context.Context, path string) (driver, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	// SQLite gives its log files the mode of this file.
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = file.Close()
	}
	if err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	location := (&url.URL{Scheme: "file", Path: path}).String() + "?_pragma=busy_timeout(10000)"
	d := new(sqliteDriver)
	if d.writer, err = sql.Open("sqlite", location+sqliteWriterOptions); err != nil {
		return nil, err
	}
	d.writer.SetMaxOpenConns(1)
	if d.readers, err = sql.Open("sqlite", location+"&_pragma=query_only(true)"); err != nil {
		return nil, errors.Join(err, d.writer.Close())
	}
	d.readers.SetMaxOpenConns(sqliteReaderCount)
	d.readers.SetMaxIdleConns(sqliteReaderCount)
	// The file may be a copy, so each process that opens it gives it a new identity.
	var batch Batch
	batch.Exec(`CREATE TABLE IF NOT EXISTS database_identity (singleton BIGINT PRIMARY KEY, token TEXT NOT NULL)`)
	batch.Exec(`INSERT OR REPLACE INTO database_identity VALUES (1, $1)`, rand.Text())
	if err := d.runBatch(ctx, &batch, true); err != nil {
		return nil, errors.Join(fmt.Errorf("open database %s: %w", path, err), d.close())
	}
	return d, nil
}

func (d *sqliteDriver) close() error { return errors.Join(d.readers.Close(), d.writer.Close()) }

func (d *sqliteDriver) getSchemaLock() string { return "" }

func (d *sqliteDriver) getIdentityQuery() string { return `SELECT token FROM database_identity` }

func (d *sqliteDriver) isConstraintError(err error) bool {
	const primaryCodeMask = 0xff
	failure, ok := errors.AsType[*sqlite.Error](err)
	return ok && failure.Code()&primaryCodeMask == sqlite3.SQLITE_CONSTRAINT
}

func (d *sqliteDriver) runBatch(ctx context.Context, batch *Batch, isWrite bool) error {
	pool := d.readers
	if isWrite {
		pool = d.writer
	}
	connection, err := pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	// A context that can end costs a goroutine per statement, so ctx is only checked between statements.
	tx, err := connection.BeginTx(context.Background(), nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It does nothing after a commit, and closes the prepared statements.
	if batch.Identity != "" {
		var identity Identity
		if err := tx.QueryRow(d.getIdentityQuery()).Scan(&identity); err != nil || identity != batch.Identity {
			return cmp.Or(err, errOtherIdentity)
		}
	}
	prepared := make(map[string]*sqliteStatement)
	for _, s := range batch.statements {
		if strings.HasSuffix(s.query, PostgresOnly) {
			continue
		}
		if prepared[s.query] == nil {
			if prepared[s.query], err = prepareStatement(tx, s.query); err != nil {
				return err
			}
		}
		if err := errors.Join(ctx.Err(), prepared[s.query].runStatement(s)); err != nil {
			return err
		}
	}
	return tx.Commit()
}

var parameterPattern = regexp.MustCompile(`\$[0-9]+`)

// sqliteStatement has a "?" for each occurrence of a parameter. SQLite takes $1 as a name, and binds names in quadratic time.
type sqliteStatement struct {
	*sql.Stmt
	// argumentIndexes has the index in statement.arguments for each "?".
	argumentIndexes []int
}

func prepareStatement(tx *sql.Tx, query string) (_ *sqliteStatement, err error) {
	if table, isClustered := strings.CutSuffix(query, Clustered); isClustered {
		query = table + " WITHOUT ROWID"
	}
	prepared := new(sqliteStatement)
	prepared.Stmt, err = tx.Prepare(parameterPattern.ReplaceAllStringFunc(query, func(parameter string) string {
		number, _ := strconv.Atoi(parameter[1:]) // runStatement checks its range.
		prepared.argumentIndexes = append(prepared.argumentIndexes, number-1)
		return "?"
	}))
	return prepared, err
}

func (p *sqliteStatement) runStatement(s statement) error {
	arguments := make([]any, len(p.argumentIndexes))
	for position, index := range p.argumentIndexes {
		if index < 0 || index >= len(s.arguments) {
			return fmt.Errorf("the query has parameter $%d, but %d arguments", index+1, len(s.arguments))
		}
		arguments[position] = s.arguments[index]
	}
	if s.visit == nil {
		_, err := p.Exec(arguments...)
		return err
	}
	rows, err := p.Query(arguments...)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		if err := s.visit(rows); err != nil {
			return err
		}
	}
	return rows.Err()
}
