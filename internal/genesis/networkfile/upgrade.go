package networkfile

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/protocol"
)

// Upgrade passes the network file at path to addID, and replaces the file atomically if that added an ID.
func Upgrade(path string, addID func(network *client.Network) error) (networkID protocol.Hash, err error) {
	// LoadNetwork resolves a relative path, which the file must keep as it is written.
	var written client.Network
	if err := tomlfile.Load(path, &written); err != nil {
		return networkID, err
	}
	network, err := client.LoadNetwork(path)
	if err != nil {
		return networkID, err
	}
	if err := addID(network); err != nil || network.NetworkID == written.NetworkID {
		return network.NetworkID, err
	}
	network.CertificateAuthorityFile = written.CertificateAuthorityFile
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return networkID, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return networkID, err
	}
	if err := network.Save(path); err != nil {
		return networkID, err
	}
	// Services of other users may have to read the new file. Under another owner, the old mode could exclude them.
	if owner, ok := info.Sys().(*syscall.Stat_t); ok && os.Chown(path, int(owner.Uid), int(owner.Gid)) == nil {
		err = os.Chmod(path, info.Mode().Perm())
	}
	return network.NetworkID, err
}

// AddGenesisID gives network the ID of document, unless document is the genesis of another network. It
// does not compare the validators, because a network file may start from a later set.
func AddGenesisID(network *client.Network, document *genesis.Genesis) error {
	expected := Build(document, nil)
	if !network.GenesisTime.Equal(expected.GenesisTime) {
		return fmt.Errorf("the genesis is of another network: its genesis_time is %s, but the network file has %s",
			expected.GenesisTime, network.GenesisTime)
	}
	for _, ledger := range expected.Ledgers {
		actual, err := network.GetLedger(ledger.ID)
		if err != nil || actual.BlockInterval != ledger.BlockInterval || !slices.Equal(actual.ListDenomNames(), ledger.ListDenomNames()) {
			return fmt.Errorf("the genesis is of another network: the network file has no ledger %s with block_interval %s and denoms %q",
				ledger.ID, ledger.BlockInterval, ledger.ListDenomNames())
		}
	}
	return network.AddNetworkID(expected.NetworkID, expected.GenesisVersion)
}
