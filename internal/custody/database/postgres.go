package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// postgresTimeout bounds the wait for each result and each row, so that the pool leaves a server that has stopped
	// without closing its connections.
	postgresTimeout = 10 * time.Second
	// pgx sends a whole pipeline before it reads a result, so postgresTimeout must cover all of its work. A pipeline therefore ends
	// with the statement at which it reaches pipelineArgumentCount arguments, which is about a thousand rows.
	pipelineArgumentCount  = 16_384
	postgresConnectTimeout = 2 * time.Second
	// stallCheckInterval is how often a write that is still running looks for a stalled session.
	stallCheckInterval  = 1500 * time.Millisecond
	postgresConnections = 16

	constraintErrorClass = "23"
	divisionByZeroCode   = "22012"
)

// postgresIdentity has the start of the server, which a promoted standby does not share, and the object IDs that a restore of a dump changes.
const postgresIdentity = `concat(extract(epoch FROM pg_postmaster_start_time()), '/',
	(SELECT oid FROM pg_database WHERE datname = current_database()), '/', CAST(to_regclass('schema_versions') AS OID))`

// endStalledSessions ends each session of a custody replica that holds a lock which another needs, and has waited a second for
// its client. A client that freezes or loses its host in the middle of a batch causes that, and the server has no timeout for it.
const endStalledSessions = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE datname = current_database() AND usename = current_user AND application_name = current_setting('application_name')
		AND wait_event IN ('ClientRead', 'ClientWrite') AND state_change < clock_timestamp() - interval '1 second'
		AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock')`

// passwordPattern matches a password before the host of a URL, even one with unescaped delimiters, and in a parameter.
var passwordPattern = regexp.MustCompile(`(?is)://[^/?@]*:.*@|password\s*=`)

type postgresDriver struct {
	pool *pgxpool.Pool
	// isChecking is set while endStalledSessions runs.
	isChecking atomic.Bool
}

// ParsePostgresURL refuses a password. The result verifies the certificate and the name of a remote server, unless the URL or
// $PGSSLMODE selects an sslmode. PostgreSQL's own default, "prefer", accepts any certificate, and also none. Of several
// hosts, it selects one that accepts writes.
func ParsePostgresURL(text string) (*pgxpool.Config, error) {
	if passwordPattern.MatchString(text) {
		return nil, errors.New("the database URL contains a password; set $PGPASSWORD or write it to the file $PGPASSFILE instead")
	}
	scheme, rest, _ := strings.Cut(text, "://")
	if scheme = strings.ToLower(scheme); scheme != "postgres" && scheme != "postgresql" {
		return nil, errors.New("the database is a URL, expected its scheme to be postgres")
	}
	base, rawQuery, _ := strings.Cut(scheme+"://"+rest, "?")
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, errors.New("the database URL has an invalid query")
	}
	// An unset variable in a script would otherwise select "prefer".
	if query.Has("sslmode") && query.Get("sslmode") == "" {
		return nil, errors.New("the database URL has an empty sslmode; remove the parameter, or name a mode")
	}
	setDefault := func(name, value string) {
		if !query.Has(name) {
			rawQuery = strings.TrimPrefix(rawQuery+"&"+name+"="+value, "&")
		}
	}
	setDefault("target_session_attrs", "read-write")
	setDefault("application_name", "proofrelay-custody")
	setDefault("pool_max_conns", fmt.Sprint(postgresConnections))
	config, err := pgxpool.ParseConfig(base + "?" + rawQuery)
	if err != nil {
		return nil, err
	}
	isRemote := isRemoteHost(config.ConnConfig.Host)
	for _, fallback := range config.ConnConfig.Fallbacks {
		isRemote = isRemote || isRemoteHost(fallback.Host)
	}
	if !isRemote || os.Getenv("PGSSLMODE") != "" {
		return config, nil
	}
	setDefault("sslmode", "verify-full")
	return pgxpool.ParseConfig(base + "?" + rawQuery)
}

// isRemoteHost is false for the directory of a Unix socket and for a loopback address.
func isRemoteHost(host string) bool {
	return !strings.HasPrefix(host, "/") && !strings.EqualFold(host, "localhost") && !net.ParseIP(host).IsLoopback()
}

func openPostgres(ctx context.Context, location string) (driver, error) {
	config, err := ParsePostgresURL(location)
	if err != nil {
		return nil, err
	}
	config.ConnConfig.RuntimeParams["client_encoding"] = "UTF8"
	config.ConnConfig.ConnectTimeout = cmp.Or(config.ConnConfig.ConnectTimeout, postgresConnectTimeout)
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	return &postgresDriver{pool: pool}, nil
}

func (d *postgresDriver) close() error {
	d.pool.Close()
	return nil
}

func (d *postgresDriver) getSchemaLock() string {
	return `SELECT pg_advisory_xact_lock(hashtext('proofrelay custody schema'))`
}

func (d *postgresDriver) getIdentityQuery() string { return `SELECT ` + postgresIdentity }

func (d *postgresDriver) isConstraintError(err error) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && strings.HasPrefix(failure.Code, constraintErrorClass)
}

func (d *postgresDriver) runBatch(parent context.Context, source *Batch, isWrite bool) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	timer := time.AfterFunc(postgresTimeout, cancel)
	defer timer.Stop()
	batch := new(pgx.Batch)
	if isWrite {
		batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED")
		// The server keeps its identity when it recovers from the crash of one session, which loses asynchronous commits.
		batch.Queue(`SELECT set_config('synchronous_commit', 'local', true) WHERE current_setting('synchronous_commit') = 'off'`)
		defer time.AfterFunc(stallCheckInterval, func() { d.checkStalls(ctx) }).Stop()
	} else {
		batch.Queue("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
	}
	// A prepared statement keeps the sequential scan that suited a small table, however much the table grows. The cost that
	// this setting gives an unavoidable scan would trigger compilation.
	batch.Queue(`SELECT set_config('enable_seqscan', 'off', true), set_config('jit', 'off', true)`)
	if source.Identity != "" {
		// The COMMIT may be sent with this statement, so only an error of the server can prevent it.
		batch.Queue(`SELECT 1 / CAST(`+postgresIdentity+` = $1 AS INTEGER)`, string(source.Identity))
	}
	pipelines, argumentCount := []*pgx.Batch{batch}, 0
	for _, s := range source.statements {
		if argumentCount >= pipelineArgumentCount {
			batch, argumentCount = new(pgx.Batch), 0
			pipelines = append(pipelines, batch)
		}
		argumentCount += len(s.arguments)
		batch.Queue(s.query, s.arguments...).Query(func(rows pgx.Rows) error {
			for timer.Reset(postgresTimeout); s.visit != nil && rows.Next(); timer.Reset(postgresTimeout) {
				if err := s.visit(rows); err != nil {
					return err
				}
			}
			rows.Close()
			return rows.Err()
		})
	}
	batch.Queue("COMMIT")
	err := d.pool.AcquireFunc(ctx, func(connection *pgxpool.Conn) (err error) {
		for index := 0; index < len(pipelines) && err == nil; index++ {
			err = connection.SendBatch(ctx, pipelines[index]).Close()
		}
		if d.isConstraintError(err) {
			_, _ = connection.Exec(ctx, "ROLLBACK") // Otherwise the pool closes the connection.
		}
		return err
	})
	if err == nil || parent.Err() != nil {
		return err
	}
	if !d.isConstraintError(err) {
		d.pool.Reset() // After a failover, each other connection would fail or time out too.
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == divisionByZeroCode && source.Identity != "" {
		return errOtherIdentity
	}
	if ctx.Err() != nil {
		return fmt.Errorf("the server sent nothing for %s", postgresTimeout)
	}
	return err
}

// checkStalls runs endStalledSessions until ctx ends. It has its own connection, because all of the pool's may be blocked.
func (d *postgresDriver) checkStalls(ctx context.Context) {
	_ = poll.RepeatStep(ctx, stallCheckInterval, func() (bool, error) { // The batch reports any failure of the server.
		if d.isChecking.Swap(true) {
			return false, nil
		}
		defer d.isChecking.Store(false)
		connection, err := pgx.ConnectConfig(ctx, d.pool.Config().ConnConfig)
		if err == nil {
			_, _ = connection.Exec(ctx, endStalledSessions)
			_ = connection.Close(ctx)
		}
		return false, nil
	})
}
