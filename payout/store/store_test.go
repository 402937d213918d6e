package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedCreationLeavesNoDamagedFile(t *testing.T) {
	const pathVariable = "PROOFRELAY_TEST_STORE_PATH"
	path := os.Getenv(pathVariable)
	if path == "" {
		// The child's limit on file sizes truncates its first write, as a power loss can.
		path = filepath.Join(t.TempDir(), "payout.db")
		child := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -f 8; exec "$@"`, "sh", os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), pathVariable+"="+path)
		output, err := child.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), syscall.EFBIG.Error())
	}
	file, err := OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestScanSelectsAPrefixAndSeesEarlierWrites(t *testing.T) {
	file, err := OpenFile(filepath.Join(t.TempDir(), "payout.db"))
	require.NoError(t, err)
	defer file.Close()
	const table Table[int] = "test"
	errRollback := errors.New("rollback")
	require.ErrorIs(t, file.Update(func(tx Transaction) error {
		require.NoError(t, table.PutAll(tx, map[string]int{"a": 1, "a\xff": 2, "a\xff\x00": 3, "a\xff\xff": 4, "b": 5}))
		require.NoError(t, table.Delete(tx, "a\xff\x00"))
		values, err := table.Scan(tx, "a\xff")
		require.NoError(t, err)
		require.Equal(t, map[string]int{"a\xff": 2, "a\xff\xff": 4}, values)
		return errRollback
	}), errRollback)
	value, err := table.Read(file, "a")
	require.NoError(t, err)
	require.Zero(t, value)
}
