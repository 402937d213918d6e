package gateway

import (
	"cmp"
	"flag"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	historyTransfers = flag.Uint64("transfers", 1_000_000, "transfers in the history, at 650 B of disk per gateway")
	historyDirectory = flag.String("directory", "", "empty data directory of the measured or served gateway")
	historyAddress   = flag.String("listen", "", "address at which BenchmarkHistory only serves the history, until it is killed")
	followExecutable = flag.String("executable", "", "the proofrelay program that BenchmarkFollow measures")
	historyUpstream  = flag.String("upstream", "", "URL of a process with -listen and the same -transfers")
)

// BenchmarkHistory copies a history from one gateway's segments to a new one, rebuilds that one's index, and at once queries it
// over HTTP, while its compactions still run. Run it with -benchtime 1x. -listen and -upstream put them on two machines.
func BenchmarkHistory(b *testing.B) {
	shape := syntheticShape{batchesPerBlock: 6, packetsPerBatch: 1000}
	transfersPerBlock := uint64(shape.batchesPerBlock * shape.packetsPerBatch)
	lastHeight := max(*historyTransfers/transfersPerBlock, 1)
	transferCount := lastHeight * transfersPerBlock
	isComplete := isCurrentWith(eventlog.HeightRange{First: 1, Last: lastHeight})
	network := startFakeNetwork(b, shape, lastHeight)
	directory := cmp.Or(*historyDirectory, b.TempDir())
	if *historyAddress != "" {
		listener, err := net.Listen("tcp", *historyAddress)
		require.NoError(b, err)
		require.NoError(b, Serve(b.Context(), listener, Options{Network: network.file, Directory: directory}))
		return
	}
	original := connectGateway(*historyUpstream, nil)
	if *historyUpstream == "" {
		original = startGateway(b, Options{Network: network.file})
	}
	original.waitForCoverage(b.Context(), b, isComplete)
	// The validators keep only the tip, so that every other block comes from the original gateway.
	network.setHeights(lastHeight, lastHeight)

	file := *network.file
	file.Gateways = []string{original.url}
	options := Options{Network: &file, Directory: directory}
	var copied *testGateway
	for b.Loop() {
		require.Nil(b, copied, "expected -benchtime 1x")
		copied = startGateway(b, options)
		copied.waitForCoverage(b.Context(), b, isComplete)
	}
	b.ReportMetric(float64(transferCount)/b.Elapsed().Seconds(), "copied-transfers/s")

	copied.stop()
	for _, ledger := range file.Ledgers {
		require.NoError(b, os.RemoveAll(filepath.Join(directory, ledger.ID, "index")))
	}
	rebuildStart := time.Now()
	copied = startGateway(b, options)
	copied.waitForCoverage(b.Context(), b, isComplete)
	b.ReportMetric(float64(transferCount)/time.Since(rebuildStart).Seconds(), "indexed-transfers/s")

	var lookups, pages []time.Duration
	maxProofSize := 0
	for range 2000 {
		transferIndex := rand.Uint64N(transferCount)
		start := time.Now()
		found := copied.findTransfer(b, transferIndex)
		lookups = append(lookups, time.Since(start))
		maxProofSize = max(maxProofSize, len(found.GetStatus().GetProof()))
		packet := verifyTransferProof(b, network.file, found.GetStatus().GetProof()).Packet
		require.Equal(b, transferIndex, packet.Sequence)

		query := &proofrelayv1.GetStatementRequest{
			Address: protocol.FormatAddress("osprey", packet.Receiver), FirstHeight: transferIndex/transfersPerBlock + 1,
		}
		start = time.Now()
		page, err := copied.GetStatement(b.Context(), connect.NewRequest(query))
		pages = append(pages, time.Since(start))
		require.NoError(b, err)
		require.Equal(b, query.GetFirstHeight(), page.Msg.GetRows()[0].GetHeight())
		require.NotEmpty(b, page.Msg.GetRows()[0].GetTransactionId())
	}
	for query, durations := range map[string][]time.Duration{"lookup": lookups, "page": pages} {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, query+"-p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, query+"-p99-ms")
	}
	b.ReportMetric(float64(maxProofSize), "max-proof-B")
	archiveBytes := sumFileSizes(filepath.Join(directory, "kestrel", "archive")) + sumFileSizes(filepath.Join(directory, "osprey", "archive"))
	b.ReportMetric(float64(archiveBytes)/float64(transferCount), "archive-B/transfer")
	b.ReportMetric(float64(sumFileSizes(directory))/float64(transferCount), "disk-B/transfer")
}

// sumFileSizes skips the files that a compaction removes meanwhile.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}

// BenchmarkFollow measures the CPU time of a gateway process that follows 24,000 transfers/s and has no client. Run it
// with -benchtime 1x and -executable. The time includes the process's start, and the writing of its last blocks.
func BenchmarkFollow(b *testing.B) {
	if *followExecutable == "" {
		b.Skip("-executable is not set")
	}
	const blockInterval = 2 * time.Second
	shape := syntheticShape{batchesPerBlock: 48, packetsPerBatch: 1000}
	transfersPerBlock := uint64(shape.batchesPerBlock * shape.packetsPerBatch)
	lastHeight := max(*historyTransfers/transfersPerBlock, 1)
	network := startFakeNetwork(b, shape, 1)
	for _, ledger := range network.ledgers {
		parallel.ForEach(int(lastHeight), func(index int) { ledger.getBlock(uint64(index) + 1) })
	}
	networkPath := filepath.Join(b.TempDir(), "network.toml")
	require.NoError(b, network.file.Save(networkPath))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	address := listener.Addr().String()
	require.NoError(b, listener.Close())
	process := exec.CommandContext(b.Context(), *followExecutable, "gateway", "--network", networkPath, "--dir", b.TempDir(), "--listen", address)
	require.NoError(b, process.Start())
	g := connectGateway("http://"+address, nil)
	for b.Loop() {
		for height := uint64(1); height <= lastHeight; height++ {
			network.setHeights(1, height)
			time.Sleep(blockInterval)
		}
		g.waitForCoverage(b.Context(), b, isCurrentWith(eventlog.HeightRange{First: 1, Last: lastHeight}))
	}
	require.NoError(b, process.Process.Signal(os.Interrupt))
	require.NoError(b, process.Wait())
	cpuTime := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	b.ReportMetric(cpuTime.Seconds()*1e6/float64(lastHeight*transfersPerBlock), "cpu-µs/transfer")
}
