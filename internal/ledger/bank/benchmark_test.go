package bank_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/bank"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

const benchmarkAccountCount = 5_000_000

var listSortedAddresses = sync.OnceValue(func() []protocol.Address {
	addresses := make([]protocol.Address, benchmarkAccountCount)
	for index := range addresses {
		addresses[index] = deriveAddress(index)
	}
	slices.SortFunc(addresses, protocol.Address.Compare)
	return addresses
})

func buildLargeState(b *testing.B) bank.State {
	builder := bank.NewBuilder(denomCount)
	amounts := slices.Repeat([]protocol.Amount{protocol.NewAmount(1e15)}, 3)
	var record []byte
	for _, address := range listSortedAddresses() {
		record = bank.AppendAccount(record[:0], &address, amounts)
		if err := builder.AddRecords(record); err != nil {
			b.Fatal(err)
		}
	}
	state, err := builder.Build()
	require.NoError(b, err)
	return state
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkBuild(b *testing.B) {
	listSortedAddresses()
	heapBefore := measureHeapBytes()
	var state bank.State
	for b.Loop() {
		state = buildLargeState(b)
	}
	b.ReportMetric((measureHeapBytes()-heapBefore)/1e6, "heap-MB")
	require.Equal(b, benchmarkAccountCount, state.AccountCount())
}

func BenchmarkReadSnapshot(b *testing.B) {
	var stream bytes.Buffer
	require.NoError(b, buildLargeState(b).WriteSnapshot(&stream))
	for b.Loop() {
		_, err := bank.ReadSnapshot(bytes.NewReader(stream.Bytes()), denomCount)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(stream.Len())/1e6, "snapshot-MB")
}

func BenchmarkProveBalances(b *testing.B) {
	state := buildLargeState(b)
	totalSize := 0
	for index := 0; b.Loop(); index++ {
		totalSize += len(state.ProveBalances(deriveAddress(index)))
	}
	b.ReportMetric(float64(totalSize)/float64(b.N), "B/proof")
}

// BenchmarkBlock times blocks in which each payment is one debit and one credit.
func BenchmarkBlock(b *testing.B) {
	state := buildLargeState(b)
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	distributions := map[string]func() uint64{
		"uniform": func() uint64 { return random.Uint64N(benchmarkAccountCount) },
		"zipf":    rand.NewZipf(random, 1.1, 1, benchmarkAccountCount-1).Uint64,
	}
	for name, drawIndex := range distributions {
		for _, paymentCount := range []int{36_000, 1_200_000} {
			keys := make([]bank.Key, 2*paymentCount)
			for index := range keys {
				keys[index].Address = deriveAddress(int(drawIndex()))
			}
			for _, groupCount := range []int{1, 256} {
				b.Run(fmt.Sprintf("%s/payments=%d/groups=%d", name, paymentCount, groupCount), func(b *testing.B) {
					runBlocks(b, state, groupKeys(keys[:paymentCount], groupCount), groupKeys(keys[paymentCount:], groupCount))
				})
			}
		}
	}
}

func runBlocks(b *testing.B, state bank.State, senders, receivers [][]bank.Key) {
	var commitTime time.Duration
	for b.Loop() {
		editor := state.Edit()
		parallel.ForEach(len(senders), func(group int) {
			for _, sender := range senders[group] {
				if !editor.Debit(sender, protocol.NewAmount(1000)) {
					b.Errorf("sender %x has insufficient funds", sender.Address)
				}
			}
			for _, receiver := range receivers[group] {
				editor.Credit(receiver, protocol.NewAmount(1000))
			}
		})
		commitStart := time.Now()
		editor.Commit()
		commitTime += time.Since(commitStart)
	}
	b.ReportMetric(float64(commitTime)/float64(b.N), "commit-ns/op")
}

func BenchmarkPrefetchBalances(b *testing.B) {
	state := buildLargeState(b)
	addresses := slices.Clone(listSortedAddresses())
	rand.Shuffle(len(addresses), func(left, right int) { addresses[left], addresses[right] = addresses[right], addresses[left] })
	for _, prefetchedCount := range []int{0, bank.PrefetchCount} {
		b.Run(fmt.Sprint(prefetchedCount, " of ", bank.PrefetchCount), func(b *testing.B) {
			var group [bank.PrefetchCount]*protocol.Address
			for start := 0; b.Loop(); start += len(group) {
				for index := range group {
					group[index] = &addresses[(start+index)%len(addresses)]
				}
				state.PrefetchBalances(group[:prefetchedCount])
				for _, address := range group {
					state.GetBalance(bank.Key{Address: *address})
				}
			}
		})
	}
}
