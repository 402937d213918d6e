package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/ledger/replayset"
	"github.com/proofrelay/proofrelay/protocol"
)

// State is the immutable state of a ledger after one block. It is safe for concurrent use.
type State struct {
	metadata
	balances  bank.State
	replayIDs replayset.Set
	channels  *channel.State
	// payments has the head that the protocol tree stores.
	payments paymentlog.Log
	// blockHash is zero until WithBlockHash. No root or snapshot has it.
	blockHash protocol.Hash
}

// NewGenesisState returns the state at height 0. scanAccounts, such as genesis.Ledger.ScanAccounts,
// supplies the accounts.
func NewGenesisState(parameters *Parameters, scanAccounts func(genesis.AccountVisitor) error) (*State, error) {
	state := &State{metadata: newGenesisMetadata(parameters)}
	builder := bank.NewBuilder(len(parameters.Denoms))
	err := scanAccounts(func(accounts []genesis.Account) func() error {
		records, supplies, err := encodeGenesisAccounts(parameters.view.Host.Denoms, accounts)
		return func() error {
			if err != nil {
				return err
			}
			return cmp.Or(state.addNativeSupplies(supplies), builder.AddRecords(records))
		}
	})
	if err == nil {
		state.balances, err = builder.Build()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis accounts: %w", err)
	}
	initial := execution{metadata: state.metadata, channels: channel.NewGenesisEditor()}
	if !state.isVersion1() {
		initial.migrateToVersion2()
	}
	state.payments = paymentlog.NewLog(parameters.view.Host.GetPaymentLogHead())
	if head := state.payments.Head(); head.Count > 0 {
		initial.channels.SetEntry(protocol.BuildPaymentLogKey(), head.Encode())
	}
	state.channels = initial.channels.Commit(state.computeHostDigest())
	return state, nil
}

// newGenesisMetadata returns the metadata at height 0, without the supplies.
func newGenesisMetadata(parameters *Parameters) metadata {
	view := parameters.view
	initial := view.BuildLedgerParameters()
	denomStates := make([]denomState, len(initial.Denoms))
	for index, denom := range initial.Denoms {
		if denom.FlowLimit.WindowSeconds != 0 {
			denomStates[index].flow.startHeight = 1
		}
	}
	client := counterparty.NewClient(view.Counterparty.Validators)
	if view.Version >= protocol.Version2 {
		client = client.StartAtVersion2(view.Counterparty.GetLimits())
	}
	return metadata{
		parameters:  parameters,
		active:      Upgrade{Version: view.Version, ActivationHeight: 1},
		governed:    governed{validators: view.Host.Validators, table: newParameterTable(parameters.Outbound(), initial)},
		client:      client,
		denomStates: denomStates,
	}
}

// encodeGenesisAccounts returns the balance records of accounts, and their sum per denom.
func encodeGenesisAccounts(denoms []genesis.Denom, accounts []genesis.Account) (records []byte, supplies []protocol.Amount, err error) {
	supplies = make([]protocol.Amount, len(denoms))
	for index := range accounts {
		account := &accounts[index]
		if err := genesis.AddBalances(denoms, supplies, account.Balances); err != nil {
			return nil, nil, err
		}
		if records = bank.AppendAccount(records, &account.Address, account.Balances); index == 0 {
			records = slices.Grow(records, len(records)*len(accounts))
		}
	}
	return records, supplies, nil
}

func (s *State) addNativeSupplies(added []protocol.Amount) error {
	for index, amount := range added {
		var ok bool
		supply := &s.denomStates[index].nativeSupply
		if *supply, ok = supply.Add(amount); !ok {
			return fmt.Errorf("total supply of denom %q overflows 256 bits", s.parameters.Denoms[index].Name)
		}
	}
	return nil
}

// computeHostDigest commits to everything outside the balance trie and the channel state.
func (s *State) computeHostDigest() protocol.Hash {
	totalsDigest := s.balances.TotalsDigest()
	replayDigest := s.replayIDs.Digest()
	preimage := append(append([]byte("PRH1"), totalsDigest[:]...), replayDigest[:]...)
	return protocol.HashBytes(append(preimage, s.encode()...))
}

// ProtocolRoot returns the root of the protocol tree, which covers everything but the balances.
func (s *State) ProtocolRoot() protocol.Hash { return s.channels.Root() }

// BalancesRoot returns the root of the balance trie.
func (s *State) BalancesRoot() protocol.Hash { return s.balances.Root() }

// VerifyTrailer checks that s, height included, is the state that trailer commits to.
func (s *State) VerifyTrailer(trailer protocol.Trailer) error {
	if s.ProtocolRoot() != trailer.ProtocolRoot || s.BalancesRoot() != trailer.BalancesRoot {
		return fmt.Errorf("state at height %d has protocol_root %s and balances_root %s, expected %s and %s",
			s.height, s.ProtocolRoot(), s.BalancesRoot(), trailer.ProtocolRoot, trailer.BalancesRoot)
	}
	return nil
}
