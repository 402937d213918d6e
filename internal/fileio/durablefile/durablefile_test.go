package durablefile_test

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
)

func TestCreateKeepsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, durablefile.Create(path, []byte("old"), 0o600))
	require.ErrorIs(t, durablefile.Create(path, []byte("new"), 0o600), fs.ErrExist)
	requireContents(t, path, "old")
}

func TestReplaceNeverModifiesTheOldFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, durablefile.Replace(path, []byte("old"), 0o644))
	oldFile, err := os.Open(path)
	require.NoError(t, err)
	defer oldFile.Close()

	require.NoError(t, durablefile.Replace(path, []byte("new"), 0o644))
	requireContents(t, path, "new")
	oldContents, err := io.ReadAll(oldFile)
	require.NoError(t, err)
	require.Equal(t, "old", string(oldContents))
}

func TestFailedReplaceLeavesNoTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "directory")
	require.NoError(t, os.Mkdir(path, 0o755))
	require.Error(t, durablefile.Replace(path, []byte("new"), 0o644))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func requireContents(t *testing.T, path, expected string) {
	t.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(contents))
}
