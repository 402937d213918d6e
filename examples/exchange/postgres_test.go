package main

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// runOnEachDatabase runs test in parallel on an empty database of each kind.
func runOnEachDatabase(t *testing.T, test func(t *testing.T, location string)) {
	t.Run("file", func(t *testing.T) {
		t.Parallel()
		test(t, filepath.Join(t.TempDir(), "exchange.db"))
	})
	t.Run("postgres", func(t *testing.T) {
		t.Parallel()
		test(t, startPostgres(t).url)
	})
}

// findProgram searches PATH, then the directories that match pattern. Without the program it skips the test, except in CI.
func findProgram(t *testing.T, name, pattern string) string {
	if path, err := exec.LookPath(name); err == nil {
		return path
	}
	paths, err := filepath.Glob(filepath.Join(pattern, name))
	require.NoError(t, err)
	if len(paths) == 0 && os.Getenv("CI") == "" {
		t.Skip(name, "is not installed")
	}
	require.NotEmpty(t, paths, "CI must install %s", name)
	return paths[len(paths)-1]
}

// postgresServer listens only on a Unix socket in a temporary directory.
type postgresServer struct {
	t          *testing.T
	directory  string
	attributes syscall.SysProcAttr
	url        string
}

func (s *postgresServer) newCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, arguments...)
	command.Dir = s.directory
	command.SysProcAttr = &s.attributes
	return command
}

// startListener starts server, and returns its URL once it accepts transactions.
func (s *postgresServer) startListener(server *exec.Cmd, port int, stopSignal os.Signal) string {
	require.NoError(s.t, server.Start())
	s.t.Cleanup(func() {
		require.NoError(s.t, server.Process.Signal(stopSignal))
		_ = server.Wait()
	})
	url := fmt.Sprintf("postgres://exchange@/postgres?host=%s&port=%d", s.directory, port)
	require.EventuallyWithT(s.t, func(t *assert.CollectT) {
		db, err := openDatabase(url, false)
		require.NoError(t, err)
		require.NoError(t, db.Close())
	}, time.Minute, 50*time.Millisecond)
	return url
}

func startPostgres(t *testing.T) *postgresServer {
	initdbPath := findProgram(t, "initdb", "/usr/lib/postgresql/*/bin")
	// The path of t.TempDir is too long for a socket, and closed to other users.
	directory, err := os.MkdirTemp("", "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	s := &postgresServer{t: t, directory: directory}
	if os.Getuid() == 0 { // PostgreSQL does not run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, err := strconv.Atoi(account.Uid)
		require.NoError(t, err)
		require.NoError(t, os.Chown(directory, userID, userID))
		s.attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(userID)}
	}
	output, err := s.newCommand(initdbPath, "--username=exchange", "--auth=trust", "--no-sync", "--encoding=UTF8", "--no-locale", "data").CombinedOutput()
	require.NoError(t, err, string(output))
	server := s.newCommand(filepath.Join(filepath.Dir(initdbPath), "postgres"), "-D", "data", "-k", directory, "-c", "listen_addresses=")
	s.url = s.startListener(server, 5432, os.Interrupt)
	return s
}

// startConnectionPool returns the URL of a PgBouncer that assigns each transaction to any session of a new server.
func startConnectionPool(t *testing.T) string {
	path := findProgram(t, "pgbouncer", "/usr/sbin")
	s := startPostgres(t)
	config := fmt.Sprintf("[databases]\npostgres = host=%s user=exchange\n"+
		"[pgbouncer]\nunix_socket_dir = %[1]s\nauth_type = any\npool_mode = transaction\n", s.directory)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "pgbouncer.ini"), []byte(config), 0o644))
	return s.startListener(s.newCommand(path, "pgbouncer.ini"), 6432, os.Kill)
}
