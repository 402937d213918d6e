// Package custodytest provides real databases for the tests of the custody service.
package custodytest

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/testprogram"
)

// RunOnEachDatabase runs test in parallel on the location of an empty database of each kind.
func RunOnEachDatabase(t *testing.T, test func(t *testing.T, location string)) {
	t.Run("sqlite", func(t *testing.T) {
		t.Parallel()
		test(t, filepath.Join(t.TempDir(), "custody.db"))
	})
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		test(t, StartPostgres(t).URL)
	})
}

// OpenDatabase opens location with schemas until the end of the test.
func OpenDatabase(t testing.TB, location string, schemas ...database.Schema) *database.DB {
	db, err := database.Open(t.Context(), location)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, db.Close()) })
	require.NoError(t, db.Migrate(t.Context(), schemas...))
	return db
}

// Postgres is a server that listens only on a Unix socket in a temporary directory.
type Postgres struct {
	URL string

	t                           testing.TB
	programDirectory, directory string
	attributes                  syscall.SysProcAttr
	server                      *exec.Cmd
}

// StartPostgres runs a new server until the end of the test. Without PostgreSQL it skips the test, except in CI.
func StartPostgres(t testing.TB) *Postgres {
	p := newPostgres(t)
	p.runProgram("initdb", "--username=custody", "--auth=trust", "--no-sync", "--encoding=UTF8", "--no-locale", "data")
	p.startServer()
	return p
}

// StartStandby runs an asynchronous streaming replica of p.
func (p *Postgres) StartStandby() *Postgres {
	standby := newPostgres(p.t)
	standby.Follow(p)
	return standby
}

// Follow replaces the data of a server that does not run by a copy of primary, and starts it as a standby.
func (p *Postgres) Follow(primary *Postgres) {
	require.NoError(p.t, os.RemoveAll(filepath.Join(p.directory, "data")))
	p.runProgram("pg_basebackup", "--host", primary.directory, "--username=custody", "--pgdata=data", "--checkpoint=fast", "--no-sync",
		"--write-recovery-conf")
	p.startServer()
}

// StartConnectionPool returns the URL of a PgBouncer that assigns each transaction to any session of p.
func (p *Postgres) StartConnectionPool() string {
	path := testprogram.FindExecutable(p.t, "pgbouncer", "/usr/sbin/pgbouncer")
	config := fmt.Sprintf("[databases]\npostgres = host=%s user=custody\n"+
		"[pgbouncer]\nunix_socket_dir = %[1]s\nlisten_port = 6432\nauth_type = any\npool_mode = transaction\n", p.directory)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.directory, "pgbouncer.ini"), []byte(config), 0o644))
	pool := exec.Command(path, "pgbouncer.ini")
	pool.Dir, pool.SysProcAttr = p.directory, &p.attributes
	require.NoError(p.t, pool.Start())
	p.t.Cleanup(func() {
		assert.NoError(p.t, pool.Process.Kill())
		_ = pool.Wait() // It reports the signal.
	})
	location := p.URL + "&port=6432"
	p.awaitServer(location)
	return location + "&default_query_exec_mode=cache_describe"
}

// GetFailoverURL returns a URL that selects whichever of p and standby accepts writes.
func (p *Postgres) GetFailoverURL(standby *Postgres) string {
	return fmt.Sprintf("postgres://custody@/postgres?host=%s,%s", p.directory, standby.directory)
}

// AwaitReplication returns once a standby has every commit that primary had at the call.
func (p *Postgres) AwaitReplication(primary *Postgres) {
	query := fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", strings.TrimSpace(primary.RunSQL("SELECT pg_current_wal_flush_lsn()")))
	require.Eventually(p.t, func() bool { return p.RunSQL(query) == "t\n" }, time.Minute, 10*time.Millisecond)
}

// StopReplication makes a standby miss every later commit.
func (p *Postgres) StopReplication() {
	p.RunSQL("ALTER SYSTEM SET primary_conninfo = ''")
	p.RunSQL("SELECT pg_reload_conf()")
	require.Eventually(p.t, func() bool { return p.RunSQL("SELECT count(*) FROM pg_stat_wal_receiver") == "0\n" }, time.Minute, 10*time.Millisecond)
}

// Promote makes a standby accept writes.
func (p *Postgres) Promote() { p.RunSQL("SELECT pg_promote()") }

// Kill ends the server without a checkpoint.
func (p *Postgres) Kill() {
	if p.server.ProcessState == nil {
		require.NoError(p.t, p.server.Process.Signal(syscall.SIGQUIT))
		_ = p.server.Wait()
	}
}

// Restart kills the server, and starts it again with its data.
func (p *Postgres) Restart() {
	p.Kill()
	p.startServer()
}

// RunSQL returns the rows of query, one a line.
func (p *Postgres) RunSQL(query string) string {
	return p.runProgram("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--dbname", p.URL, "--command", query)
}

func newPostgres(t testing.TB) *Postgres {
	paths, err := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	require.NoError(t, err)
	slices.Reverse(paths) // The latest version comes first.
	programDirectory := filepath.Dir(testprogram.FindExecutable(t, append(paths, "initdb")...))
	// The path of t.TempDir is too long for a socket, and closed to other users.
	directory, err := os.MkdirTemp("", "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(directory)) })
	p := &Postgres{
		URL: "postgres://custody@/postgres?host=" + directory, t: t, programDirectory: programDirectory, directory: directory,
	}
	if os.Getuid() == 0 { // PostgreSQL does not run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, err := strconv.Atoi(account.Uid)
		require.NoError(t, err)
		require.NoError(t, os.Chown(directory, userID, userID))
		p.attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(userID)}
	}
	return p
}

func (p *Postgres) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(p.programDirectory, name), arguments...)
	command.Dir = p.directory
	command.Env = append(os.Environ(), "HOME="+p.directory)
	command.SysProcAttr = &p.attributes
	return command
}

func (p *Postgres) runProgram(name string, arguments ...string) string {
	output, err := p.newCommand(name, arguments...).CombinedOutput()
	require.NoError(p.t, err, string(output))
	return string(output)
}

func (p *Postgres) startServer() {
	p.server = p.newCommand("postgres", "-D", "data", "-k", p.directory, "-c", "listen_addresses=")
	require.NoError(p.t, p.server.Start())
	p.t.Cleanup(p.Kill)
	p.awaitServer(p.URL)
}

func (p *Postgres) awaitServer(location string) {
	require.Eventually(p.t, func() bool { return p.newCommand("pg_isready", "--dbname", location).Run() == nil }, time.Minute, 20*time.Millisecond)
}
