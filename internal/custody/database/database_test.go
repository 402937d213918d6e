package database_test

import (
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
)

func TestBothDatabasesBehaveAlike(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		first := []string{`CREATE TABLE items (id TEXT PRIMARY KEY, size BIGINT NOT NULL)`, `CREATE INDEX items_by_size ON items (size)`}
		schema := database.Schema{Name: "test", Migrations: [][]string{first, {`ALTER TABLE items ADD COLUMN data BYTEA`}}}
		db := custodytest.OpenDatabase(t, location)
		var migrations errgroup.Group
		for range 4 {
			migrations.Go(func() error { return db.Migrate(t.Context(), schema) })
		}
		require.NoError(t, migrations.Wait(), "concurrent migrations")
		require.ErrorContains(t, db.Migrate(t.Context(), database.Schema{Name: "test", Migrations: [][]string{first}}), "has version 2, expected at most 1")

		const insert = `INSERT INTO items VALUES ($2, $1, $3) RETURNING size`
		var batch database.Batch
		var size uint64
		batch.Query(database.ScanInto(&size), insert, uint64(1)<<40, "007", []byte{0, 1})
		require.NoError(t, db.Write(t.Context(), &batch))
		require.Equal(t, uint64(1)<<40, size)

		batch = database.Batch{}
		batch.Exec(insert, 1, "new", nil)
		batch.Exec(insert, 1, "007", nil)
		require.ErrorIs(t, db.Write(t.Context(), &batch), database.ErrConstraint)
		require.Error(t, db.Query(t.Context(), nil, insert, 1, "read", nil), "a read must not write")

		var count int
		var data []byte
		batch = database.Batch{}
		batch.Query(database.ScanInto(&count), `SELECT count(*) FROM items`)
		batch.Query(database.ScanInto(&data), `SELECT data FROM items WHERE id = $1`, "007")
		require.NoError(t, db.Read(t.Context(), &batch))
		require.Equal(t, 1, count, "a failed batch changes nothing")
		require.Equal(t, []byte{0, 1}, data)
	})
}

func TestBatchFailsOnADatabaseWithAnotherIdentity(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		db := custodytest.OpenDatabase(t, location, database.Schema{Name: "test", Migrations: [][]string{{`CREATE TABLE items (id BIGINT)`}}})
		var read, write database.Batch
		db.QueryIdentity(&read, &write.Identity)
		require.NoError(t, db.Read(t.Context(), &read))
		write.Exec(`INSERT INTO items VALUES (1)`)
		require.NoError(t, db.Write(t.Context(), &write))

		if database.IsURL(location) { // A restore of a dump creates each table again.
			require.NoError(t, db.Exec(t.Context(), `DROP TABLE schema_versions`))
		}
		custodytest.OpenDatabase(t, location)
		require.ErrorContains(t, db.Write(t.Context(), &write), "restored or replaced")
		var count int
		require.NoError(t, db.Query(t.Context(), database.ScanInto(&count), `SELECT count(*) FROM items`))
		require.Equal(t, 1, count)
	})
}

func TestFrozenClientLosesItsLocks(t *testing.T) {
	server := custodytest.StartPostgres(t)
	server.RunSQL(`CREATE TABLE counters (value BIGINT); INSERT INTO counters VALUES (0)`)
	frozen, other := custodytest.OpenDatabase(t, server.URL), custodytest.OpenDatabase(t, server.URL)
	isFrozen, isResumed := make(chan struct{}), make(chan struct{})
	freeze := sync.OnceFunc(func() {
		close(isFrozen)
		<-isResumed
	})
	var batch database.Batch
	batch.Exec(`UPDATE counters SET value = value + 1`)
	batch.Query(func(database.Row) error {
		freeze()
		return nil
	}, `SELECT repeat('x', 1000) FROM generate_series(1, 100000)`)
	var write errgroup.Group
	write.Go(func() error { return frozen.Write(t.Context(), &batch) })
	<-isFrozen
	err := other.Exec(t.Context(), `UPDATE counters SET value = value + 10`)
	close(isResumed)
	require.NoError(t, err)
	require.ErrorIs(t, write.Wait(), database.ErrUnavailable)
	require.Equal(t, "10\n", server.RunSQL(`SELECT value FROM counters`))
}

// The batch is far larger than the socket's buffers, and the server needs 12 s for it, which exceeds the timeout for its silence.
func TestLargeBatchOutlastsTheTimeoutAndStaysAtomic(t *testing.T) {
	t.Parallel()
	const stepCount, rowsPerStep = 24, 10_000
	server := custodytest.StartPostgres(t)
	server.RunSQL(`CREATE TABLE items (id BIGINT, data TEXT NOT NULL)`)
	db := custodytest.OpenDatabase(t, server.URL)
	insertItems, items := database.List{Query: `INSERT INTO items VALUES ...`, Item: "(?, ?)"}, slices.Repeat([]any{1, strings.Repeat("x", 100)}, rowsPerStep)
	var slow, refused database.Batch
	for range stepCount {
		slow.QueryList(nil, insertItems, items)
		slow.Exec(`SELECT pg_sleep(0.5)`)
	}
	require.NoError(t, db.Write(t.Context(), &slow))
	refused.QueryList(nil, insertItems, slices.Concat(items, []any{1, nil}, items))
	require.ErrorIs(t, db.Write(t.Context(), &refused), database.ErrConstraint)
	require.Equal(t, fmt.Sprintln(stepCount*rowsPerStep), server.RunSQL(`SELECT count(*) FROM items`))
}

// The command .backup of the sqlite3 shell is no statement. It starts again after each write, and the service writes four times a second.
func TestDocumentedBackupCopiesOneSnapshotDuringWrites(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/custody.md")
	require.NoError(t, err)
	command := regexp.MustCompile(`sqlite3 custody.db "([^"]*)"`).FindSubmatch(manual)
	require.NotNil(t, command)
	sourcePath, backupPath := filepath.Join(t.TempDir(), "custody.db"), filepath.Join(t.TempDir(), "backup.db")
	schema := database.Schema{Name: "test", Migrations: [][]string{{
		`CREATE TABLE items AS WITH RECURSIVE ids (id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 2000) SELECT 0 AS version, zeroblob(2000) FROM ids`,
	}}}
	db := custodytest.OpenDatabase(t, sourcePath, schema)
	var backup errgroup.Group
	var isDone atomic.Bool
	backup.Go(func() error {
		defer isDone.Store(true)
		shell, err := sql.Open("sqlite", sourcePath)
		if err != nil {
			return err
		}
		_, err = shell.Exec(strings.Replace(string(command[1]), "FILE", backupPath, 1))
		return errors.Join(err, shell.Close())
	})
	for !isDone.Load() {
		require.NoError(t, db.Exec(t.Context(), `UPDATE items SET version = version + 1 WHERE rowid IN (1, 2000)`))
	}
	require.NoError(t, backup.Wait())
	var rowCount, difference int
	require.NoError(t, custodytest.OpenDatabase(t, backupPath, schema).Query(t.Context(), database.ScanInto(&rowCount, &difference),
		`SELECT count(*), sum(version) - 2 * max(version) FROM items`))
	require.Equal(t, []int{2000, 0}, []int{rowCount, difference})
}

func TestPostgresURLVerifiesRemoteServersAndRefusesPasswords(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for _, location := range []string{"postgres://db.example/custody", "POSTGRESQL://localhost:5432,db.example:5433/custody?application_name=a"} {
		config, err := database.ParsePostgresURL(location)
		require.NoError(t, err)
		require.False(t, config.ConnConfig.TLSConfig.InsecureSkipVerify, location)
		for _, fallback := range config.ConnConfig.Fallbacks {
			require.Equal(t, fallback.Host, fallback.TLSConfig.ServerName, location)
			require.False(t, fallback.TLSConfig.InsecureSkipVerify, location)
		}
	}
	for _, location := range []string{
		"postgres://user:s3cret@db.example/custody", "postgres://db.example/custody?password=s3cret", "postgres://db.example/s3cret?sslmode=", "mysql://s3cret",
	} {
		_, err := database.ParsePostgresURL(location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "s3cret")
	}
}

func TestDatabaseThatCannotStoreEveryMemoIsRefused(t *testing.T) {
	server := custodytest.StartPostgres(t)
	for encoding, isAccepted := range map[string]bool{"sql_ascii": true, "latin1": false, "euc_jp": false} {
		server.RunSQL("CREATE DATABASE " + encoding + " ENCODING '" + encoding + "' TEMPLATE template0")
		db, err := database.Open(t.Context(), strings.Replace(server.URL, "/postgres?", "/"+encoding+"?", 1))
		require.NoError(t, err)
		require.NoError(t, db.Query(t.Context(), nil, `SELECT 1`), "an exchange's database is imported in any encoding")
		err = db.Migrate(t.Context(), database.Schema{Name: "test", Migrations: [][]string{{`CREATE TABLE memos (memo TEXT)`}}})
		if isAccepted {
			require.NoError(t, err)
			var memo string
			require.NoError(t, db.Exec(t.Context(), `INSERT INTO memos VALUES ($1)`, "😀"))
			require.NoError(t, db.Query(t.Context(), database.ScanInto(&memo), `SELECT memo FROM memos`))
			require.Equal(t, "😀", memo)
		} else {
			require.ErrorContains(t, err, "has encoding "+strings.ToUpper(encoding)+", expected UTF8")
		}
		require.NoError(t, db.Close())
	}
}
