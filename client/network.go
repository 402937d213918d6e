package client

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// NetworkFormatVersion is the version of network.toml.
const NetworkFormatVersion = 1

// Duration is a time.Duration with a text form such as "2s".
type Duration = tomlfile.Duration

// Network is the contents of network.toml: what a client trusts about a ledger pair, and the
// untrusted endpoints at which it reaches them.
type Network struct {
	Version int `toml:"version"`
	// NetworkID is the hash of the genesis. A file of release 0.1.0 has none.
	NetworkID protocol.Hash `toml:"network_id"`
	// GenesisVersion is the protocol version at which the network started.
	GenesisVersion protocol.Version `toml:"genesis_version"`
	GenesisTime    time.Time        `toml:"genesis_time"`
	// Gateways are the base URLs of gateways. Each serves both ledgers.
	Gateways []string `toml:"gateways,multiline,omitempty"`
	// CertificateAuthorityFile holds PEM certificates that replace the system's roots for https
	// endpoints. LoadNetwork resolves it against the directory of network.toml.
	CertificateAuthorityFile string `toml:"certificate_authority_file,omitempty"`
	// Ledgers has exactly two entries.
	Ledgers []LedgerConfig `toml:"ledgers"`
}

// LedgerConfig describes one ledger of a Network.
type LedgerConfig struct {
	ID            string   `toml:"id"`
	BlockInterval Duration `toml:"block_interval"`
	// Endpoints are the base URLs of validators' APIs.
	Endpoints []string `toml:"endpoints,multiline"`
	// Denoms lists every denom of the ledger in the order of its denom indexes: its native denoms,
	// then vouchers, each in genesis order.
	Denoms []Denom `toml:"denoms"`
	// Validators is the set that the client trusts at first. It follows later changes by itself.
	Validators protocol.ValidatorSet `toml:"validators"`
}

// Denom is a token and its minimum fee.
type Denom struct {
	Name       string          `toml:"name"`
	MinimumFee protocol.Amount `toml:"minimum_fee"`
}

// LoadNetwork reads and validates network.toml.
func LoadNetwork(path string) (*Network, error) {
	network := new(Network)
	if err := tomlfile.Load(path, network); err != nil {
		return nil, err
	}
	network.CertificateAuthorityFile = tomlfile.ResolvePath(path, network.CertificateAuthorityFile)
	return network, nil
}

// Save validates n and writes it to path.
func (n *Network) Save(path string) error { return tomlfile.Save(path, n) }

// Validate returns an error that names the first invalid key.
func (n *Network) Validate() error {
	if err := tomlfile.CheckVersion(n.Version, NetworkFormatVersion); err != nil {
		return err
	}
	if n.GenesisTime.IsZero() {
		return errors.New("genesis_time is missing")
	}
	if len(n.Ledgers) != 2 || n.Ledgers[0].ID == n.Ledgers[1].ID {
		return fmt.Errorf("ledgers has %d entries, expected 2 with different IDs", len(n.Ledgers))
	}
	for index := range n.Ledgers {
		if err := n.Ledgers[index].validate(); err != nil {
			return fmt.Errorf("ledgers[%d]: %w", index, err)
		}
	}
	return nil
}

func (c *LedgerConfig) validate() error {
	if err := protocol.ValidateLedgerID(c.ID); err != nil {
		return err
	}
	if c.BlockInterval.Duration <= 0 {
		return fmt.Errorf("block_interval is %s, expected a positive duration", c.BlockInterval)
	}
	if len(c.Endpoints) == 0 || len(c.Denoms) == 0 {
		return errors.New("endpoints and denoms must not be empty")
	}
	denomNames := c.ListDenomNames()
	for index, name := range denomNames {
		if name == "" || slices.Contains(denomNames[:index], name) {
			return fmt.Errorf("denoms[%d].name %q is missing or repeated", index, name)
		}
	}
	isListed := make(map[string]bool)
	for _, endpoint := range c.Endpoints {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("endpoints has %q, expected http://HOST:PORT or https://HOST:PORT", endpoint)
		}
		// A repeated endpoint would count twice toward a quorum.
		normalized := strings.ToLower(parsed.Host) + strings.TrimRight(parsed.Path, "/")
		if isListed[normalized] {
			return fmt.Errorf("endpoints has %q more than once", endpoint)
		}
		isListed[normalized] = true
	}
	_, err := protocol.NewValidatorSet(c.Validators)
	return err
}

// GetLedger returns the entry of ledgerID.
func (n *Network) GetLedger(ledgerID string) (*LedgerConfig, error) {
	for index := range n.Ledgers {
		if n.Ledgers[index].ID == ledgerID {
			return &n.Ledgers[index], nil
		}
	}
	return nil, rejectLedgerID(ledgerID, n.Ledgers[0].ID, n.Ledgers[1].ID)
}

func rejectLedgerID(ledgerID, firstID, secondID string) error {
	return protocol.Rejectf(protocol.CodeWrongLedger, "ledger", ledgerID, "expected %q or %q", firstID, secondID)
}

// ListDenomNames returns the names of c.Denoms.
func (c *LedgerConfig) ListDenomNames() []string {
	names := make([]string, len(c.Denoms))
	for index, denom := range c.Denoms {
		names[index] = denom.Name
	}
	return names
}

// GetMinimumFee returns the minimum fee of denom, or an error if the ledger has no such denom.
func (c *LedgerConfig) GetMinimumFee(denom string) (protocol.Amount, error) {
	for _, candidate := range c.Denoms {
		if candidate.Name == denom {
			return candidate.MinimumFee, nil
		}
	}
	return protocol.Amount{}, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denom, "ledger %s has only %q", c.ID, c.ListDenomNames())
}
