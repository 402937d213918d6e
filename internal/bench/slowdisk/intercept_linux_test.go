package slowdisk

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A process can install only one filter with a listener, so repetitions of the test share these.
var (
	interceptedCount atomic.Int64
	installErr       = interceptSyncedWrites(func() error {
		interceptedCount.Add(1)
		return nil
	})
)

func TestOnlySyncedWritesAreIntercepted(t *testing.T) {
	require.NoError(t, installErr)
	interceptedCount.Store(0)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString("data")
	require.NoError(t, err)
	require.Zero(t, interceptedCount.Load())

	require.NoError(t, file.Sync())
	require.EqualValues(t, 1, interceptedCount.Load())
	require.NoError(t, unix.Fdatasync(int(file.Fd())))
	require.EqualValues(t, 2, interceptedCount.Load())
	synced, err := os.OpenFile(file.Name(), os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	require.NoError(t, synced.Close())
	require.EqualValues(t, 3, interceptedCount.Load())
	require.ErrorIs(t, unix.Fsync(-1), unix.EBADF, "the kernel must still execute the call")
}
