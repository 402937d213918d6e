package bank_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// clusterSize is the fewest accounts of an inner node.
	clusterSize = balanceleaf.MaxAccounts + 1
	// combSize is a cluster and one account for each depth from 16 to 151.
	combSize = clusterSize + 136
)

// addressPattern maps consecutive indexes to distinct addresses.
type addressPattern struct {
	name   string
	derive func(index int) protocol.Address
	// maxBytesPerBalance applies to balances of 1 base unit.
	maxBytesPerBalance float64
}

var addressPatterns = []addressPattern{
	{"random", deriveAddress, 45},
	{"clusters", deriveClusterMember, 60},
	{"combs", deriveCombMember, 128},
	{"clusters_in_one_shard", deriveOneShardMember, 60},
}

// deriveClusterMember returns groups of clusterSize addresses that differ in their last byte.
func deriveClusterMember(index int) protocol.Address {
	address := deriveAddress(index / clusterSize)
	address[protocol.AddressSize-1] = byte(index % clusterSize)
	return address
}

func deriveOneShardMember(index int) protocol.Address {
	address := deriveClusterMember(index)
	address[0] = 0
	return address
}

// deriveCombMember returns the worst case: each level above a cluster has a leaf with a single account.
func deriveCombMember(index int) protocol.Address {
	firstIndex, offset := index/combSize*clusterSize, index%combSize
	if offset < clusterSize {
		return deriveClusterMember(firstIndex + offset)
	}
	return flipBit(deriveClusterMember(firstIndex), 16+offset-clusterSize)
}

// creditAccounts credits amount to the first accountCount addresses of derive, in blocks of blockSize.
func creditAccounts(accountCount, blockSize int, derive func(int) protocol.Address, amount protocol.Amount) bank.State {
	state, _ := bank.NewBuilder(denomCount).Build()
	for start := 0; start < accountCount; start += blockSize {
		editor := state.Edit()
		for index := start; index < min(start+blockSize, accountCount); index++ {
			editor.Credit(bank.Key{Address: derive(index)}, amount)
		}
		state = editor.Commit()
	}
	return state
}

// measureBytesPerAccount returns the live heap of the state that build returns, and its account count.
func measureBytesPerAccount(build func() bank.State) (bytesPerAccount float64, accountCount int) {
	heapBefore := measureHeapBytes()
	state := build()
	bytesPerAccount = (measureHeapBytes() - heapBefore) / float64(state.AccountCount())
	runtime.KeepAlive(state)
	runtime.KeepAlive(build)
	return bytesPerAccount, state.AccountCount()
}

func TestMemoryPerBalanceIsBoundedForChosenAddresses(t *testing.T) {
	const accountCount = 1000 * combSize
	largeAmount := protocol.NewReader(append([]byte{24}, bytes.Repeat([]byte{0xff}, 24)...)).ReadAmount("amount")
	for _, pattern := range addressPatterns {
		for amount, maxBytes := range map[protocol.Amount]float64{protocol.NewAmount(1): pattern.maxBytesPerBalance, largeAmount: 150} {
			bytesPerBalance, actualCount := measureBytesPerAccount(func() bank.State {
				return creditAccounts(accountCount, accountCount/3, pattern.derive, amount)
			})
			t.Logf("%s with amount %s: %.0f bytes per balance", pattern.name, amount, bytesPerBalance)
			require.Equal(t, accountCount, actualCount)
			require.LessOrEqual(t, bytesPerBalance, maxBytes, "%s with amount %s", pattern.name, amount)
		}
	}
}

func TestEmptiedAccountsLeaveNoNodesInMemory(t *testing.T) {
	const combCount = 2000
	one := protocol.NewAmount(1)
	bytesPerBalance, actualCount := measureBytesPerAccount(func() bank.State {
		editor := creditAccounts(combCount*combSize, combCount*combSize, deriveCombMember, one).Edit()
		for index := range combCount * combSize {
			if index%combSize >= clusterSize {
				editor.Debit(bank.Key{Address: deriveCombMember(index)}, one)
			}
		}
		return editor.Commit()
	})
	require.Equal(t, combCount*clusterSize, actualCount)
	require.LessOrEqual(t, bytesPerBalance, 150.0)
}

// BenchmarkChosenAddresses measures a state of a million accounts for each pattern. A block has 36,000 credits.
func BenchmarkChosenAddresses(b *testing.B) {
	const accountCount, creditCount = 1_000_000, 36_000
	one := protocol.NewAmount(1)
	for _, pattern := range addressPatterns {
		b.Run(pattern.name, func(b *testing.B) {
			var state bank.State
			bytesPerBalance, _ := measureBytesPerAccount(func() bank.State {
				state = creditAccounts(accountCount, creditCount, pattern.derive, one)
				return state
			})
			benchmarkBlock := func(b *testing.B, selectIndex func(int) int) {
				keys := make([]bank.Key, creditCount)
				for index := range keys {
					keys[index].Address = pattern.derive(selectIndex(index))
				}
				for b.Loop() {
					editor := state.Edit()
					for _, key := range keys {
						editor.Credit(key, one)
					}
					editor.Commit()
				}
			}
			b.Run("new", func(b *testing.B) { benchmarkBlock(b, func(index int) int { return accountCount + index }) })
			b.Run("existing", func(b *testing.B) { benchmarkBlock(b, func(int) int { return rand.IntN(accountCount) }) })
			b.Run("restore", func(b *testing.B) {
				var snapshot bytes.Buffer
				require.NoError(b, state.WriteSnapshot(&snapshot))
				for b.Loop() {
					_, err := bank.ReadSnapshot(bytes.NewReader(snapshot.Bytes()), denomCount)
					require.NoError(b, err)
				}
				b.ReportMetric(bytesPerBalance, "heap-B/account")
				b.ReportMetric(float64(snapshot.Len())/accountCount, "snapshot-B/account")
				b.ReportMetric(float64(len(state.ProveBalances(pattern.derive(0)))), "B/proof")
			})
		})
	}
}
