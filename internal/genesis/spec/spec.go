// Package spec turns an operator's description of a new network into its genesis, its network file
// and one configuration per validator. Neither input nor output holds a private key. With
// genesis_time set the output is reproducible, so each operator can check it independently.
package spec

import (
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of a specification file.
const FormatVersion = 1

// Network is the contents of a specification file.
type Network struct {
	Version int `toml:"version"`
	// GenesisTime defaults to the time of Load.
	GenesisTime time.Time `toml:"genesis_time"`
	Ledgers     []Ledger  `toml:"ledgers"`
}

// Ledger describes one ledger.
type Ledger struct {
	ID            string            `toml:"id"`
	BlockInterval tomlfile.Duration `toml:"block_interval"`
	// AccountsCSV is relative to the specification file. Load resolves it.
	AccountsCSV string          `toml:"accounts_csv"`
	Denoms      []genesis.Denom `toml:"denoms"`
	Validators  []Validator     `toml:"validators"`
}

// Validator is what one operator publishes.
type Validator struct {
	protocol.Validator
	APIURL           string `toml:"api_url"`
	ConsensusAddress string `toml:"consensus_address"`
	PeerAddress      string `toml:"peer_address"`
	// MetricsAddress, if set, replaces the default loopback address. Empty disables the listener.
	MetricsAddress *string `toml:"metrics_address"`
}

// Load reads and validates a specification file.
func Load(path string) (*Network, error) {
	network := &Network{GenesisTime: time.Now().UTC().Truncate(time.Second)}
	if err := tomlfile.Load(path, network); err != nil {
		return nil, err
	}
	// A local time would give operators in different time zones different genesis files.
	if network.GenesisTime.Location() == time.Local {
		return nil, fmt.Errorf("%s: genesis_time %s has no UTC offset, such as Z", path, network.GenesisTime.Format(time.DateTime))
	}
	for index := range network.Ledgers {
		network.Ledgers[index].AccountsCSV = tomlfile.ResolvePath(path, network.Ledgers[index].AccountsCSV)
	}
	return network, nil
}

// Validate implements tomlfile.Document, by validating each file that n would produce.
func (n *Network) Validate() error {
	if err := tomlfile.CheckVersion(n.Version, FormatVersion); err != nil {
		return err
	}
	if err := n.buildGenesis().Validate(); err != nil {
		return err
	}
	for ledgerIndex, ledger := range n.Ledgers {
		if ledger.AccountsCSV == "" {
			return fmt.Errorf("ledgers[%d]: accounts_csv is missing", ledgerIndex)
		}
		for index, validator := range ledger.Validators {
			if _, err := validator.buildConfig(ledger.ID); err != nil {
				return fmt.Errorf("ledgers[%d].validators[%d]: %w", ledgerIndex, index, err)
			}
		}
	}
	return nil
}

// buildGenesis returns the genesis without the digests of its accounts files.
func (n *Network) buildGenesis() *genesis.Genesis {
	document := &genesis.Genesis{Version: genesis.FormatVersion, Time: n.GenesisTime.UTC()}
	for _, ledger := range n.Ledgers {
		entry := genesis.Ledger{ID: ledger.ID, BlockInterval: ledger.BlockInterval, AccountsFile: ledger.ID + ".accounts", Denoms: ledger.Denoms}
		for _, validator := range ledger.Validators {
			entry.Validators = append(entry.Validators, validator.Validator)
		}
		document.Ledgers = append(document.Ledgers, entry)
	}
	return document
}
