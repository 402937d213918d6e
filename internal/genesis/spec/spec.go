// Package spec turns an operator's description of a new network into its genesis, its network file
// and one configuration per validator. Neither input nor output holds a private key. With
// genesis_time set the output is reproducible, so each operator can check it independently.
package spec

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/launch"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of a specification file.
const FormatVersion = 1

// Network is the contents of a specification file.
type Network struct {
	Version int `toml:"version"`
	// GenesisTime defaults to the time of Load.
	GenesisTime time.Time `toml:"genesis_time"`
	// Gateways has one entry per operator, as in network.toml.
	Gateways []string `toml:"gateways,omitempty"`
	// GatewayKeys lists the operators' keys, as in network.toml.
	GatewayKeys []client.GatewayKey `toml:"gateway_keys,omitempty"`
	Ledgers     []Ledger            `toml:"ledgers"`
}

// Ledger describes one ledger.
type Ledger struct {
	ID            string            `toml:"id"`
	BlockInterval tomlfile.Duration `toml:"block_interval"`
	// AccountsCSV is relative to the specification file. Load resolves it.
	AccountsCSV string              `toml:"accounts_csv"`
	Denoms      []genesis.Denom     `toml:"denoms"`
	Validators  []Validator         `toml:"validators"`
	Parameters  Parameters          `toml:"parameters,omitempty"`
	FlowLimits  []genesis.FlowLimit `toml:"flow_limits,omitempty"`
}

// Parameters holds those fields of protocol.LedgerLimits that differ from their defaults.
type Parameters struct {
	MaxTransactionsPerSecond *uint64 `toml:"max_transactions_per_second"`
	ChannelDepositMultiplier *uint64 `toml:"channel_deposit_multiplier"`
}

// buildLimits returns nil if p sets nothing.
func (p Parameters) buildLimits() *protocol.LedgerLimits {
	if p == (Parameters{}) {
		return nil
	}
	defaults := protocol.NewDefaultLimits()
	return &protocol.LedgerLimits{
		MaxTransactionsPerSecond: *cmp.Or(p.MaxTransactionsPerSecond, &defaults.MaxTransactionsPerSecond),
		ChannelDepositMultiplier: *cmp.Or(p.ChannelDepositMultiplier, &defaults.ChannelDepositMultiplier),
	}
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
	n.normalizeNames()
	network, err := n.describeLaunch()
	if err != nil {
		return err
	}
	if err := network.BuildGenesis().Validate(); err != nil {
		return err
	}
	for ledgerIndex, ledger := range network.Ledgers {
		if n.Ledgers[ledgerIndex].AccountsCSV == "" {
			return fmt.Errorf("ledgers[%d]: accounts_csv is missing", ledgerIndex)
		}
		for index, validator := range ledger.Validators {
			if _, err := validator.BuildConfig(ledger.Genesis.ID, nil); err != nil {
				return fmt.Errorf("ledgers[%d].validators[%d]: %w", ledgerIndex, index, err)
			}
		}
	}
	return nil
}

// normalizeNames accepts ledger IDs and denoms in any letter case, as the commands do.
func (n *Network) normalizeNames() {
	for ledgerIndex, ledger := range n.Ledgers {
		n.Ledgers[ledgerIndex].ID = strings.ToLower(ledger.ID)
		for index, denom := range ledger.Denoms {
			ledger.Denoms[index].Name = strings.ToLower(denom.Name)
		}
		for index, limit := range ledger.FlowLimits {
			ledger.FlowLimits[index].Denom = strings.ToLower(limit.Denom)
		}
	}
}

// describeLaunch returns the network without its accounts.
func (n *Network) describeLaunch() (*launch.Network, error) {
	network := &launch.Network{GenesisTime: n.GenesisTime}
	// Every client gets these URLs. The check precedes the split of an entry, which could divide a password.
	if index := slices.IndexFunc(n.Gateways, func(entry string) bool { return strings.Contains(entry, "@") }); index >= 0 {
		return nil, fmt.Errorf("gateways[%d] has credentials, expected none; add them to a private copy of the network file", index)
	}
	network.Gateways = make([][]launch.Server, len(n.Gateways))
	for index, urls := range (&client.Network{Gateways: n.Gateways}).ListGatewayOperators() {
		for _, gatewayURL := range urls {
			gateway, err := parseServer(fmt.Sprintf("gateways[%d]", index), gatewayURL)
			if err != nil {
				return nil, err
			}
			network.Gateways[index] = append(network.Gateways[index], gateway)
		}
	}
	if err := n.assignOperatorKeys(network.Gateways); err != nil {
		return nil, err
	}
	for ledgerIndex, ledger := range n.Ledgers {
		entry := launch.Ledger{Genesis: genesis.Ledger{
			ID: ledger.ID, BlockInterval: ledger.BlockInterval, Denoms: ledger.Denoms, Limits: ledger.Parameters.buildLimits(),
			FlowLimits: ledger.FlowLimits,
		}}
		for index, validator := range ledger.Validators {
			// Distinct names let several validators run from one directory.
			described, err := validator.describeLaunch(fmt.Sprintf("%s-%d", ledger.ID, index), listArchives(network.Gateways, ledger.ID))
			if err != nil {
				return nil, fmt.Errorf("ledgers[%d].validators[%d]: %w", ledgerIndex, index, err)
			}
			entry.Validators = append(entry.Validators, described)
		}
		network.Ledgers = append(network.Ledgers, entry)
	}
	return network, nil
}

// assignOperatorKeys sets the key of each entry of operators that GatewayKeys names.
func (n *Network) assignOperatorKeys(operators [][]launch.Server) error {
	listed := &client.Network{Gateways: n.Gateways, GatewayKeys: n.GatewayKeys}
	for index, key := range n.GatewayKeys {
		if listed.FindGatewayOperator(key.URL) < 0 {
			return fmt.Errorf("gateway_keys[%d].url is %q, expected a URL of gateways", index, baseurl.Redact(key.URL))
		}
	}
	operatorIndexes, err := listed.MapOperatorKeys()
	for key, index := range operatorIndexes {
		operators[index][0].OperatorKey = key
	}
	return err
}

// listArchives returns the archive of the ledger at the first process of each gateway operator. An operator's other processes
// are no independent copies.
func listArchives(operators [][]launch.Server, ledgerID string) (urls []string) {
	for _, processes := range operators {
		if len(processes) > 0 {
			urls = append(urls, processes[0].Scheme+"://"+processes[0].APIAddress+"/"+ledgerID+archive.EndpointPath)
		}
	}
	return urls
}

func (v Validator) describeLaunch(name string, archives []string) (launch.Validator, error) {
	server, err := parseServer("api_url", v.APIURL)
	server.Name = name
	editConfig := func(settings *config.Validator) {
		settings.KeyFile = name + ".key"
		settings.DataDirectory = name + "-data"
		settings.Archives = archives
		if server.Scheme == "https" {
			settings.TLSCertificateFile = "tls-certificate.pem"
			settings.TLSKeyFile = "tls-key.pem"
		}
		if v.MetricsAddress != nil {
			settings.MetricsAddress = *v.MetricsAddress
		}
	}
	return launch.Validator{
		Validator:        v.Validator,
		Server:           server,
		ConsensusAddress: v.ConsensusAddress,
		PeerAddress:      v.PeerAddress,
		ConfigFile:       name + ".toml",
		EditConfig:       editConfig,
	}, err
}

func parseServer(key, text string) (launch.Server, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || len(parsed.Path) > 1 || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return launch.Server{}, fmt.Errorf("%s is %q, expected http://HOST:PORT or https://HOST:PORT", key, baseurl.Redact(text))
	}
	return launch.Server{Scheme: parsed.Scheme, APIAddress: parsed.Host}, nil
}
