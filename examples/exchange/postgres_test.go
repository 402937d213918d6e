package main

import (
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
		test(t, startPostgres(t))
	})
}

// findPostgresDirectory returns the directory of the server's programs. Without them it skips the test, except in CI.
func findPostgresDirectory(t *testing.T) string {
	if path, err := exec.LookPath("initdb"); err == nil {
		return filepath.Dir(path)
	}
	paths, err := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	require.NoError(t, err)
	if len(paths) == 0 && os.Getenv("CI") == "" {
		t.Skip("PostgreSQL is not installed")
	}
	require.NotEmpty(t, paths, "CI must install PostgreSQL")
	return filepath.Dir(paths[len(paths)-1])
}

// startPostgres starts a server that listens only on a Unix socket in a temporary directory, and returns its URL.
func startPostgres(t *testing.T) string {
	programDirectory := findPostgresDirectory(t)
	// The path of t.TempDir is too long for a socket, and closed to other users.
	directory, err := os.MkdirTemp("", "postgres")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	attributes := new(syscall.SysProcAttr)
	if os.Getuid() == 0 { // PostgreSQL does not run as root.
		account, err := user.Lookup("nobody")
		require.NoError(t, err)
		userID, err := strconv.Atoi(account.Uid)
		require.NoError(t, err)
		require.NoError(t, os.Chown(directory, userID, userID))
		attributes.Credential = &syscall.Credential{Uid: uint32(userID), Gid: uint32(userID)}
	}
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(filepath.Join(programDirectory, name), append(arguments, "-D", "data")...)
		command.Dir = directory
		command.SysProcAttr = attributes
		return command
	}
	output, err := newCommand("initdb", "--username=exchange", "--auth=trust", "--no-sync", "--encoding=UTF8", "--no-locale").CombinedOutput()
	require.NoError(t, err, string(output))
	server := newCommand("postgres", "-k", directory, "-c", "listen_addresses=")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(os.Interrupt))
		require.NoError(t, server.Wait())
	})

	url := "postgres://exchange@/postgres?host=" + directory
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		db, err := openDatabase(url)
		require.NoError(t, err)
		require.NoError(t, db.Close())
	}, time.Minute, 50*time.Millisecond)
	return url
}
