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

func TestErrorOfADamagedDatabaseFileNamesTheRepair(t *testing.T) {
	for name, test := range map[string]struct {
		pattern    string
		damageFile func(path string) error
	}{
		"missing table":    {"*.sst", os.Remove},
		"missing manifest": {"MANIFEST-*", os.Remove},
		"truncated table":  {"*.sst", func(path string) error { return os.Truncate(path, 100) }},
		"corrupt table": {"*.sst", func(path string) error {
			contents, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			contents[0] ^= 1
			return os.WriteFile(path, contents, 0o600)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, route, logger := t.TempDir(), protocol.Route{SourceID: "kestrel"}, slog.New(slog.DiscardHandler)
			// The second open flushes the log of the first to a table.
			for range 2 {
				x, err := openIndex(vfs.Default, directory, route, logger)
				require.NoError(t, err)
				require.NoError(t, x.Close())
			}
			paths, err := filepath.Glob(filepath.Join(directory, "kestrel", "*", test.pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, test.damageFile(path))
			}
			_, err = openIndex(vfs.Default, directory, route, logger)
			require.ErrorContains(t, err, "move "+filepath.Join(directory, "kestrel")+" aside")
		})
	}
}
