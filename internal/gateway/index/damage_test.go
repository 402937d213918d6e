package index

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

func TestErrorOfAMissingDatabaseFileNamesTheRepair(t *testing.T) {
	for _, pattern := range []string{"*.sst", "MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			directory, route, logger := t.TempDir(), protocol.Route{SourceID: "kestrel"}, slog.New(slog.DiscardHandler)
			// The second open flushes the log of the first to a table.
			for range 2 {
				x, err := openIndex(vfs.Default, directory, route, logger)
				require.NoError(t, err)
				require.NoError(t, x.Close())
			}
			paths, err := filepath.Glob(filepath.Join(directory, "kestrel", "*", pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, os.Remove(path))
			}
			_, err = openIndex(vfs.Default, directory, route, logger)
			require.ErrorContains(t, err, "move "+filepath.Join(directory, "kestrel")+" aside")
		})
	}
}
