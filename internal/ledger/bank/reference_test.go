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

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

// referenceNode is the trie as package balanceleaf defines it, without path compression.
type referenceNode struct {
	children []*referenceNode
	records  balanceleaf.Bucket
	hash     protocol.Hash
}

// buildReference requires addresses in ascending order.
func (m model) buildReference(addresses []protocol.Address, depth int) *referenceNode {
	built := new(referenceNode)
	if len(addresses) <= balanceleaf.MaxAccounts {
		for _, address := range addresses {
			var balances []bank.Balance
			for denom := range bank.DenomIndex(denomCount) {
				balances = append(balances, bank.Balance{DenomIndex: denom, Amount: protocol.NewAmount(m[bank.Key{Address: address, Denom: denom}])})
			}
			built.records = balanceleaf.AppendRecord(built.records, &address, balances)
		}
		built.hash = built.records.Hash()
		return built
	}
	split := 0
	for split < len(addresses) && balanceleaf.SelectSide(&addresses[split], depth) == 0 {
		split++
	}
	built.children = []*referenceNode{m.buildReference(addresses[:split], depth+1), m.buildReference(addresses[split:], depth+1)}
	built.hash = balanceleaf.HashChildren(&built.children[0].hash, &built.children[1].hash)
	return built
}

func (n *referenceNode) proveBalances(address protocol.Address) []byte {
	proof := []byte{0}
	for ; n.children != nil; proof[0]++ {
		side := balanceleaf.SelectSide(&address, int(proof[0]))
		proof = append(proof, n.children[1-side].hash[:]...)
		n = n.children[side]
	}
	return append(proof, n.records...)
}

func (n *referenceNode) appendFrames(snapshot []byte) []byte {
	for _, child := range n.children {
		snapshot = child.appendFrames(snapshot)
	}
	if len(n.records) == 0 {
		return snapshot
	}
	return append(binary.BigEndian.AppendUint32(snapshot, uint32(len(n.records))), n.records...)
}

// requireReferenceMatch compares the root, the snapshot, and the balances and proofs of queried.
func (m model) requireReferenceMatch(t require.TestingT, state bank.State, queried []protocol.Address) {
	var addresses []protocol.Address
	for key := range m {
		addresses = append(addresses, key.Address)
	}
	slices.SortFunc(addresses, protocol.Address.Compare)
	addresses = slices.Compact(addresses)
	reference := m.buildReference(addresses, 0)
	require.Equal(t, reference.hash, state.Root())
	require.Len(t, addresses, state.AccountCount())
	for _, address := range queried {
		require.Equal(t, reference.proveBalances(address), state.ProveBalances(address), "proof of %x", address)
		state.PrefetchBalances([]*protocol.Address{&address})
		key := bank.Key{Address: address}
		require.Equal(t, protocol.NewAmount(m[key]), state.GetBalance(key))
	}

	const totalsSize = 3 * denomCount // A zero amount is one byte.
	expected := append(binary.BigEndian.AppendUint32(nil, totalsSize), make([]byte, totalsSize)...)
	expected = binary.BigEndian.AppendUint32(reference.appendFrames(expected), 0)
	var snapshot bytes.Buffer
	require.NoError(t, state.WriteSnapshot(&snapshot))
	require.Equal(t, expected, snapshot.Bytes())
	restored, err := bank.ReadSnapshot(&snapshot, denomCount)
	require.NoError(t, err)
	require.Equal(t, reference.hash, restored.Root())
}

func flipBit(address protocol.Address, depth int) protocol.Address {
	address[depth/8] ^= 0x80 >> (depth % 8)
	return address
}

// drawNestedGroups returns groups of addresses. Each group branches off an earlier address at a random depth,
// and its members share a prefix of a random length, so chains occur at all depths and within each other.
func drawNestedGroups(random *rand.Rand, groupCount int) (groups [][]protocol.Address) {
	origins := []protocol.Address{deriveAddress(random.Int())}
	for range groupCount {
		base := flipBit(origins[random.IntN(len(origins))], random.IntN(balanceleaf.MaxDepth))
		firstBit := random.IntN(balanceleaf.MaxDepth - 5)
		group := make([]protocol.Address, []int{1, 16, 17, 18, 40}[random.IntN(5)])
		for index := range group {
			group[index] = base
			for bit := range 6 {
				if index>>bit&1 == 1 {
					group[index] = flipBit(group[index], firstBit+5-bit)
				}
			}
		}
		groups = append(groups, group)
		origins = append(origins, group[random.IntN(len(group))])
	}
	return groups
}

// checkNestedGroups fills, empties and changes whole groups, which splits and joins chains.
func checkNestedGroups(t require.TestingT, random *rand.Rand, groupCount int) {
	groups := drawNestedGroups(random, groupCount)
	addresses := slices.Concat(groups...)
	expected := model{}
	state := expected.buildState(t)
	for _, drainPercent := range []int{0, 0, 100, 10, 0, 100} {
		var keys []bank.Key
		for _, group := range groups {
			for _, address := range group[:[]int{0, 1, len(group), len(group)}[random.IntN(4)]] {
				keys = append(keys, bank.Key{Address: address}, bank.Key{Address: address})
			}
		}
		var queried []protocol.Address
		for range 10 {
			address := addresses[random.IntN(len(addresses))]
			queried = append(queried, address, flipBit(address, random.IntN(balanceleaf.MaxDepth)))
		}
		previous, previousState := maps.Clone(expected), state
		state = expected.applyRandomBlock(t, random, state, keys, drainPercent)
		expected.requireReferenceMatch(t, state, queried)
		previous.requireReferenceMatch(t, previousState, queried)
	}
}

func TestRootProofsAndSnapshotMatchTheUncompressedTrie(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		checkNestedGroups(t, random, rapid.IntRange(1, 12).Draw(t, "groupCount"))
	})
}

func TestParallelCommitMatchesTheUncompressedTrie(t *testing.T) {
	for seed := range uint64(3) {
		checkNestedGroups(t, rand.New(rand.NewPCG(seed, 0)), 500)
	}
}

func TestConcurrentBuildOfOneShardMatchesTheUncompressedTrie(t *testing.T) {
	const accountCount = 70_000
	expected := model{}
	for index := range accountCount {
		expected[bank.Key{Address: deriveOneShardMember(index)}] = 1
	}
	state := creditAccounts(accountCount, accountCount, deriveOneShardMember, protocol.NewAmount(1))
	expected.requireReferenceMatch(t, state, []protocol.Address{deriveOneShardMember(0), deriveOneShardMember(accountCount)})
}
