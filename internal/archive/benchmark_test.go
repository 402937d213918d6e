package archive_test

import (
	"flag"
	"io/fs"
	"math/rand/v2"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/archive/archivestore"
	"github.com/proofrelay/proofrelay/internal/archive/archivetest"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// Each block of these loads has both ledgers' events of its transfers. With a block every 6 s they are 23 and 10,000 transfers/s.
var benchmarkLoads = map[string]struct{ transfersPerBlock, blockCount int }{"low": {138, 4096}, "peak": {60_000, 16}}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (h history) writeDirectory(b *testing.B) (directory string) {
	directory = b.TempDir()
	store, err := archivestore.Open(vfs.Default, directory, h.Identity)
	require.NoError(b, err)
	require.NoError(b, store.SetFirstHeight(1))
	for _, block := range h.blocks {
		require.NoError(b, store.Append(block))
	}
	require.NoError(b, store.Sync())
	return directory
}

func BenchmarkAppend(b *testing.B) {
	for name, load := range benchmarkLoads {
		b.Run(name, func(b *testing.B) {
			h := buildHistory(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: load.transfersPerBlock}, load.blockCount)
			transferCount := float64(load.transfersPerBlock * load.blockCount)
			var directory string
			startTime := readCPUTime(b)
			for b.Loop() {
				directory = h.writeDirectory(b)
			}
			b.ReportMetric(float64(readCPUTime(b)-startTime)/float64(b.N)/transferCount, "cpu-ns/transfer")
			var byteCount int64
			require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
				byteCount += info.Size()
				return err
			}))
			b.ReportMetric(float64(byteCount)/transferCount, "B/transfer")
		})
	}
}

func BenchmarkScan(b *testing.B) {
	for name, load := range benchmarkLoads {
		b.Run(name, func(b *testing.B) {
			h := buildHistory(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: load.transfersPerBlock}, load.blockCount)
			directory := h.writeDirectory(b)
			heights := eventlog.HeightRange{First: 1, Last: uint64(load.blockCount)}
			startTime := readCPUTime(b)
			for b.Loop() {
				reader := h.newReader(archive.NewDirectorySource(directory))
				require.NoError(b, reader.ScanBlocks(b.Context(), h.Anchor, heights, protocol.ListEventKinds(), func(*archive.Block) error { return nil }))
			}
			transferCount := float64(b.N * load.transfersPerBlock * load.blockCount)
			b.ReportMetric(float64(readCPUTime(b)-startTime)/transferCount, "cpu-ns/transfer")
			b.ReportMetric(transferCount/b.Elapsed().Seconds(), "transfers/s")
		})
	}
}

// BenchmarkProveTransfer reads what the proof of one inclusion needs from a block of 60,000 transfers, and builds its paths.
func BenchmarkProveTransfer(b *testing.B) {
	load := benchmarkLoads["peak"]
	h := buildHistory(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: load.transfersPerBlock}, load.blockCount)
	directory := h.writeDirectory(b)
	for b.Loop() {
		store, err := archivestore.Open(vfs.Default, directory, h.Identity)
		require.NoError(b, err)
		head, err := store.GetHead(3)
		require.NoError(b, err)
		bodies, err := store.ReadEventBodies(3, []int{40, 41})
		require.NoError(b, err)
		buildEntryPaths(b, head.EntriesHashes, bodies[0], bodies[1])
	}
}

// BenchmarkProveBlock gets the path of an old block over HTTP, with empty caches.
func BenchmarkProveBlock(b *testing.B) {
	for name, blockCount := range map[string]int{"43,000 blocks": 43_000, "430,000 blocks": 430_000} {
		b.Run(name, func(b *testing.B) {
			chain := archivetest.NewChain(archivetest.Options{ActivationHeight: 1})
			store, err := archivestore.Open(vfs.NewMem(), "archive", chain.Identity)
			require.NoError(b, err)
			require.NoError(b, store.SetFirstHeight(1))
			leaf := protocol.BlockLeaf{Height: 1000}
			for range blockCount {
				block := chain.AppendBlock()
				if block.Header.Height() == leaf.Height {
					leaf.BlockHash = block.Header.Hash()
				}
				require.NoError(b, store.Append(block))
				require.NoError(b, store.DropBelow(block.Header.Height()))
			}
			server := httptest.NewServer(store)
			defer server.Close()
			var requestCount, byteCount atomic.Int64
			var path protocol.MerklePath
			for b.Loop() {
				source := countTraffic(archive.NewHTTPSource(server.URL, server.Client()), &requestCount, &byteCount)
				path, err = history{Chain: chain}.newReader(source).ProveBlock(b.Context(), chain.Anchor, leaf)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(requestCount.Load())/float64(b.N), "requests")
			b.ReportMetric(float64(byteCount.Load())/float64(b.N), "B-read")
			b.ReportMetric(float64(len(path.Encode())), "B-path")
		})
	}
}

// buildEntryPaths builds the Merkle paths of one transfer from the bodies of its TransactionsIncluded and BatchSent.
func buildEntryPaths(b *testing.B, entriesHashes []protocol.Hash, includedBody, sentBody []byte) {
	included, err := protocol.DecodeEvent(protocol.EventTransactionsIncluded, includedBody)
	require.NoError(b, err)
	event, err := protocol.DecodeEvent(protocol.EventBatchSent, sentBody)
	require.NoError(b, err)
	sent := event.(*protocol.BatchSent)
	packets, err := sent.Batch.BuildPacketTree(sent.Packets)
	require.NoError(b, err)
	packets.ProveLeaf(7)
	protocol.BuildEntryTree(included).ProveLeaf(7)
	protocol.NewMerkleTree(entriesHashes).BuildPath(0)
}

var (
	archivedTransfers = flag.Int("transfers", 1_000_000, "transfers in BenchmarkProveOldTransfer, at 170 B of disk each")
	archivedBlocks    = flag.Int("blocks", 1000, "blocks that hold those transfers")
)

// BenchmarkProveOldTransfer reads, over HTTP and with a new reader each time, what the anchored proof of a random transfer
// needs: three blocks with all bodies, for its inclusion, credit and acknowledgement, and each successor with its path.
func BenchmarkProveOldTransfer(b *testing.B) {
	chain := archivetest.NewChain(archivetest.Options{ActivationHeight: 1, TransfersPerBlock: *archivedTransfers / *archivedBlocks})
	store, err := archivestore.Open(vfs.Default, b.TempDir(), chain.Identity)
	require.NoError(b, err)
	require.NoError(b, store.SetFirstHeight(1))
	for range *archivedBlocks {
		require.NoError(b, store.Append(chain.AppendBlock()))
	}
	server := httptest.NewServer(store)
	defer server.Close()
	var durations []time.Duration
	pathSize := 0
	for b.Loop() {
		startedAt := time.Now()
		reader := history{Chain: chain}.newReader(archive.NewHTTPSource(server.URL, server.Client()))
		for step, firstHeight := 0, 1+rand.Uint64N(uint64(*archivedBlocks-20)); step < 3; step++ {
			height := firstHeight + uint64(6*step)
			block, err := reader.ReadBlock(b.Context(), chain.Anchor, height, protocol.ListEventKinds())
			require.NoError(b, err)
			buildEntryPaths(b, block.EntriesHashes, block.Events[0].Body, block.Events[1].Body)
			successor, err := reader.ReadBlock(b.Context(), chain.Anchor, height+1, nil)
			require.NoError(b, err)
			path, err := reader.ProveBlock(b.Context(), chain.Anchor, protocol.BlockLeaf{Height: height + 1, BlockHash: successor.Header.Hash()})
			require.NoError(b, err)
			pathSize = max(pathSize, len(path.Encode()))
		}
		durations = append(durations, time.Since(startedAt))
	}
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(pathSize), "max-path-B")
}
