// Package scenario reads benchmark scenario files. Reading is strict: an unknown key, behavior,
// action or target is an error that names it, so a scenario that loads can be run in full.
package scenario

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	defaultDrain             Seconds = 180
	defaultFirstTimeFraction float64 = 0.1
)

// Ledgers holds the IDs and native denoms of the two ledgers. Every ledger index in the harness is
// an index of this array.
var Ledgers = devnet.NewOptions("").Ledgers

// GetLedgerIndex returns the index of ledgerID in Ledgers.
func GetLedgerIndex(ledgerID string) (int, error) {
	for index := range Ledgers {
		if Ledgers[index].ID == ledgerID {
			return index, nil
		}
	}
	return 0, fmt.Errorf("unknown ledger %q, expected %q or %q", ledgerID, Ledgers[0].ID, Ledgers[1].ID)
}

// Seconds is a duration, or an offset from the start of the load.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Scenario is the contents of a scenario file. scenarios/README.md describes each key.
type Scenario struct {
	Accounts   int              `json:"accounts"`
	Validators map[string]int   `json:"validators"`
	Relayers   map[string]int   `json:"relayers"`
	Load       []Phase          `json:"load"`
	Faults     []Fault          `json:"faults"`
	Require    map[string]Bound `json:"require"`
	Targets    map[string]Bound `json:"targets"`
	Drain      Seconds          `json:"drain_s"`
	Expect     string           `json:"expect"`

	// Gateways is the number of gateway processes. If there are any, clients and relayers know only them.
	Gateways int `json:"gateways"`
	// GatewayOperators, if set, is the number of operators to which the gateways are assigned round-robin.
	GatewayOperators int `json:"gateway_operators"`
	// OmitGatewayKeys makes each wallet connect to a quorum of operators itself.
	OmitGatewayKeys bool `json:"omit_gateway_keys"`
	// GatewayCores, if set, is the number of cores that each gateway has to itself.
	GatewayCores int `json:"gateway_cores"`
	// RelayersUseValidators makes the relayers bypass the gateways, as with --endpoints validators.
	RelayersUseValidators bool `json:"relayers_use_validators"`
	// TLS makes the gateways serve TLS.
	TLS   bool  `json:"tls"`
	Sites Sites `json:"sites"`
	// OnlineWallets is the number of wallets of ClientOnline, unless a phase sets its own.
	OnlineWallets int `json:"online_wallets"`
	// GatewayBehaviors makes that many of the gateways misbehave, from the highest index down.
	GatewayBehaviors map[string]int `json:"gateway_behaviors"`
	// Customers maps a behavior to its process count.
	Customers map[string]int `json:"customers"`
	// LedgerParameters are the genesis parameters of both ledgers.
	LedgerParameters protocol.LedgerLimits `json:"ledger_parameters"`
	// TraceClient sends the transfers of a trace.
	TraceClient Client `json:"trace_client"`
	// WalletsPerConnection above 1 multiplexes wallets, as a reverse proxy does.
	WalletsPerConnection int `json:"wallets_per_connection"`
	// Activations, if set, starts the network at protocol version 3. It holds the offset at which each
	// ledger's governance activates version 4.
	Activations map[string]Seconds `json:"activation_s"`

	// ValidatorSetChanges is the number of changes of each ledger's set before the load.
	ValidatorSetChanges int `json:"validator_set_changes"`
	// InitialPaymentIDs is the number of payment IDs of other senders that each ledger's genesis lists as used.
	InitialPaymentIDs uint64 `json:"initial_payment_ids"`
	// ValidatorSettings overrides keys of every validator.toml.
	ValidatorSettings map[string]any `json:"validator_settings"`
	// BlockIntervals overrides the block interval of a ledger, for functional tests.
	BlockIntervals map[string]Seconds `json:"block_interval_s"`
	// IdleChannels is the number of channels to open on a ledger before the load starts.
	IdleChannels map[string]int `json:"idle_channels"`
	// ClosedChannels is the number of further channels to open on a ledger, and to close by a proven
	// timeout, before the load starts.
	ClosedChannels map[string]int `json:"closed_channels"`
	// DropOnOverload counts a transfer that is refused for overload as rejected, without a retry.
	DropOnOverload bool `json:"drop_on_overload"`
	// Growth, if set, selects the windows of the report's growth ratios.
	Growth *GrowthWindows `json:"growth"`
	// FinalReplay resubmits the earliest batches after the drain, and requests their refunds.
	FinalReplay bool `json:"final_replay"`
	// FinalRejoin, if set, selects validators to wipe after the drain, to time their return.
	FinalRejoin *Target `json:"final_rejoin"`
}

// Client selects how transfers are sent. The zero value means ClientBatch.
type Client string

// Clients.
const (
	// ClientBatch is one client that batches its submissions and follows whole blocks.
	ClientBatch Client = "batch"
	// ClientWallet is a new instance of the SDK for each transfer.
	ClientWallet Client = "wallet"
	// ClientOnline is a fixed set of SDK instances that stay connected and take turns.
	ClientOnline Client = "online"
)

// IsWallet reports whether each transfer is signed, submitted and verified by a wallet.
func (c Client) IsWallet() bool { return c == ClientWallet || c == ClientOnline }

// Behaviors lists the valid keys of Scenario.Relayers, Customers and GatewayBehaviors.
type Behaviors struct {
	Relayers, Customers, Gateways []string
}

// Phase is one Poisson stream of transfers.
type Phase struct {
	Source   string  `json:"source"`
	Rate     float64 `json:"rate"`
	Start    Seconds `json:"start_s"`
	Duration Seconds `json:"duration_s"`
	// Timeout is [min, max], or empty for the product's default.
	Timeout         []Seconds `json:"timeout_s"`
	OrderedFraction float64   `json:"ordered_fraction"`
	Client          Client    `json:"client"`
	// OnlineWallets is the number of wallets that take turns. It is 0 unless Client is ClientOnline.
	OnlineWallets int `json:"online_wallets"`
	// OwnChannels, if set, is the number of senders, each of which has an ordered channel of its own.
	OwnChannels uint64 `json:"own_channels"`
	// TransfersPerChannel, if set, is the number of transfers after which a sender replaces its own
	// channel and closes the old one.
	TransfersPerChannel int `json:"transfers_per_channel"`
	// HasPaymentIDs gives each transfer a new payment ID. RepeatedFraction is the share of them that is signed and
	// submitted twice.
	HasPaymentIDs    bool    `json:"payment_ids"`
	RepeatedFraction float64 `json:"repeated_fraction"`
	// FeeMultiple, unless it is 0, is the fee as a multiple of the least that the transfer must pay.
	FeeMultiple float64 `json:"fee_multiple"`

	// Name, if set, gives the phase its own figures in the report. Phases may share a name.
	Name string `json:"name"`
	// Sender, if set, is the index of the account that sends every transfer.
	Sender *uint64 `json:"sender"`
	// FirstTimeFraction, if set, replaces the default share of first-time receivers.
	FirstTimeFraction *float64 `json:"first_time_fraction"`
}

// GetFirstTimeFraction returns the share of transfers whose receiver has no account yet.
func (p *Phase) GetFirstTimeFraction() float64 {
	if p.FirstTimeFraction == nil {
		return defaultFirstTimeFraction
	}
	return *p.FirstTimeFraction
}

// Action is the kind of a Fault.
type Action string

// Fault actions.
const (
	ActionKill      Action = "kill"
	ActionPause     Action = "pause"
	ActionWipe      Action = "wipe"
	ActionRollback  Action = "rollback"
	ActionPartition Action = "partition"
	// ActionCut blocks the links between Fault.Target and Fault.Peers.
	ActionCut Action = "cut"
	// ActionUpgrade restarts a process of the previous release on the current binary.
	ActionUpgrade Action = "upgrade"
	// ActionSlowDisk delays each synced write by Fault.SyncDelay.
	ActionSlowDisk Action = "slow_disk"
)

// AffectsLinks reports whether a applies to the network and not to a process.
func (a Action) AffectsLinks() bool { return a == ActionPartition || a == ActionCut }

// Fault applies Action to the processes of Target from At until At + Duration.
type Fault struct {
	At       Seconds `json:"at_s"`
	Duration Seconds `json:"duration_s"`
	Action   Action  `json:"action"`
	Target   Target  `json:"target"`
	Peers    Target  `json:"peers"`
	// Permanent leaves the targets of ActionKill stopped for the rest of the run.
	Permanent bool `json:"permanent"`
	// SyncDelay is the delay of ActionSlowDisk, in milliseconds.
	SyncDelay float64 `json:"sync_delay_ms"`
}

// Bound is [min, max]. A nil element is no bound.
type Bound []*float64

// GrowthWindows selects two ranges of WindowTransfers transfers: one that starts at FromTransfer,
// and one that ends with the last transfer.
type GrowthWindows struct {
	FromTransfer    uint64 `json:"from_transfer"`
	WindowTransfers uint64 `json:"window_transfers"`
}

// Load reads and validates the scenario file at path.
func Load(path string, behaviors Behaviors) (*Scenario, error) {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(text, behaviors)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse decodes and validates the text of a scenario file.
func Parse(text []byte, behaviors Behaviors) (*Scenario, error) {
	scenario := &Scenario{Drain: defaultDrain, LedgerParameters: protocol.NewDefaultLimits(), WalletsPerConnection: 1, Sites: Sites{Count: 1}}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	decoder.UseNumber()
	err := decoder.Decode(scenario)
	if syntaxErr, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxErr.Offset], []byte("\n")), err)
	} else if err != nil {
		return nil, fmt.Errorf("invalid scenario: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("unexpected text after the scenario object")
	}
	for index := range scenario.Load {
		if phase := &scenario.Load[index]; phase.Client == ClientOnline {
			phase.OnlineWallets = cmp.Or(phase.OnlineWallets, scenario.OnlineWallets)
		}
	}
	if err := scenario.validate(behaviors); err != nil {
		return nil, err
	}
	return scenario, nil
}

// GetFaultsEnd returns the offset at which the last fault or activation ends, or 0 without faults.
func (s *Scenario) GetFaultsEnd() (end time.Duration) {
	for _, fault := range s.Faults {
		end = max(end, (fault.At + fault.Duration).Duration())
	}
	for _, offset := range s.Activations {
		end = max(end, offset.Duration())
	}
	return end
}

// HasAction reports whether any fault has action.
func (s *Scenario) HasAction(action Action) bool {
	for _, fault := range s.Faults {
		if fault.Action == action {
			return true
		}
	}
	return false
}

// IsTargeted reports whether a fault applies action to process.
func (s *Scenario) IsTargeted(process *devnet.Process, action Action) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == action && fault.Target.Matches(process) })
}

// ExpandCounts returns one behavior per process, sorted, so that every host numbers the processes alike.
func ExpandCounts(counts map[string]int) (behaviors []string) {
	for _, behavior := range slices.Sorted(maps.Keys(counts)) {
		behaviors = append(behaviors, slices.Repeat([]string{behavior}, counts[behavior])...)
	}
	return behaviors
}
