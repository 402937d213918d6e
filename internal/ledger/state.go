package ledger

import (
	"cmp"
	"fmt"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/internal/ledger/counterparty"
	"github.com/proofrelay/proofrelay/internal/ledger/replayset"
	"github.com/proofrelay/proofrelay/protocol"
)

// metadata is the part of the state that is small enough to copy and rehash in every block. Its
// slices are replaced, never modified.
type metadata struct {
	parameters *Parameters
	height     uint64
	// validators is the latest set that governance chose. Consensus adopts it two blocks later.
	validators         protocol.ValidatorSet
	governanceSequence uint64
	client             *counterparty.Client
	nativeSupplies     []protocol.Amount // by denom index; constant
}

func (m *metadata) encode() []byte {
	buffer := protocol.AppendUvarint(append([]byte(nil), m.parameters.genesisHash[:]...), m.height)
	buffer = protocol.AppendUvarint(protocol.AppendValidatorSet(buffer, m.validators), m.governanceSequence)
	buffer = counterparty.AppendClient(buffer, m.client)
	for _, supply := range m.nativeSupplies {
		buffer = protocol.AppendAmount(buffer, supply)
	}
	return buffer
}

func decodeMetadata(parameters *Parameters, encoded []byte) (metadata, error) {
	reader := protocol.NewReader(encoded)
	if genesisHash := reader.ReadHash("genesis_hash"); genesisHash != parameters.genesisHash {
		reader.Failf("genesis_hash", "is %s, expected %s for ledger %s", genesisHash, parameters.genesisHash, parameters.LedgerID)
	}
	decoded := metadata{
		parameters:         parameters,
		height:             reader.ReadUvarint("height"),
		validators:         reader.ReadValidatorSet("validators"),
		governanceSequence: reader.ReadUvarint("governance_sequence"),
		client:             counterparty.ReadClient(reader),
	}
	for range parameters.countNativeDenoms() {
		decoded.nativeSupplies = append(decoded.nativeSupplies, reader.ReadAmount("native_supply"))
	}
	return decoded, reader.Finish()
}

// State is the immutable state of a ledger after one block. It is safe for concurrent use.
type State struct {
	metadata
	balances  bank.State
	replayIDs replayset.Set
	channels  *channel.State
}

// NewGenesisState returns the state at height 0. scanAccounts, such as genesis.Ledger.ScanAccounts,
// must call visit for each account in ascending order of address.
func NewGenesisState(parameters *Parameters, scanAccounts func(visit func(genesis.Account)) error) (*State, error) {
	state := &State{metadata: metadata{
		parameters:     parameters,
		validators:     parameters.view.Host.Validators,
		client:         counterparty.NewClient(parameters.view.Counterparty.Validators, 0),
		nativeSupplies: make([]protocol.Amount, parameters.countNativeDenoms()),
	}}
	builder := bank.NewBuilder(len(parameters.Denoms))
	var accountErr error
	scanErr := scanAccounts(func(account genesis.Account) {
		if accountErr == nil {
			accountErr = state.addGenesisAccount(builder, account)
		}
	})
	state.balances = builder.Build()
	if err := cmp.Or(scanErr, accountErr); err != nil {
		return nil, fmt.Errorf("genesis accounts: %w", err)
	}
	state.channels = channel.NewGenesisEditor().Commit(state.computeHostDigest())
	return state, nil
}

func (s *State) addGenesisAccount(builder *bank.Builder, account genesis.Account) error {
	if len(account.Balances) != len(s.nativeSupplies) {
		return fmt.Errorf("account has %d balances, expected %d", len(account.Balances), len(s.nativeSupplies))
	}
	for index, balance := range account.Balances {
		var ok bool
		if s.nativeSupplies[index], ok = s.nativeSupplies[index].Add(balance); !ok {
			return fmt.Errorf("total supply of denom %q overflows 256 bits", s.parameters.Denoms[index].Name)
		}
	}
	return builder.AddAccount(account.Address, account.Balances)
}

// computeHostDigest commits to everything outside the balance trie and the channel state.
func (s *State) computeHostDigest() protocol.Hash {
	totalsDigest, replayDigest := s.balances.TotalsDigest(), s.replayIDs.Digest()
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
