package cluster

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

const (
	// MinimumFee applies to every denom.
	MinimumFee = 3
	// ChannelDeposit follows from the documented default of channel_deposit_multiplier.
	ChannelDeposit = 1000 * MinimumFee
)

const (
	networkFileName       = "network.toml"
	directNetworkFileName = "network-without-gateways.toml"

	gatewayCount  = 2
	listenerCount = 4
	ledgerSpec    = `[[ledgers]]
id = %[1]q
block_interval = %[2]q
accounts_csv = "%[1]s.csv"
denoms = [{ name = %[3]q, minimum_fee = %[4]d }]
`
	validatorSpec = `[[ledgers.validators]]
public_key = "%x"
power = 1
api_url = "http://%s"
consensus_address = %q
peer_address = %q
metrics_address = %q
`
)

// CreateNetwork runs `proofrelay genesis` with validatorCount validators per ledger, and adds their keys, the
// network ID and the genesis time to ledgers.
func (c *Cluster) CreateNetwork(ctx context.Context, ledgers [2]*record.Genesis, validatorCount int) error {
	addresses, err := findFreeAddresses(len(ledgers)*validatorCount*listenerCount + gatewayCount)
	if err != nil {
		return err
	}
	spec := fmt.Appendf(nil, "version = 1\ngateways = ['http://%s']\n", strings.Join(addresses[:gatewayCount], "', 'http://"))
	for index, address := range addresses[:gatewayCount] {
		name := fmt.Sprintf("gateway-%d", index)
		process := c.addProcess(name, "gateway", "--listen", address, "--dir", c.getDataDirectory(name))
		for ledgerIndex, ledger := range ledgers {
			gateway := &Endpoint{Process: process, Index: validatorCount + index, APIAddress: address, ledgerPath: "/" + ledger.ID}
			c.Gateways[ledgerIndex] = append(c.Gateways[ledgerIndex], gateway)
		}
	}
	addresses = addresses[gatewayCount:]
	for ledgerIndex, ledger := range ledgers {
		c.ledgerIDs[ledgerIndex] = ledger.ID
		spec = fmt.Appendf(spec, ledgerSpec, ledger.ID, ledger.BlockInterval, ledger.NativeDenom, MinimumFee)
		for index := range validatorCount {
			name := fmt.Sprintf("%s-%d", ledger.ID, index)
			validator := &Endpoint{
				Process: c.addProcess(name, "validator", "--config", c.getNetworkPath(name+".toml")),
				Index:   index, Key: wire.DeriveKey(c.Directory + name), APIAddress: addresses[0], metricsAddress: addresses[3],
				peerAddresses: addresses[1:3], blockedPeers: make([]atomic.Bool, validatorCount),
			}
			spec = fmt.Appendf(spec, validatorSpec, validator.Key.Public, addresses[0], addresses[1], addresses[2], addresses[3])
			addresses = addresses[listenerCount:]
			ledger.Validators = append(ledger.Validators, validator.Key.Public)
			c.Validators[ledgerIndex] = append(c.Validators[ledgerIndex], validator)
		}
	}
	if err := errors.Join(c.writeAccounts(ledgers[0]), c.writeAccounts(ledgers[1]), os.WriteFile(filepath.Join(c.Directory, "spec.toml"), spec, 0o600)); err != nil {
		return err
	}
	if _, err := c.runBinary(ctx, c.getServerBinary(), "genesis", "spec.toml", "--output", c.getNetworkPath("")); err != nil {
		return err
	}
	return c.readNetworkFile(ledgers)
}

// readNetworkFile sets the network ID and the genesis time of ledgers, and writes a copy of the file without gateways.
func (c *Cluster) readNetworkFile(ledgers [2]*record.Genesis) error {
	contents, err := os.ReadFile(c.getNetworkPath(networkFileName))
	if err != nil {
		return err
	}
	idMatch := regexp.MustCompile(`network_id = .([0-9a-f]{64})`).FindSubmatch(contents)
	timeMatch := regexp.MustCompile(`genesis_time = (\S+)`).FindSubmatch(contents)
	if idMatch == nil || timeMatch == nil {
		return fmt.Errorf("%s lacks network_id or genesis_time", networkFileName)
	}
	for _, ledger := range ledgers {
		if _, err := hex.Decode(ledger.NetworkID[:], idMatch[1]); err != nil {
			return err
		}
		if err := ledger.GenesisTime.UnmarshalText(timeMatch[1]); err != nil {
			return err
		}
	}
	contents = regexp.MustCompile(`gateways = \[[^\]]*\]`).ReplaceAll(contents, nil)
	return os.WriteFile(c.getNetworkPath(directNetworkFileName), contents, 0o600)
}

func (c *Cluster) writeAccounts(ledger *record.Genesis) error {
	rows := []byte("address,denom,amount\n")
	for address, amount := range ledger.InitialBalances {
		rows = fmt.Appendf(rows, "%s,%s,%v\n", address.FormatBech32(ledger.ID), ledger.NativeDenom, amount)
	}
	return os.WriteFile(filepath.Join(c.Directory, ledger.ID+".csv"), rows, 0o600)
}

// WriteConfiguration installs the validator's key file and signing state, sets its retention, and routes its connections
// to peers through links that last until ctx ends.
func (e *Endpoint) WriteConfiguration(ctx context.Context, historyRetention time.Duration, peers []*Endpoint) error {
	path := e.cluster.getNetworkPath(e.name)
	configuration, err := os.ReadFile(path + ".toml")
	if err == nil {
		configuration, err = e.routeThroughLinks(ctx, configuration, peers)
	}
	if err != nil {
		return err
	}
	configuration = regexp.MustCompile(`history_retention = .*`).ReplaceAll(configuration, fmt.Appendf(nil, "history_retention = %q", historyRetention))
	keyFile := fmt.Appendf(nil, `{"version": 1, "public_key": "%x", "seed": "%x"}`, e.Key.Public, e.Key.Private.Seed())
	if err := errors.Join(os.WriteFile(path+".toml", configuration, 0o600), os.WriteFile(path+".key", keyFile, 0o600)); err != nil {
		return err
	}
	if e.cluster.PreviousBinary == "" {
		if err := e.allowHistoryLoss(); err != nil {
			return err
		}
	}
	// PreviousBinary may lack this command, but it reads the resulting file.
	_, err = e.cluster.runBinary(ctx, e.cluster.Binary, "validator", "init", "--config", path+".toml")
	return err
}

// allowHistoryLoss adds the key without which history_retention has no effect. PreviousBinary does not know it.
func (e *Endpoint) allowHistoryLoss() error {
	path := e.cluster.getNetworkPath(e.name + ".toml")
	configuration, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append([]byte("allow_history_loss = true\n"), configuration...), 0o600)
}

// ReplacePreviousBinary makes every later start use Binary, with the same retention.
func (c *Cluster) ReplacePreviousBinary() (err error) {
	c.PreviousBinary = ""
	for _, validator := range slices.Concat(c.Validators[:]...) {
		err = errors.Join(err, validator.allowHistoryLoss())
	}
	return err
}
