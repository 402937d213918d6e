package bank_test

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

const denomCount = 4

// model is the reference implementation: the nonzero balances in a map.
type model map[bank.Key]uint64

func deriveAddress(index int) protocol.Address {
	hash := protocol.HashBytes(binary.BigEndian.AppendUint64(nil, uint64(index)))
	return protocol.Address(hash[:protocol.AddressSize])
}

// deriveClusteredAddress returns addresses that differ only in their last bits.
func deriveClusteredAddress(index int) (address protocol.Address) {
	binary.BigEndian.PutUint16(address[protocol.AddressSize-2:], uint16(index))
	return address
}

func (m model) buildState(t require.TestingT) bank.State {
	accounts := map[protocol.Address][]protocol.Amount{}
	for key, amount := range m {
		if accounts[key.Address] == nil {
			accounts[key.Address] = make([]protocol.Amount, denomCount)
		}
		accounts[key.Address][key.Denom] = protocol.NewAmount(amount)
	}
	builder := bank.NewBuilder(denomCount)
	for _, address := range slices.SortedFunc(maps.Keys(accounts), protocol.Address.Compare) {
		require.NoError(t, builder.AddRecords(bank.AppendAccount(nil, &address, accounts[address])))
	}
	state, err := builder.Build()
	require.NoError(t, err)
	require.Len(t, accounts, state.AccountCount())
	return state
}

// requireMatch also checks history independence, against a trie built from scratch.
func (m model) requireMatch(t require.TestingT, state bank.State) {
	actual := model{}
	for address, balances := range state.Accounts() {
		for _, balance := range balances {
			actual[bank.Key{Address: address, Denom: balance.DenomIndex}], _ = balance.Amount.Uint64()
		}
	}
	require.Equal(t, m, actual)
	require.Equal(t, m.buildState(t).Root(), state.Root())
}

// applyRandomBlock applies one operation per key to both m and a new version of
// state. A high drainPercent empties accounts, which makes subtrees collapse.
func (m model) applyRandomBlock(t require.TestingT, random *rand.Rand, state bank.State, keys []bank.Key, drainPercent int) bank.State {
	editor := state.Edit()
	for _, key := range keys {
		amount := random.Uint64N(600)
		drain := random.IntN(100) < drainPercent
		if drain {
			amount = m[key]
		}
		switch {
		case !drain && random.IntN(3) > 0:
			editor.Credit(key, protocol.NewAmount(amount))
			m[key] += amount
		case editor.Debit(key, protocol.NewAmount(amount)):
			m[key] -= amount
			require.Equal(t, protocol.NewAmount(m[key]), editor.GetBalance(key))
		default:
			require.Greater(t, amount, m[key])
		}
		if m[key] == 0 {
			delete(m, key)
		}
	}
	return editor.Commit()
}

func drawKeys(random *rand.Rand, keyCount, accountCount int, derive func(int) protocol.Address) []bank.Key {
	keys := make([]bank.Key, keyCount)
	for index := range keys {
		keys[index] = bank.Key{Address: derive(random.IntN(accountCount)), Denom: bank.DenomIndex(random.IntN(denomCount))}
	}
	return keys
}

func TestEveryVersionMatchesTheSequentialModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		accountCount := 1 + random.IntN(70)
		derive := deriveAddress
		if rapid.Bool().Draw(t, "clustered") {
			derive = deriveClusteredAddress
		}
		states := []bank.State{model{}.buildState(t)}
		models := []model{{}}
		for _, drainPercent := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 30, 100}), 6, 6).Draw(t, "blocks") {
			parent := max(0, len(states)-1-random.IntN(2)) // the last block may be abandoned
			next := maps.Clone(models[parent])
			keys := drawKeys(random, random.IntN(500), accountCount, derive)
			states = append(states, next.applyRandomBlock(t, random, states[parent], keys, drainPercent))
			models = append(models, next)
		}
		for index, state := range states {
			models[index].requireMatch(t, state)
		}
	})
}

func TestParallelCommitMatchesTheSequentialModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	expected := model{}
	state := expected.buildState(t)
	for _, drainPercent := range []int{0, 20, 90} {
		state = expected.applyRandomBlock(t, random, state, drawKeys(random, 40_000, 10_000, deriveAddress), drainPercent)
		expected.requireMatch(t, state)
	}
}

// groupKeys divides keys into groups that an Editor accepts concurrently.
func groupKeys(keys []bank.Key, groupCount int) [][]bank.Key {
	groups := make([][]bank.Key, groupCount)
	for _, key := range keys {
		index := int(key.Address[0]) % groupCount
		groups[index] = append(groups[index], key)
	}
	return groups
}

func TestAddressesWithDifferentFirstBytesAreEditedConcurrently(t *testing.T) {
	keys := drawKeys(rand.New(rand.NewPCG(3, 4)), 5_000, 1_000, deriveAddress)
	expected := model{}
	editor := expected.buildState(t).Edit()
	groups := groupKeys(keys, 256)
	parallel.ForEach(len(groups), func(group int) {
		for _, key := range groups[group] {
			editor.Credit(key, protocol.NewAmount(5))
			editor.Debit(key, protocol.NewAmount(3))
		}
	})
	for _, key := range keys {
		expected[key] += 2
	}
	expected.requireMatch(t, editor.Commit())
}

func TestLargestAmountIsStoredAndOverflowPanics(t *testing.T) {
	largest := protocol.NewReader(append([]byte{32}, bytes.Repeat([]byte{0xff}, 32)...)).ReadAmount("amount")
	key := bank.Key{Denom: 1}
	editor := model{}.buildState(t).Edit()
	editor.Credit(key, largest)
	require.Equal(t, []bank.Balance{{DenomIndex: 1, Amount: largest}}, editor.Commit().GetBalances(key.Address))
	require.Panics(t, func() { editor.Credit(key, protocol.NewAmount(1)) })
}

func TestTotalsAreVersionedAndCoveredByTheirDigest(t *testing.T) {
	base := model{}.buildState(t)
	digests := map[protocol.Hash]bool{base.TotalsDigest(): true}
	one := protocol.NewAmount(1)
	for _, totals := range []bank.Totals{{Escrow: one}, {VoucherSupply: one}, {HeldFees: one}} {
		for denom := range bank.DenomIndex(denomCount) {
			editor := base.Edit()
			*editor.Totals(denom) = totals
			state := editor.Commit()
			*editor.Totals(denom) = bank.Totals{}
			require.Equal(t, totals, state.GetTotals(denom))
			require.Zero(t, base.GetTotals(denom))
			digests[state.TotalsDigest()] = true
		}
	}
	require.Len(t, digests, 1+3*denomCount)
}
