package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout/store"
)

func TestInterruptedCreationLeavesNoDamagedDatabase(t *testing.T) {
	path := filepath.Join(t.TempDir(), "exchange.db")
	runReport := func(script string) (string, error) {
		command := exec.CommandContext(t.Context(), "sh", "-c", script+`exec "$@"`, "sh", os.Args[0], "-database", path, "-report")
		command.Env = append(os.Environ(), runMainVariable+"=1")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	// The file size limit truncates the first write, as a power loss can.
	output, err := runReport("ulimit -f 8; ")
	require.Error(t, err)
	require.Contains(t, output, syscall.EFBIG.Error())

	output, err = runReport("")
	require.NoError(t, err, output)
	require.Contains(t, output, `"credits":{}`)
}

func TestScanSelectsAPrefixAndSeesEarlierWrites(t *testing.T) {
	runOnEachDatabase(t, func(t *testing.T, location string) {
		db, err := openDatabase(location, false)
		require.NoError(t, err)
		defer db.Close()
		const table store.Table[int] = "test"
		errRollback := errors.New("rollback")
		require.ErrorIs(t, db.Update(func(tx store.Transaction) error {
			require.NoError(t, table.PutAll(tx, map[string]int{"a": 1, "a\xff": 2, "a\xff\x00": 3, "a\xff\xff": 4, "b": 5}))
			require.NoError(t, table.Delete(tx, "a\xff\x00"))
			values, err := table.Scan(tx, "a\xff")
			require.NoError(t, err)
			require.Equal(t, map[string]int{"a\xff": 2, "a\xff\xff": 4}, values)
			return errRollback
		}), errRollback)
		value, err := table.Read(db, "a")
		require.NoError(t, err)
		require.Zero(t, value)
	})
}
