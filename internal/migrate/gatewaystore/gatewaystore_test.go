package gatewaystore

import (
	"context"
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

var logger = slog.New(slog.DiscardHandler)

// unpackStore returns Kestrel's directory in the gateway of a released fixture, its network ID, and an empty archive.
func unpackStore(t *testing.T, name string) (directory string, networkID protocol.Hash, destination *archivestore.Store) {
	root := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), "tar", "-xzf", "../../../test/upgrade/testdata/"+name, "-C", root).Run())
	network, err := client.LoadNetwork(filepath.Join(root, "devnet/network.toml"))
	require.NoError(t, err)
	directory = filepath.Join(root, "devnet/gateway/0/data/kestrel")
	identity := protocol.LedgerIdentity{NetworkID: network.NetworkID, LedgerID: "kestrel", GenesisVersion: network.GenesisVersion}
	destination, err = archivestore.Open(vfs.Default, filepath.Join(directory, "archive"), identity)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, destination.Close()) })
	return directory, network.NetworkID, destination
}

func TestInterruptedExportOfEachReleaseEndsWithEveryBlock(t *testing.T) {
	for name, expectedRangeCount := range map[string]int{"version2.tar.gz": 1, "version3.tar.gz": 2} {
		directory, networkID, destination := unpackStore(t, name)
		_, err := Open(vfs.Default, directory, protocol.Hash{1}, logger)
		require.ErrorContains(t, err, "use another directory")

		old, err := Open(vfs.Default, directory, networkID, logger)
		require.NoError(t, err)
		var expected eventlog.Ranges
		require.NoError(t, old.disk.Scan(tableDirectory.EncodeKey(), tableDirectory.EncodeUpperBound(), func(key, _ []byte) (bool, error) {
			var height uint64
			err := disk.DecodeIntegers(key[1:], &height)
			expected = expected.Union(eventlog.HeightRange{First: height, Last: height})
			return true, err
		}))
		require.Len(t, expected, expectedRangeCount, name)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, old.Export(canceled, destination), context.Canceled)
		require.NoError(t, old.Close())

		old, err = Open(vfs.Default, directory, networkID, logger)
		require.NoError(t, err)
		require.NoError(t, old.Export(t.Context(), destination))
		require.Equal(t, expected, destination.GetSignedRanges())
		require.NoDirExists(t, filepath.Join(directory, databaseName))
	}
}

func TestDatabaseStaysIfItsExportDoesNotVerify(t *testing.T) {
	directory, networkID, destination := unpackStore(t, "version3.tar.gz")
	old, err := Open(vfs.Default, directory, networkID, logger)
	require.NoError(t, err)
	defer func() { require.NoError(t, old.Close()) }()
	// The archive keeps the first block that it gets for a height.
	secondBlock, err := old.disk.Get(tableDirectory.EncodeKey(2))
	require.NoError(t, err)
	header, events, err := old.readBlock(2, secondBlock)
	require.NoError(t, err)
	require.NoError(t, destination.AppendEncoded(1, header, events))

	require.ErrorContains(t, old.Export(t.Context(), destination), "height 1: the archive has another block")
	require.DirExists(t, filepath.Join(directory, databaseName))
}
