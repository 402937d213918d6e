// Package deployment writes the devnet directory of a scenario: its funded accounts, validators, gateways
// and relayers, on one machine or on several.
package deployment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/proofrelay/proofrelay/internal/bench/accounts"
	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/setchange"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// firstSlotDelay is the time that local validators get to start before the slower ledger's first slot.
const firstSlotDelay = 4 * time.Second

// Options describes a directory to Create.
type Options struct {
	Scenario   *scenario.Scenario
	Accounts   *accounts.Set
	MinimumFee protocol.Amount
	Directory  string
	BasePort   int
	// Proxy, if set, applies the scenario's sites, partitions and cuts.
	Proxy *link.Proxy
	// Cluster is nil for a devnet on this machine.
	Cluster *Cluster
	// PreviousBinary is the proofrelay of release 0.3.0, on which a scenario with activation_s starts.
	PreviousBinary string
}

// Cluster places a devnet on several hosts. Equal options then give equal files on every host.
type Cluster struct {
	// ValidatorHosts, by ledger index, RelayerHosts and GatewayHosts are assigned round-robin.
	ValidatorHosts [2][]string
	RelayerHosts   []string
	GatewayHosts   []string
	GenesisTime    time.Time
	// KeySeed determines the key of every validator and fee receiver.
	KeySeed uint64
}

// CountPorts returns the number of consecutive ports that the devnet of definition uses.
func CountPorts(definition *scenario.Scenario) int {
	layout := buildLayout(definition)
	return layout.CountPorts()
}

func buildLayout(definition *scenario.Scenario) devnet.Options {
	layout := devnet.NewOptions("")
	layout.DemoAccounts = nil
	layout.Relayers = definition.Relayers
	layout.GatewayCount = definition.Gateways
	layout.RelayersUseGateways = definition.Gateways > 0 && !definition.RelayersUseValidators
	layout.HasRelayListeners = true
	layout.GatewayOperatorCount = definition.GatewayOperators
	layout.OmitGatewayKeys = definition.OmitGatewayKeys
	if len(definition.Activations) > 0 {
		layout.GenesisVersion = protocol.Version3
	}
	for index := range layout.Ledgers {
		ledger := &layout.Ledgers[index]
		ledger.ValidatorCount = definition.Validators[ledger.ID]
		ledger.SpareValidatorCount = setchange.CountSpareValidators(definition.ValidatorSetChanges)
		if definition.InitialPaymentIDs > 0 {
			ledger.PaymentKeys = generatePaymentKeys(definition.InitialPaymentIDs)
		}
		if definition.LedgerParameters != protocol.NewDefaultLimits() {
			ledger.Limits = &definition.LedgerParameters
		}
		if interval, ok := definition.BlockIntervals[ledger.ID]; ok {
			ledger.BlockInterval = interval.Duration().Round(time.Millisecond)
		}
	}
	return layout
}

// generatePaymentKeys yields count ascending keys, which are the same on every host. Like hashes, they are spread over
// the whole key space and do not compress.
func generatePaymentKeys(count uint64) iter.Seq[paymentlog.Key] {
	return func(yield func(paymentlog.Key) bool) {
		source := rand.NewChaCha8([32]byte{})
		stride := math.MaxUint64 / count
		var key paymentlog.Key
		for index := range count {
			_, _ = source.Read(key[:]) // ChaCha8.Read never returns an error.
			binary.BigEndian.PutUint64(key[:], index*stride+binary.BigEndian.Uint64(key[:])%stride)
			if !yield(key) {
				return
			}
		}
	}
}

// Create writes the devnet. It starts no process.
func Create(options Options) (*devnet.Devnet, error) {
	if needsBinary := options.Scenario.HasAction(scenario.ActionUpgrade); needsBinary != (options.PreviousBinary != "") {
		return nil, fmt.Errorf("--previous-binary and a fault with the action %q require each other", scenario.ActionUpgrade)
	}
	layout := buildLayout(options.Scenario)
	layout.Directory = options.Directory
	layout.BasePort = options.BasePort
	layout.MinimumFee = options.MinimumFee
	fundAccounts(&layout, options.Accounts, len(scenario.ExpandCounts(options.Scenario.Customers)))
	var settingsErr error
	layout.EditConfig = func(_ *devnet.Process, validator *config.Validator) {
		settingsErr = applySettings(options.Scenario.ValidatorSettings, validator)
	}
	if options.Proxy != nil {
		layout.RewriteLink = options.routeLink
	}
	keySeed := rand.Uint64()
	// Both ledgers share the genesis time, so moving it back shortens the start and changes no latency.
	layout.GenesisTime = time.Now().Add(firstSlotDelay - max(layout.Ledgers[0].BlockInterval, layout.Ledgers[1].BlockInterval, firstSlotDelay)).UTC().Truncate(time.Second)
	if cluster := options.Cluster; cluster != nil {
		for index, hosts := range cluster.ValidatorHosts {
			layout.Ledgers[index].Hosts = hosts
		}
		layout.RelayerHosts = cluster.RelayerHosts
		layout.GatewayHosts = cluster.GatewayHosts
		layout.GenesisTime = cluster.GenesisTime.UTC()
		keySeed = cluster.KeySeed
		layout.DeriveKey = func(name string) protocol.PrivateKey { return protocol.NewPrivateKey(deriveSeed(keySeed, name)) }
	}
	network, err := devnet.Create(layout)
	if err = errors.Join(settingsErr, err); err != nil {
		return nil, err
	}
	assignBehaviors(network, options.Scenario)
	if options.Scenario.TLS {
		err = enableTLS(network, deriveSeed(keySeed, authorityFileName))
	}
	return network, errors.Join(err, writeNetworkFiles(network, options.Scenario), assignPreviousBinary(network, options), network.Save())
}

func deriveSeed(keySeed uint64, name string) protocol.Hash {
	return protocol.HashBytes(fmt.Appendf(nil, "proofrelay-bench process %d %s", keySeed, name))
}

func (o Options) routeLink(route devnet.Link) (string, error) {
	isFromRelayer := strings.HasPrefix(route.From, string(devnet.RoleRelayer))
	if isFromRelayer && o.Scenario.Gateways > 0 && !strings.HasPrefix(route.To, string(devnet.RoleGateway)) {
		return route.Address, nil // writeNetworkFiles removes this link, so it needs no listener.
	}
	return o.Proxy.AddLink(o.Scenario.GetLinkConditions(route.From, route.To), route.Address)
}

func fundAccounts(layout *devnet.Options, funded *accounts.Set, customerCount int) {
	addresses := make([]protocol.Address, funded.Count(), funded.Count()+1+uint64(customerCount))
	for index := range addresses {
		addresses[index] = funded.GetAddress(uint64(index))
	}
	for address, isFunded := range accounts.ListReserved(customerCount) {
		if isFunded {
			addresses = append(addresses, address) // The genesis sorts them.
		}
	}
	for ledgerIndex := range layout.Ledgers {
		ledger := &layout.Ledgers[ledgerIndex]
		balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(accounts.InitialBalance)}, len(ledger.Denoms))
		ledger.Accounts = make([]genesis.Account, len(addresses))
		for index, address := range addresses {
			ledger.Accounts[index] = genesis.Account{Address: address, Balances: balances}
		}
	}
}

// CheckSettings returns an error unless settings are valid keys and values of validator.toml.
func CheckSettings(settings map[string]any) error {
	validator := config.NewValidator()
	validator.LedgerID = scenario.Ledgers[0].ID
	return applySettings(settings, validator)
}

func applySettings(settings map[string]any, validator *config.Validator) error {
	var text bytes.Buffer
	err := toml.NewEncoder(&text).SetMarshalJSONNumbers(true).Encode(settings)
	if err == nil {
		err = toml.NewDecoder(&text).DisallowUnknownFields().Decode(validator)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		err = fmt.Errorf("unknown key %q", strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err = errors.Join(err, validator.Validate()); err != nil {
		return fmt.Errorf("validator_settings: %w", err)
	}
	return nil
}
