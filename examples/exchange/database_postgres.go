package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/proofrelay/proofrelay/payout/store"
)

const (
	// postgresRequestTimeout bounds the wait for a result or its next row. A transaction has no limit, because a block
	// or a table can have any size.
	postgresRequestTimeout = time.Minute
	// postgresBatchSize is the most statements or keys in one round trip.
	postgresBatchSize = 1000
)

// postgresBegin serializes the writing transactions of all processes. A pool such as PgBouncer runs each transaction on
// another session, so no lock, setting or prepared statement may outlast one. A stricter isolation level would
// take its snapshot before it has the lock.
//
// A host that loses power does not close its connection. The timeouts make the server release its lock in 20 s.
const postgresBegin = `
	BEGIN ISOLATION LEVEL READ COMMITTED;
	SET LOCAL synchronous_commit = on;
	SET LOCAL idle_in_transaction_session_timeout = '20s';
	SET LOCAL tcp_keepalives_idle = 5;
	SET LOCAL tcp_keepalives_interval = 5;
	SET LOCAL tcp_keepalives_count = 3;
	SET LOCAL tcp_user_timeout = '20s';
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
	mutex sync.Mutex
	// requestTimeout, unless it is zero, replaces postgresRequestTimeout for batches.
	requestTimeout time.Duration
	connection     *pgx.Conn
}

// postgresBeginReadOnly takes a snapshot and no lock, so a long read delays no writer.
const postgresBeginReadOnly = `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY`

// parsePostgresURL verifies the certificate and the name of a remote server, unless the URL or $PGSSLMODE selects an sslmode.
// PostgreSQL's own default, "prefer", accepts any certificate, and also none.
func parsePostgresURL(text string) (*pgx.ConnConfig, error) {
	location, err := url.Parse(text)
	if err != nil {
		return nil, errors.New("-database is not a valid URL")
	}
	// An unset variable in a script would otherwise select "prefer".
	if query := location.Query(); query.Has("sslmode") && query.Get("sslmode") == "" {
		return nil, errors.New("-database has an empty sslmode; remove the parameter, or name a mode")
	}
	config, err := pgx.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	isRemote := isRemoteHost(config.Host)
	for _, fallback := range config.Fallbacks {
		isRemote = isRemote || isRemoteHost(fallback.Host)
	}
	if isRemote && !location.Query().Has("sslmode") && os.Getenv("PGSSLMODE") == "" {
		location.RawQuery = strings.TrimPrefix(location.RawQuery+"&sslmode=verify-full", "&")
		return pgx.ParseConfig(location.String())
	}
	return config, nil
}

// isRemoteHost is false for the directory of a Unix socket and for a loopback address.
func isRemoteHost(host string) bool {
	return !strings.HasPrefix(host, "/") && !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback()
}

func openPostgresDatabase(location string, isReadOnly bool) (database, error) {
	config, err := parsePostgresURL(location)
	if err != nil {
		return nil, err
	}
	// JSON values are UTF-8. The server then converts them if the database has another encoding.
	config.RuntimeParams["client_encoding"] = "UTF8"
	config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	ctx, cancel := context.WithTimeout(context.Background(), postgresRequestTimeout)
	defer cancel()
	db := new(postgresDatabase)
	if db.connection, err = pgx.ConnectConfig(ctx, config); err != nil {
		return nil, err
	}
	if isReadOnly {
		return db, nil
	}
	err = db.runTransaction(postgresBegin, func(tx *postgresTransaction) error { return tx.queueWrite(postgresSchema) })
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open and lock database %s: %w", config.Database, err), db.Close())
	}
	return db, nil
}

func (db *postgresDatabase) Close() error { return db.connection.Close(context.Background()) }

func (db *postgresDatabase) View(read func(store.Transaction) error) error {
	return db.runTransaction(postgresBeginReadOnly, func(tx *postgresTransaction) error { return read(tx) })
}

func (db *postgresDatabase) Update(update func(store.Transaction) error) error {
	return db.runTransaction(postgresBegin, func(tx *postgresTransaction) error { return update(tx) })
}

func (db *postgresDatabase) runTransaction(beginCommand string, update func(*postgresTransaction) error) error {
	db.mutex.Lock()
	defer db.mutex.Unlock()
	if err := db.executeCommand(beginCommand); err != nil {
		return err
	}
	tx := &postgresTransaction{connection: db.connection, requestTimeout: cmp.Or(db.requestTimeout, postgresRequestTimeout)}
	err := update(tx)
	if err == nil {
		err = tx.flushBatch()
	}
	if err != nil {
		_ = db.executeCommand("ROLLBACK") // It fails only with the connection, which rolls back too.
		return err
	}
	return db.executeCommand("COMMIT")
}

func (db *postgresDatabase) executeCommand(command string) error {
	ctx, cancel := context.WithTimeout(context.Background(), postgresRequestTimeout)
	defer cancel()
	_, err := db.connection.Exec(ctx, command)
	return err
}

// postgresTransaction sends consecutive statements in one round trip.
type postgresTransaction struct {
	connection     *pgx.Conn
	batch          pgx.Batch
	requestTimeout time.Duration
	// requestTimer cancels the running batch. Each row restarts it.
	requestTimer *time.Timer
	// err is the first failure, after which PostgreSQL would silently turn a commit into a rollback.
	err error
}

func (tx *postgresTransaction) queueWrite(query string, arguments ...any) error {
	tx.batch.Queue(query, arguments...)
	return tx.flushFullBatch()
}

// queueRead passes the rows of query to visit during the next flushBatch.
func (tx *postgresTransaction) queueRead(visit func(key string, value []byte) error, query string, arguments ...any) {
	tx.batch.Queue(query, arguments...).Query(func(rows pgx.Rows) error {
		var key, value []byte
		_, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error {
			tx.requestTimer.Reset(tx.requestTimeout)
			return visit(string(key), value)
		})
		return err
	})
}

func (tx *postgresTransaction) flushFullBatch() error {
	if tx.batch.Len() < postgresBatchSize {
		return tx.err
	}
	return tx.flushBatch()
}

func (tx *postgresTransaction) flushBatch() error {
	batch := tx.batch
	if tx.batch = (pgx.Batch{}); batch.Len() > 0 && tx.err == nil {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		tx.requestTimer = time.AfterFunc(tx.requestTimeout, cancel)
		defer tx.requestTimer.Stop()
		tx.err = tx.connection.SendBatch(ctx, &batch).Close()
		if tx.err != nil && ctx.Err() != nil {
			// context.Canceled would make the program exit as if it had been asked to.
			tx.err = fmt.Errorf("the database sent nothing for %s: %w", tx.requestTimeout, context.DeadlineExceeded)
		}
	}
	return tx.err
}

func (tx *postgresTransaction) Put(table, key string, value []byte) error {
	const query = `INSERT INTO exchange_entries VALUES ($1, $2, $3) ON CONFLICT (table_name, key) DO UPDATE SET value = $3`
	return tx.queueWrite(query, table, []byte(key), value)
}

func (tx *postgresTransaction) Delete(table, key string) error {
	return tx.queueWrite(`DELETE FROM exchange_entries WHERE table_name = $1 AND key = $2`, table, []byte(key))
}

func (tx *postgresTransaction) Get(table string, keys []string, visit func(key string, value []byte) error) error {
	// The lateral join forces one index lookup per key. Before a grown table is analyzed, "key = ANY" may scan all of it.
	const query = `SELECT requested, value FROM unnest($2::bytea[]) requested,
		LATERAL (SELECT value FROM exchange_entries WHERE table_name = $1 AND key = requested LIMIT 1) found`
	for chunk := range slices.Chunk(keys, postgresBatchSize) {
		binaryKeys := make([][]byte, len(chunk))
		for index, key := range chunk {
			binaryKeys[index] = []byte(key)
		}
		tx.queueRead(visit, query, table, binaryKeys)
		if err := tx.flushBatch(); err != nil {
			return err
		}
	}
	return nil
}

func (tx *postgresTransaction) Scan(table string, prefixes []string, visit func(prefixIndex int, key string, value []byte) error) error {
	for index, prefix := range prefixes {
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
		tx.queueRead(func(key string, value []byte) error { return visit(index, key, value) }, query, arguments...)
		if err := tx.flushFullBatch(); err != nil {
			return err
		}
	}
	return tx.flushBatch()
}
