package networkfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
)

// Update passes the network file at path to edit, and replaces the file atomically if that changed it.
func Update(path string, edit func(network *netconfig.Network) error) (*netconfig.Network, error) {
	// LoadNetwork resolves a relative path, which the file must keep as it is written.
	var written netconfig.Network
	if err := tomlfile.Load(path, &written); err != nil {
		return nil, err
	}
	network, err := netconfig.LoadNetwork(path)
	if err != nil {
		return nil, err
	}
	if err := edit(network); err != nil {
		return nil, err
	}
	if network.CertificateAuthorityFile = written.CertificateAuthorityFile; reflect.DeepEqual(network, &written) {
		return network, nil
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if err := network.Save(path); err != nil {
		return nil, err
	}
	// Services of other users may have to read the new file. Under another owner, the old mode could exclude them.
	if owner, ok := info.Sys().(*syscall.Stat_t); ok && os.Chown(path, int(owner.Uid), int(owner.Gid)) == nil {
		err = os.Chmod(path, info.Mode().Perm())
	}
	return network, err
}

// AddGenesisID gives network the ID of document, unless document is the genesis of another network. It
// does not compare the validators, because a network file may start from a later set.
func AddGenesisID(network *netconfig.Network, document *genesis.Genesis) error {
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
