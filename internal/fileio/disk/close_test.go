package disk

import (
	"log/slog"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCloseEndsARunningScanAndReportsNoFailure(t *testing.T) {
	d, err := Open(vfs.NewMem(), "data", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	batch := d.NewBatch()
	batch.Set(TableBlock.EncodeKey(1), nil)
	batch.Set(TableBlock.EncodeKey(2), nil)
	require.NoError(t, d.Commit(batch))

	closed := make(chan error, 1)
	err = d.Scan(TableBlock.EncodeKey(), TableBlock.EncodeUpperBound(), func(key, _ []byte) (bool, error) {
		go func() { closed <- d.Close() }()
		var readErr error
		for readErr == nil {
			runtime.Gosched()
			_, readErr = d.Get(key)
		}
		require.ErrorIs(t, readErr, ErrClosed)
		require.Empty(t, closed, "Close must wait for the scan")
		return true, nil
	})
	require.ErrorIs(t, err, ErrClosed)
	require.NoError(t, <-closed)
	_, _, err = d.GetKeyRange(TableBlock)
	require.ErrorIs(t, err, ErrClosed)
	require.NoError(t, d.Err())
}
