package netconfig

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// NetworkFormatVersion is the version of network.toml. A file of version 1, which has no network ID, still loads.
const NetworkFormatVersion = 2

// Duration is a time.Duration with a text form such as "2s".
type Duration = tomlfile.Duration

// Network is the contents of network.toml: what a client trusts about a ledger pair, and the
// untrusted endpoints at which it reaches them.
type Network struct {
	Version int `toml:"version"`
	// NetworkID is the hash of the genesis. A file of release 0.1.0 has none.
	NetworkID protocol.Hash `toml:"network_id,omitzero"`
	// GenesisVersion is the protocol version at which the network started.
	GenesisVersion protocol.Version `toml:"genesis_version,omitzero"`
	GenesisTime    time.Time        `toml:"genesis_time"`
	// Gateways has one entry per gateway operator: the base URLs of its processes, separated by spaces or commas.
	// Each process serves both ledgers. Quorums count entries.
	Gateways []string `toml:"gateways,multiline,omitempty"`
	// CertificateAuthorityFile holds PEM certificates that replace the system's roots for https
	// endpoints. LoadNetwork resolves it against the directory of network.toml.
	CertificateAuthorityFile string `toml:"certificate_authority_file,omitempty"`
	// GatewayKeys are optional. With them, a wallet needs a connection to only one gateway.
	GatewayKeys []GatewayKey `toml:"gateway_keys,omitempty"`
	// Ledgers has exactly two entries.
	Ledgers []LedgerConfig `toml:"ledgers"`
}

// LedgerConfig describes one ledger of a Network.
type LedgerConfig struct {
	ID            string   `toml:"id"`
	BlockInterval Duration `toml:"block_interval"`
	// Endpoints are the base URLs of validators' APIs. They are optional if the network has gateways.
	Endpoints []string `toml:"endpoints,multiline,omitempty"`
	// Archives are the URLs of mirrors of the ledger's archive. They are optional and not trusted.
	Archives []string `toml:"archives,multiline,omitempty"`
	// Denoms lists the denoms of the genesis in the order of their indexes: native denoms, then vouchers.
	// Ledger.GetParameters proves the current ones.
	Denoms []Denom `toml:"denoms"`
	// Validators is the set that the client trusts at first. It follows later changes by itself.
	Validators protocol.ValidatorSet `toml:"validators"`
	// Checkpoint, if set, is a later set that the client trusts too. Network.ImportCheckpoint sets it.
	Checkpoint *LedgerCheckpoint `toml:"checkpoint,omitempty"`
}

// Denom is a token and its minimum fee.
type Denom struct {
	Name       string          `toml:"name"`
	MinimumFee protocol.Amount `toml:"minimum_fee" required:"true"`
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
	if err := ValidateStructure(n); err != nil {
		return err
	}
	for index, key := range n.GatewayKeys {
		if err := key.PublicKey.Validate(); err != nil {
			return fmt.Errorf("gateway_keys[%d]: %w", index, err)
		}
	}
	for index := range n.Ledgers {
		if err := n.Ledgers[index].Validators.ValidateKeys(n.GenesisVersion); err != nil {
			return fmt.Errorf("ledgers[%d]: %w", index, err)
		}
	}
	return nil
}

func (n *Network) validateIdentity() error {
	switch {
	case n.Version == 1 && (!n.NetworkID.IsZero() || n.GenesisVersion != 0):
		return fmt.Errorf("version is 1, but network_id and genesis_version need version %d", NetworkFormatVersion)
	case n.Version == 1:
		return nil
	case n.Version != NetworkFormatVersion:
		return fmt.Errorf("version is %d, but this release reads versions 1 and %d", n.Version, NetworkFormatVersion)
	case n.NetworkID.IsZero():
		return errors.New("network_id is missing")
	case n.GenesisVersion < protocol.Version1 || n.GenesisVersion > protocol.LatestVersion:
		return fmt.Errorf("genesis_version is %d, expected 1 to %d", n.GenesisVersion, protocol.LatestVersion)
	default:
		return nil
	}
}

// ValidateStructure is Validate without the costly check of the validators' keys, which a tracker makes
// before it first uses them.
func ValidateStructure(n *Network) error {
	if err := cmp.Or(n.validateIdentity(), validateURLs("gateways", n.ListGatewayURLs())); err != nil {
		return err
	}
	if index := slices.IndexFunc(n.ListGatewayOperators(), func(urls []string) bool { return len(urls) == 0 }); index >= 0 {
		return fmt.Errorf("gateways[%d] has no URL", index)
	}
	if _, err := n.MapOperatorKeys(); err != nil {
		return err
	}
	if n.GenesisTime.IsZero() {
		return errors.New("genesis_time is missing")
	}
	if len(n.Ledgers) != 2 || n.Ledgers[0].ID == n.Ledgers[1].ID {
		return fmt.Errorf("ledgers has %d entries, expected 2 with different IDs", len(n.Ledgers))
	}
	for index := range n.Ledgers {
		if err := n.Ledgers[index].validate(len(n.Gateways) > 0); err != nil {
			return fmt.Errorf("ledgers[%d]: %w", index, err)
		}
	}
	return nil
}

func (c *LedgerConfig) validate(hasGateways bool) error {
	if err := protocol.ValidateLedgerID(c.ID); err != nil {
		return err
	}
	if c.BlockInterval.Duration <= 0 {
		return fmt.Errorf("block_interval is %s, expected a positive duration", c.BlockInterval)
	}
	if len(c.Endpoints) == 0 && !hasGateways {
		return errors.New("endpoints must not be empty unless the network has gateways")
	}
	if len(c.Denoms) == 0 {
		return errors.New("denoms must not be empty")
	}
	denomNames := c.ListDenomNames()
	for index, name := range denomNames {
		if name == "" || slices.Contains(denomNames[:index], name) {
			return fmt.Errorf("denoms[%d].name %q is missing or repeated", index, name)
		}
	}
	byPublicKey := func(left, right protocol.Validator) int { return bytes.Compare(left.PublicKey[:], right.PublicKey[:]) }
	sorted := slices.Clone(c.Validators)
	slices.SortFunc(sorted, byPublicKey)
	return cmp.Or(validateURLs("endpoints", c.Endpoints), validateURLs("archives", c.Archives), sorted.Validate(), validateCheckpoint(c.Checkpoint))
}

func validateURLs(key string, urls []string) error {
	isListed := make(map[string]bool)
	for index, text := range urls {
		base, err := baseurl.Parse(text)
		switch {
		case err != nil && strings.Contains(strings.Join(urls, ""), "@"):
			// A comma or a space in a password splits the URL, so any element can be a part of the password.
			return fmt.Errorf("URL %d of %s is invalid, %w", index+1, key, err)
		case err != nil:
			return fmt.Errorf("%s has %q, %w", key, text, err)
		case isListed[base.Identity]:
			// A repeated endpoint would count twice toward a quorum.
			return fmt.Errorf("%s has %q more than once", key, base.Text)
		}
		isListed[base.Identity] = true
	}
	return nil
}

// ListGatewayOperators returns the process URLs of each entry of n.Gateways.
func (n *Network) ListGatewayOperators() [][]string {
	operators := make([][]string, len(n.Gateways))
	for index, entry := range n.Gateways {
		operators[index] = strings.Fields(strings.ReplaceAll(entry, ",", " "))
	}
	return operators
}

// ListGatewayURLs returns the URL of every gateway process.
func (n *Network) ListGatewayURLs() []string { return slices.Concat(n.ListGatewayOperators()...) }

// GetLedger returns the entry of ledgerID.
func (n *Network) GetLedger(ledgerID string) (*LedgerConfig, error) {
	for index := range n.Ledgers {
		if n.Ledgers[index].ID == ledgerID {
			return &n.Ledgers[index], nil
		}
	}
	return nil, RejectLedgerID(ledgerID, n.Ledgers[0].ID, n.Ledgers[1].ID)
}

// RejectLedgerID returns the rejection of a ledgerID that is neither firstID nor secondID.
func RejectLedgerID(ledgerID, firstID, secondID string) error {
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

// GetMinimumFee returns the minimum fee that denom had at genesis, or an error if there was no such denom.
// Ledger.GetMinimumFee proves the current one.
func (c *LedgerConfig) GetMinimumFee(denom string) (protocol.Amount, error) {
	return FindMinimumFee(c.ID, BuildParameters(c), denom)
}

// BuildParameters returns the parameters of a ledger at protocol version 1, which never change.
func BuildParameters(c *LedgerConfig) *protocol.LedgerParameters {
	parameters := &protocol.LedgerParameters{Limits: protocol.NewDefaultLimits()}
	for _, denom := range c.Denoms {
		parameters.Denoms = append(parameters.Denoms, protocol.DenomParameters{Name: denom.Name, MinimumFee: denom.MinimumFee})
	}
	return parameters
}

// AddNetworkID converts n to the current format, with the ID and the version of the network's genesis.
func (n *Network) AddNetworkID(networkID protocol.Hash, genesisVersion protocol.Version) error {
	if !n.NetworkID.IsZero() && n.NetworkID != networkID {
		return protocol.Rejectf(protocol.CodeWrongNetwork, "network_id", networkID, "the network file already has %s",
			n.NetworkID)
	}
	upgraded := *n
	upgraded.Version = NetworkFormatVersion
	upgraded.NetworkID = networkID
	upgraded.GenesisVersion = genesisVersion
	if err := upgraded.Validate(); err != nil {
		return err
	}
	*n = upgraded
	return nil
}

// FindMinimumFee returns the minimum fee of denom in parameters, or a rejection that lists the denoms of ledgerID.
func FindMinimumFee(ledgerID string, parameters *protocol.LedgerParameters, denom string) (protocol.Amount, error) {
	if listed := parameters.FindDenom(denom); listed != nil {
		return listed.MinimumFee, nil
	}
	names := make([]string, len(parameters.Denoms))
	for index := range names {
		names[index] = parameters.Denoms[index].Name
	}
	return protocol.Amount{}, protocol.Rejectf(protocol.CodeUnknownDenom, "denom", denom, "ledger %s has only %q",
		ledgerID, names)
}
