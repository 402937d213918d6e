package networkfile_test

import (
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestUpgradeAddsOnlyTheIDOfTheMatchingGenesis(t *testing.T) {
	options := devnet.NewOptions(t.TempDir())
	options.SetValidatorCount(1)
	options.GenesisVersion = protocol.Version1
	created, err := devnet.Create(options)
	require.NoError(t, err)
	document, err := genesis.Load(created.GenesisPath())
	require.NoError(t, err)
	expected, err := client.LoadNetwork(created.NetworkPath())
	require.NoError(t, err)
	expected.CertificateAuthorityFile = "authority.pem"
	old := *expected
	old.Version = 1
	old.NetworkID = protocol.Hash{}
	old.GenesisVersion = 0
	require.NoError(t, old.Save(created.NetworkPath()))
	// No usual umask gives a new file this mode.
	const mode fs.FileMode = 0o604
	require.NoError(t, os.Chmod(created.NetworkPath(), mode))
	groupID := os.Getegid()
	if os.Geteuid() == 0 {
		groupID = 54321
		require.NoError(t, os.Chown(created.NetworkPath(), -1, groupID))
	}
	upgradeWith := func(document genesis.Genesis) error {
		_, err := networkfile.Update(created.NetworkPath(), func(network *client.Network) error {
			return networkfile.AddGenesisID(network, &document)
		})
		return err
	}

	other := *document
	other.Time = other.Time.Add(time.Second)
	require.ErrorContains(t, upgradeWith(other), "another network")
	for range 2 {
		require.NoError(t, upgradeWith(*document))
		var actual client.Network
		require.NoError(t, tomlfile.Load(created.NetworkPath(), &actual))
		require.Equal(t, *expected, actual)
		info, err := os.Stat(created.NetworkPath())
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode())
		require.EqualValues(t, groupID, info.Sys().(*syscall.Stat_t).Gid)
	}
}
