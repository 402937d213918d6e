package ledger

import (
	"fmt"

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

// NewGenesisState returns the state at height 0.
func NewGenesisState(parameters *Parameters, scanAccounts genesis.AccountScanner) (*State, error) {
	state := &State{metadata: newGenesisMetadata(parameters)}
	builder := bank.NewBuilder(len(parameters.Denoms))
	supplies, err := scanAccounts(builder.AddRecords)
	if err == nil {
		state.balances, err = builder.Build()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis accounts: %w", err)
	}
	for index, supply := range supplies {
		state.denomStates[index].nativeSupply = supply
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
