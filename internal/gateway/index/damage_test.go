package index

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/layout"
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

// damageBlock zeroes the event bodies of a block in a partial segment.
func damageBlock(t *testing.T, x *Index, height uint64) {
	require.NoError(t, x.Archive.Sync())
	path := x.filesystem.PathJoin("data", x.ledgerID, archiveName, layout.Blocks.FormatSegmentName(height, layout.PartialSuffix))
	file, err := x.filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	encoded, err := archive.ReadFileRange(file, 0, 1<<20)
	require.NoError(t, err)
	table, err := layout.DecodeTable(encoded, height)
	require.NoError(t, err)
	extent := table.GetExtent(height)
	_, err = file.WriteAt(make([]byte, extent.BodiesSize), extent.Offset+extent.HeadSize)
	require.NoError(t, err)
}

func TestRefundRowIsCompleteAfterTheRepairOfItsSavingBlock(t *testing.T) {
	h := buildHistory(t)
	const savingHeight = 2
	query := StatementQuery{Address: getAddress(0), Limit: 100}
	indexes, closeIndexes := openIndexes(t, vfs.NewMem())
	defer closeIndexes()
	x, heights := indexes[0], listHeights(h.Kestrel)
	addHeights(t, indexes[1], h.Osprey, listHeights(h.Osprey)...)
	addHeights(t, x, h.Kestrel, heights[:savingHeight]...)
	damageBlock(t, x, savingHeight)
	addHeights(t, x, h.Kestrel, heights[savingHeight:]...)

	damaged, err := x.Archive.RemoveDamaged()
	require.NoError(t, err)
	require.Equal(t, eventlog.Ranges{{First: savingHeight, Last: savingHeight}}, damaged)
	block := h.Kestrel.GetBlock(savingHeight)
	require.NoError(t, x.Archive.Append(&archive.Block{Header: block.Header, Events: block.Events}))
	for _, unindexed := range x.ListUnindexedHeights(eventlog.HeightRange{First: 1, Last: h.Kestrel.Height()}) {
		_, err = x.IndexArchivedBlocks(unindexed)
		require.NoError(t, err)
	}
	require.Equal(t, readAllRows(t, indexPair(t, h.Pair), query), readAllRows(t, x, query))
	require.Equal(t, eventlog.Ranges{{First: 1, Last: h.Kestrel.Height()}}, x.GetRanges())
}
