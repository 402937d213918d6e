package migrate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestJournalWithAnInterruptedFirstWriteCausesNoCrash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "journal")
	file, err := store.OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, os.Truncate(path, int64(2*os.Getpagesize())))
	_, err = ReadJournal(path, protocol.Hash{}, "")
	require.ErrorContains(t, err, "file is truncated")

	require.NoError(t, os.Truncate(path, int64(4*os.Getpagesize())))
	entries, err := ReadJournal(path, protocol.Hash{}, "")
	require.NoError(t, err)
	require.Empty(t, entries)
}
