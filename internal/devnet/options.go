package devnet

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"time"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/launch"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// Defaults of NewOptions.
const (
	DefaultValidatorCount = 7
	DefaultRelayerCount   = 2
	DefaultBasePort       = 7100
	DefaultMinimumFee     = 3
)

const (
	// HonestGroup is the key of Options.Relayers for unmodified relayers.
	HonestGroup = "honest"
	// DemoBalance is each demo account's initial balance of each native denom.
	DemoBalance = 1_000_000_000_000_000
	// ClientName is Link.From for the devnet's own network.toml.
	ClientName = launch.ClientName

	loopbackHost      = "127.0.0.1"
	portsPerValidator = 4
	portsPerGateway   = 2
	demoDecimals      = 6
	maxPort           = 65535
)

// demoSymbols maps each default denom to its display symbol.
var demoSymbols = map[string]string{"ukes": "KES", "uusd": "USD", "uwbtc": "WBTC", "uosp": "OSP"}

// pathElementPattern matches the names from Options that become file names.
var pathElementPattern = regexp.MustCompile(`^[a-z][a-z0-9_-]*$`)

// Options describes a devnet to Create.
type Options struct {
	// Directory must be empty or absent.
	Directory string
	// BasePort is the first of CountPorts consecutive TCP ports.
	BasePort int
	Ledgers  [2]LedgerOptions
	// Relayers maps a group name to its process count. Every group starts with the command of an
	// unmodified relayer.
	Relayers map[string]int
	// RelayerHosts are assigned to the relayers round-robin. Empty means this machine.
	RelayerHosts []string
	// GatewayCount gateways are listed in the clients' network.toml.
	GatewayCount int
	// GatewayOperatorCount operators get the gateways round-robin. Zero selects one operator per gateway.
	GatewayOperatorCount int
	// OmitGatewayKeys creates no operator keys, so that each wallet connects to a quorum of operators itself. It is for
	// comparisons, and for programs older than release 0.3.0, which refuse a network file with keys.
	OmitGatewayKeys bool
	// GatewayHosts are assigned to the gateways round-robin. Empty means this machine.
	GatewayHosts []string
	// RelayersUseGateways lists the gateways in each relayer's network.toml too.
	RelayersUseGateways bool
	// HasRelayListeners gives each gateway a second listener, which the relayers use.
	HasRelayListeners bool
	// HasExplorer adds an explorer process on this machine, unless a gateway serves that page.
	HasExplorer bool
	// MinimumFee applies to every denom.
	MinimumFee protocol.Amount
	// DemoAccounts names the accounts to generate and fund on both ledgers.
	DemoAccounts []string
	// GenesisTime is slot 0 of both ledgers. Zero means the time at which the genesis is written.
	GenesisTime time.Time
	// GenesisVersion is the protocol version of block 1. Zero selects that of a new network.
	GenesisVersion protocol.Version

	// DeriveKey, if set, returns the key of the process or demo account called name instead of a
	// random one. With a fixed GenesisTime, every host can then create an identical directory.
	DeriveKey func(name string) protocol.PrivateKey
	// RewriteLink, if set, returns the address that Link.From dials instead of Link.Address.
	RewriteLink func(link Link) (string, error)
	// EditConfig, if set, modifies a validator's configuration before it is written.
	EditConfig func(process *Process, validator *config.Validator)
}

// LedgerOptions describes one ledger of a devnet.
type LedgerOptions struct {
	ID             string
	BlockInterval  time.Duration
	Denoms         []string
	ValidatorCount int
	// SpareValidatorCount further validators run and follow the ledger, but are not in the genesis set.
	SpareValidatorCount int
	// Limits is nil for the defaults.
	Limits *protocol.LedgerLimits
	// FlowLimits need a genesis of version 4.
	FlowLimits []genesis.FlowLimit
	// Accounts are funded in addition to the demo accounts. Create may reorder the slice.
	Accounts []genesis.Account
	// PaymentKeys is launch.Ledger.PaymentKeys.
	PaymentKeys iter.Seq[paymentlog.Key]
	// Hosts are assigned to the validators round-robin, which then listen on every interface.
	// Empty means this machine's loopback interface.
	Hosts []string
}

// Link is one process's route to one listener of a validator or a gateway.
type Link = launch.Link

// NewOptions returns the default devnet: Kestrel with 2 s blocks, Osprey with 12 s blocks, and the
// demo accounts alice and bob.
func NewOptions(directory string) Options {
	return Options{
		Directory: directory,
		BasePort:  DefaultBasePort,
		Ledgers: [2]LedgerOptions{
			{ID: "kestrel", BlockInterval: 2 * time.Second, Denoms: []string{"ukes", "uusd", "uwbtc"}, ValidatorCount: DefaultValidatorCount},
			{ID: "osprey", BlockInterval: 12 * time.Second, Denoms: []string{"uosp"}, ValidatorCount: DefaultValidatorCount},
		},
		Relayers:     map[string]int{HonestGroup: DefaultRelayerCount},
		MinimumFee:   protocol.NewAmount(DefaultMinimumFee),
		DemoAccounts: []string{"alice", "bob"},
	}
}

// SetValidatorCount sets the number of validators of both ledgers.
func (o *Options) SetValidatorCount(count int) {
	o.Ledgers[0].ValidatorCount = count
	o.Ledgers[1].ValidatorCount = count
}

// CountPorts returns how many ports the devnet uses: one per listener of each process.
func (o *Options) CountPorts() int {
	count := portsPerGateway * o.GatewayCount
	for _, ledger := range o.Ledgers {
		count += portsPerValidator * (ledger.ValidatorCount + ledger.SpareValidatorCount)
	}
	if o.HasRelayListeners {
		count += o.GatewayCount
	}
	for _, relayerCount := range o.Relayers {
		count += relayerCount
	}
	if o.hasExplorerProcess() {
		count++
	}
	return count
}

func (o *Options) validate() error {
	for _, ledger := range o.Ledgers {
		if err := protocol.ValidateLedgerID(ledger.ID); err != nil {
			return err
		}
		if ledger.ValidatorCount < 1 || ledger.ValidatorCount > protocol.MaxValidators {
			return fmt.Errorf("validator count of ledger %s is %d, expected 1 to %d",
				ledger.ID, ledger.ValidatorCount, protocol.MaxValidators)
		}
	}
	if err := o.validateFlowLimits(); err != nil {
		return err
	}
	for group, count := range o.Relayers {
		if !pathElementPattern.MatchString(group) {
			return fmt.Errorf("relayer group %q does not match %s", group, pathElementPattern)
		}
		if count < 0 || count > maxPort {
			return fmt.Errorf("count of %s relayers is %d, expected 0 to %d", group, count, maxPort)
		}
	}
	if o.GatewayCount < 0 || o.GatewayCount > maxPort {
		return fmt.Errorf("gateway count is %d, expected 0 to %d", o.GatewayCount, maxPort)
	}
	for _, name := range o.DemoAccounts {
		if !pathElementPattern.MatchString(name) {
			return fmt.Errorf("demo account name %q does not match %s", name, pathElementPattern)
		}
	}
	if maxBasePort := maxPort - o.CountPorts() + 1; o.BasePort < 1 || o.BasePort > maxBasePort {
		return fmt.Errorf("base port is %d, expected 1 to %d for %d ports", o.BasePort, maxBasePort, o.CountPorts())
	}
	return nil
}

// validateFlowLimits precedes the first file, so that a mistyped denom leaves no directory behind.
func (o *Options) validateFlowLimits() error {
	var ledgers [2]genesis.Ledger
	for index, ledger := range o.Ledgers {
		ledgers[index] = genesis.Ledger{ID: ledger.ID, FlowLimits: ledger.FlowLimits}
		for _, name := range ledger.Denoms {
			ledgers[index].Denoms = append(ledgers[index].Denoms, genesis.Denom{Name: name})
		}
	}
	for index := range ledgers {
		view := genesis.View{Version: cmp.Or(o.GenesisVersion, genesis.FormatVersion), Host: &ledgers[index], Counterparty: &ledgers[1-index]}
		if err := view.ValidateFlowLimits(); err != nil {
			return fmt.Errorf("ledger %s: %w", view.Host.ID, err)
		}
	}
	return nil
}

func (o *Options) countGatewayOperators() int { return cmp.Or(o.GatewayOperatorCount, o.GatewayCount) }

func (o *Options) hasExplorerProcess() bool { return o.HasExplorer && o.GatewayCount == 0 }
