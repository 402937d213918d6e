// Package genesis defines the initial state of a ledger pair: genesis.toml, which both ledgers
// share, and one binary accounts file per ledger. Neither holds a private key.
package genesis

import (
	"errors"
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of a new genesis.toml. A file's version is also the protocol version at
// which its network starts.
const FormatVersion = 4

// Bounds of a block interval.
const (
	MinBlockInterval = 100 * time.Millisecond
	MaxBlockInterval = time.Minute
)

// Genesis is the contents of genesis.toml.
type Genesis struct {
	Version int `toml:"version"`
	// Time is slot 0 of both ledgers.
	Time time.Time `toml:"genesis_time"`
	// Ledgers has exactly two entries.
	Ledgers []Ledger `toml:"ledgers"`
}

// Ledger is the initial state of one ledger.
type Ledger struct {
	ID            string            `toml:"id"`
	BlockInterval tomlfile.Duration `toml:"block_interval"`
	// AccountsFile is relative to genesis.toml in the file. Load resolves it.
	AccountsFile string `toml:"accounts_file"`
	// AccountsHash is the SHA-256 digest of AccountsFile.
	AccountsHash protocol.Hash `toml:"accounts_sha256"`
	// Denoms are the tokens that this ledger issues.
	Denoms     []Denom               `toml:"denoms"`
	Validators protocol.ValidatorSet `toml:"validators"`
	// Limits is nil for the defaults. It needs version 2.
	Limits *protocol.LedgerLimits `toml:"parameters,omitempty"`
	// FlowLimits are in force from block 1. They need version 4.
	FlowLimits []FlowLimit `toml:"flow_limits,omitempty"`
	// PaymentLog is nil if no payment ID is used.
	PaymentLog *PaymentLog `toml:"payment_log,omitempty"`
}

// Denom is a token and its minimum fee. A voucher has the minimum fee of its native denom.
type Denom struct {
	Name       string          `toml:"name"`
	MinimumFee protocol.Amount `toml:"minimum_fee" required:"true"`
	// Symbol and Decimals are those of protocol.DenomParameters. They need version 2.
	Symbol   string `toml:"symbol,omitempty"`
	Decimals uint8  `toml:"decimals,omitempty"`
}

// BuildParameters returns the denom's initial parameters.
func (d Denom) BuildParameters() protocol.DenomParameters {
	return protocol.DenomParameters{Name: d.Name, MinimumFee: d.MinimumFee, Symbol: d.Symbol, Decimals: d.Decimals}
}

// GetLimits returns the ledger's initial limits.
func (l *Ledger) GetLimits() protocol.LedgerLimits {
	if l.Limits == nil {
		return protocol.NewDefaultLimits()
	}
	return *l.Limits
}

// View is the genesis as one ledger sees it.
type View struct {
	// NetworkID and Version, the protocol version of block 1, belong to both ledgers.
	NetworkID    protocol.Hash
	Version      protocol.Version
	Host         *Ledger
	Counterparty *Ledger
	// Schedule is the host's slot schedule.
	Schedule protocol.Schedule
}

// Load reads and validates genesis.toml.
func Load(path string) (*Genesis, error) {
	genesis := new(Genesis)
	if err := tomlfile.Load(path, genesis); err != nil {
		return nil, err
	}
	for index := range genesis.Ledgers {
		genesis.Ledgers[index].AccountsFile = tomlfile.ResolvePath(path, genesis.Ledgers[index].AccountsFile)
		if log := genesis.Ledgers[index].PaymentLog; log != nil {
			log.File = tomlfile.ResolvePath(path, log.File)
		}
	}
	return genesis, nil
}

// Save validates g and writes it to path.
func (g *Genesis) Save(path string) error { return tomlfile.Save(path, g) }

// Validate checks every key, and sorts the validator sets.
func (g *Genesis) Validate() error {
	if g.Version < 1 || g.Version > int(protocol.LatestVersion) {
		return fmt.Errorf("version is %d, expected 1 to %d", g.Version, protocol.LatestVersion)
	}
	if g.Time.IsZero() {
		return errors.New("genesis_time is missing")
	}
	if len(g.Ledgers) != 2 || g.Ledgers[0].ID == g.Ledgers[1].ID {
		return fmt.Errorf("ledgers has %d entries, expected 2 with different IDs", len(g.Ledgers))
	}
	for index := range g.Ledgers {
		if err := g.Ledgers[index].validate(protocol.Version(g.Version)); err != nil {
			return fmt.Errorf("ledgers[%d]: %w", index, err)
		}
	}
	for index := range g.Ledgers {
		view := View{Version: protocol.Version(g.Version), Host: &g.Ledgers[index], Counterparty: &g.Ledgers[1-index]}
		if err := view.ValidateFlowLimits(); err != nil {
			return fmt.Errorf("ledgers[%d]: %w", index, err)
		}
	}
	return nil
}

func (l *Ledger) validate(version protocol.Version) (err error) {
	if err = protocol.ValidateLedgerID(l.ID); err != nil {
		return err
	}
	if interval := l.BlockInterval.Duration; interval < MinBlockInterval || interval > MaxBlockInterval {
		return fmt.Errorf("block_interval is %s, expected %s to %s", interval, MinBlockInterval, MaxBlockInterval)
	}
	if len(l.Denoms) == 0 || len(l.Denoms) > protocol.MaxNativeDenoms {
		return fmt.Errorf("denoms has %d entries, expected 1 to %d", len(l.Denoms), protocol.MaxNativeDenoms)
	}
	if err = errors.Join(l.GetLimits().Validate(), l.PaymentLog.validate(version)); err != nil {
		return err
	}
	if version == protocol.Version1 && l.Limits != nil {
		return errors.New("parameters needs version 2")
	}
	seen := make(map[string]bool)
	for _, denom := range l.Denoms {
		if err = protocol.ValidateBaseDenom(denom.Name); err != nil {
			return err
		}
		if err = new(denom.BuildParameters()).Validate(); err != nil {
			return err
		}
		if version == protocol.Version1 && denom.Symbol != "" {
			return fmt.Errorf("symbol %q needs version 2", denom.Symbol)
		}
		if seen[denom.Name] {
			return fmt.Errorf("denoms repeats %q", denom.Name)
		}
		seen[denom.Name] = true
	}
	l.Validators, err = protocol.NewValidatorSetAt(version, l.Validators)
	return err
}

// GetView returns the genesis as the ledger ledgerID sees it.
func (g *Genesis) GetView(ledgerID string) (View, error) {
	for index := range g.Ledgers {
		if host := &g.Ledgers[index]; host.ID == ledgerID {
			schedule := protocol.Schedule{GenesisTime: g.Time, BlockInterval: host.BlockInterval.Duration}
			return View{
				NetworkID:    g.ComputeNetworkID(),
				Version:      protocol.Version(g.Version),
				Host:         host,
				Counterparty: &g.Ledgers[1-index],
				Schedule:     schedule,
			}, nil
		}
	}
	return View{}, fmt.Errorf("ledger_id %q is not in the genesis, expected %q or %q", ledgerID, g.Ledgers[0].ID, g.Ledgers[1].ID)
}

// ListDenoms returns every denom of the host in the order of its denom indexes: its native denoms,
// then the vouchers of the counterparty's.
func (v View) ListDenoms() []Denom {
	denoms := append([]Denom(nil), v.Host.Denoms...)
	for _, denom := range v.Counterparty.Denoms {
		denom.Name = protocol.FormatVoucherDenom(v.Counterparty.ID, denom.Name)
		denoms = append(denoms, denom)
	}
	return denoms
}
