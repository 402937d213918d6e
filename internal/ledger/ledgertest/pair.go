// Package ledgertest runs a pair of ledgers in one process, for tests. There is no consensus,
// network or clock: a test commits each block itself. Headers carry real CometBFT commits and
// messages carry real proofs, and every height is kept, so a test can prove at any old height.
//
// All keys and nonces are deterministic. Nothing in the package is safe for concurrent use, but the
// states and prepared items that it returns are.
package ledgertest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// Constants of the test genesis.
const (
	// InitialBalance is what each account holds of each native denom.
	InitialBalance = 1_000_000_000
	// MinimumFee is the minimum fee of every denom.
	MinimumFee = 3
)

// Fee receivers. Neither has a key or an initial balance.
var (
	ProposerAddress = protocol.Address{0xaa}
	RelayerAddress  = protocol.Address{0xbb}
)

var genesisTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// FutureGenesisDelay is an Options.GenesisDelay that dates every block in the future.
const FutureGenesisDelay = 100 * 365 * 24 * time.Hour

// T is the part of testing.TB that rapid.T also has.
type T interface {
	require.TestingT
	Helper()
}

// Options size a Pair.
type Options struct {
	// Version is the protocol version of the genesis. The default is the latest.
	Version protocol.Version
	// Limits are those of both ledgers. They need version 2.
	Limits *protocol.LedgerLimits
	// FlowLimits are those of the genesis, by ledger ID. They need version 4.
	FlowLimits map[string][]genesis.FlowLimit
	// GenesisDelay moves the genesis time, which gives another network with the same ledger IDs and keys.
	GenesisDelay time.Duration
	// ValidatorCount is per ledger. The default is 4.
	ValidatorCount int
	// AccountCount is the number of funded DeriveAccountKey indexes. The default is 8.
	AccountCount int
	// ExtraAddresses are funded too.
	ExtraAddresses []protocol.Address
}

// Pair is Kestrel (2 s blocks; ukes, uusd) and Osprey (12 s blocks; uosp), both at height 0.
type Pair struct {
	// Genesis has no accounts files.
	Genesis *genesis.Genesis
	Kestrel *Ledger
	Osprey  *Ledger
}

// NewPair returns two ledgers at genesis.
func NewPair(t T, options Options) *Pair {
	t.Helper()
	kestrel := newLedger(t, "kestrel")
	osprey := newLedger(t, "osprey")
	kestrel.Counterparty = osprey
	osprey.Counterparty = kestrel
	validatorCount := cmp.Or(options.ValidatorCount, 4)
	pair := &Pair{Kestrel: kestrel, Osprey: osprey, Genesis: &genesis.Genesis{
		Version: int(cmp.Or(options.Version, protocol.LatestVersion)),
		Time:    genesisTime.Add(options.GenesisDelay),
		Ledgers: []genesis.Ledger{
			kestrel.buildGenesis(2*time.Second, validatorCount, "ukes", "uusd"),
			osprey.buildGenesis(12*time.Second, validatorCount, "uosp"),
		},
	}}
	kestrel.genesisTime = pair.Genesis.Time
	osprey.genesisTime = pair.Genesis.Time
	for index := range pair.Genesis.Ledgers {
		pair.Genesis.Ledgers[index].Limits = options.Limits
		pair.Genesis.Ledgers[index].FlowLimits = options.FlowLimits[pair.Genesis.Ledgers[index].ID]
	}
	require.NoError(t, pair.Genesis.Validate())

	addresses := slices.Clone(options.ExtraAddresses)
	for index := range cmp.Or(options.AccountCount, 8) {
		addresses = append(addresses, DeriveAccountKey(index).Address())
	}
	slices.SortFunc(addresses, protocol.Address.Compare)
	kestrel.loadGenesis(pair.Genesis, addresses)
	osprey.loadGenesis(pair.Genesis, addresses)
	return pair
}

func (l *Ledger) buildGenesis(blockInterval time.Duration, validatorCount int, denoms ...string) genesis.Ledger {
	built := genesis.Ledger{
		ID:            l.ID,
		BlockInterval: tomlfile.Duration{Duration: blockInterval},
		Validators:    l.DeriveValidators(0, validatorCount),
	}
	for _, name := range denoms {
		built.Denoms = append(built.Denoms, genesis.Denom{Name: name, MinimumFee: protocol.NewAmount(MinimumFee)})
	}
	return built
}

func (l *Ledger) loadGenesis(pairGenesis *genesis.Genesis, addresses []protocol.Address) {
	view, err := pairGenesis.GetView(l.ID)
	require.NoError(l.t, err)
	l.Parameters = ledger.NewParameters(view)
	balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(InitialBalance)}, len(view.Host.Denoms))
	supplies := slices.Repeat([]protocol.Amount{protocol.NewAmount(InitialBalance * uint64(len(addresses)))}, len(balances))
	var records []byte
	for index := range addresses {
		records = bank.AppendAccount(records, &addresses[index], balances)
	}
	state, err := ledger.NewGenesisState(l.Parameters, func(visit func(balanceleaf.Bucket) error) ([]protocol.Amount, error) {
		return supplies, visit(records)
	})
	require.NoError(l.t, err)
	l.blocks = []*FinalizedBlock{{Result: &ledger.Result{State: state}}}
}

// DeriveAccountKey returns the key of an account, which is the same on both ledgers.
func DeriveAccountKey(index int) protocol.PrivateKey { return deriveKey("account", index) }

func deriveKey(role string, index int) protocol.PrivateKey {
	return protocol.NewPrivateKey(protocol.HashBytes(fmt.Appendf(nil, "ledgertest/%s/%d", role, index)))
}

// RelayOnce acts as an honest relayer for one block: it commits the pending relay messages of one
// ledger. It returns false if neither has any.
func (p *Pair) RelayOnce() bool {
	p.Kestrel.t.Helper()
	for _, host := range []*Ledger{p.Osprey, p.Kestrel} {
		if relays := host.ListPendingRelays(); len(relays) > 0 {
			host.CommitRelays(relays...)
			return true
		}
	}
	return false
}

// RelayUntilIdle repeats RelayOnce until no relay message applies to either ledger.
func (p *Pair) RelayUntilIdle() {
	p.Kestrel.t.Helper()
	const maxBlockCount = 1000
	for blockCount := 0; p.RelayOnce(); blockCount++ {
		require.Less(p.Kestrel.t, blockCount, maxBlockCount, "relaying does not terminate")
	}
}
