package durablefile

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryDirectoryIsSyncedAfterAnInterruptedCreation(t *testing.T) {
	for interruptedIndex := range 3 {
		root := t.TempDir()
		paths := []string{filepath.Join(root, "a"), filepath.Join(root, "a/b"), filepath.Join(root, "a/b/c")}
		var syncedPaths []string
		createUntil := func(interruptedPath string) error {
			return createDirectory(paths[2], 0o700, func(path string) error {
				if path == interruptedPath {
					return io.ErrUnexpectedEOF
				}
				require.DirExists(t, path)
				syncedPaths = append(syncedPaths, path)
				return nil
			})
		}
		require.ErrorIs(t, createUntil(paths[interruptedIndex]), io.ErrUnexpectedEOF)
		require.NoError(t, createUntil(""))
		require.Subset(t, syncedPaths, paths)
	}
}
