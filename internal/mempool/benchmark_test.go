package mempool

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/ledgertest"
	"github.com/proofrelay/proofrelay/internal/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// One operation is one transaction. With -cpu 1, ns/op is its whole CPU cost.

// prepareBenchmark returns a pool and b.N transfers of Zipf-distributed senders, 256 per request.
func prepareBenchmark(b *testing.B) (*Pool, [][][]byte) {
	b.Helper()
	const accountCount = 100_000
	c := newClusterOf(b, ledgertest.NewPair(b, ledgertest.Options{AccountCount: accountCount}).Kestrel, 1, 100_000_000)
	senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.05, 1, accountCount-1)
	transfers := make([][]byte, b.N)
	for index := range transfers {
		transfers[index] = c.SignOperation(int(senders.Uint64()), c.BuildTransfer(1))
	}
	b.ReportAllocs()
	return c.pools[0], slices.Collect(slices.Chunk(transfers, 256))
}

func measureHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkSubmit(b *testing.B) {
	pool, requests := prepareBenchmark(b)
	initialBytes := measureHeapBytes()
	var group errgroup.Group
	group.SetLimit(64)
	b.ResetTimer()
	for _, request := range requests {
		group.Go(func() error {
			_, err := pool.Submit(request)
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	b.ReportMetric((measureHeapBytes()-initialBytes)/float64(b.N), "retained-B/op")
	runtime.KeepAlive(requests)
	require.Equal(b, b.N, pool.CountTransactions())
}

func BenchmarkReceive(b *testing.B) {
	pool, requests := prepareBenchmark(b)
	b.ResetTimer()
	for _, request := range requests[1:] {
		pool.receiveBundle(peer.ID{1}, protocol.EncodeBundle(request))
	}
	deliverBundle(pool, peer.ID{1}, protocol.EncodeBundle(requests[0]))
	require.Equal(b, b.N, pool.CountTransactions())
}
