package index

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestDamagedDatabaseIsRebuiltFromTheArchive(t *testing.T) {
	h := buildHistory(t)
	query := StatementQuery{Address: getAddress(0), Limit: 100}
	expectedRows := readAllRows(t, indexPair(t, h.Pair), query)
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
			directory := t.TempDir()
			openPair := func() [2]*Index {
				route := protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}
				indexes, err := OpenPair(Options{Filesystem: vfs.Default, Directory: directory, Route: route, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				return indexes
			}
			// The second open flushes the log of the first to a table.
			for range 2 {
				indexes := openPair()
				if len(indexes[0].GetRanges()) == 0 {
					addHeights(t, indexes[0], h.Kestrel, listHeights(h.Kestrel)...)
					addHeights(t, indexes[1], h.Osprey, listHeights(h.Osprey)...)
				}
				require.NoError(t, errors.Join(indexes[0].Close(), indexes[1].Close()))
			}
			paths, err := filepath.Glob(filepath.Join(directory, "kestrel", databaseName, "*", test.pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, test.damageFile(path))
			}
			indexes := openPair()
			// Damage that only a read finds takes one more start.
			if _, err := indexes[0].ReadStatement(query); err != nil {
				require.Error(t, errors.Join(indexes[0].Close(), indexes[1].Close()))
				indexes = openPair()
			}
			unindexed := indexes[0].ListUnindexedHeights(eventlog.HeightRange{First: 1, Last: h.Kestrel.Height()})
			require.Equal(t, eventlog.Ranges{{First: 1, Last: h.Kestrel.Height()}}, unindexed)
			_, err = indexes[0].IndexArchivedBlocks(unindexed[0])
			require.NoError(t, err)
			require.Equal(t, expectedRows, readAllRows(t, indexes[0], query))
			require.NoError(t, errors.Join(indexes[0].Close(), indexes[1].Close()))
		})
	}
}
