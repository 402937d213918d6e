package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	file, err := OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Update(func(tx Transaction) error { return Table[int]("table").Put(tx, "key", 1) }))
	require.NoError(t, file.Close())
	require.NoError(t, os.Truncate(path, int64(3*os.Getpagesize())))
	_, err = OpenFile(path)
	require.ErrorContains(t, err, "file is truncated")
}
