package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/protocol"
)

// readProcessUsage returns the CPU time of this process and the bytes that it has written.
func readProcessUsage(b *testing.B) (cpuTime time.Duration, writtenBytes float64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	counters, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	_, err = fmt.Fscanf(bytes.NewReader(counters), "rchar: %d\nwchar: %f", new(int), &writtenBytes)
	require.NoError(b, err)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), writtenBytes
}

func openBenchmarkStore(b *testing.B) *Store {
	return openStore(b, Options{Directory: b.TempDir(), BlockInterval: 2 * time.Second})
}

// BenchmarkBodies stores the bodies of one 2 s block at 100,000 transfers/s per iteration. The
// "pebble" case is the rejected alternative of one database value per body.
func BenchmarkBodies(b *testing.B) {
	const bodyCount, bodySize = 700, 48 << 10
	for _, design := range []string{"segments", "pebble"} {
		b.Run(design, func(b *testing.B) {
			s := openBenchmarkStore(b)
			random := rand.NewChaCha8([32]byte{})
			body := make([]byte, bodySize)
			_, _ = random.Read(body)
			b.SetBytes(bodyCount * bodySize)
			var appendTime time.Duration
			startCPU, startBytes := readProcessUsage(b)
			for b.Loop() {
				block := buildBlock(s.LatestHeight() + 1)
				for range bodyCount {
					var digest protocol.Hash
					_, _ = random.Read(digest[:])
					if design == "segments" {
						block.BodyDigests = append(block.BodyDigests, digest)
						require.NoError(b, s.PutBody(digest, body))
					} else {
						batch := s.disk.NewBatch()
						batch.Set(append([]byte{'x'}, digest[:]...), body)
						require.NoError(b, s.disk.CommitUnsynced(batch))
					}
				}
				start := time.Now()
				require.NoError(b, s.AppendBlock(block))
				appendTime += time.Since(start)
			}
			cpuTime, writtenBytes := readProcessUsage(b)
			b.ReportMetric((cpuTime-startCPU).Seconds()*1e3/float64(b.N), "cpu-ms/block")
			b.ReportMetric(appendTime.Seconds()*1e3/float64(b.N), "append-ms/block")
			b.ReportMetric((writtenBytes-startBytes)/float64(b.N*bodyCount*bodySize), "write-amplification")
		})
	}
}

// generateEvents returns the events of a block with batchCount full batches, and its transaction IDs.
func generateEvents(random *rand.ChaCha8, batchCount int) (events []protocol.EncodedEvent, ids []protocol.Hash) {
	packets := make([]byte, 60*protocol.MaxBatchPackets)
	for range batchCount {
		batchID := protocol.BatchID{BatchIndex: random.Uint64() >> 40}
		included := &protocol.TransactionsIncluded{Transactions: make([]protocol.IncludedTransaction, protocol.MaxBatchPackets)}
		for index := range included.Transactions {
			var id protocol.Hash
			_, _ = random.Read(id[:])
			ids = append(ids, id)
			included.Transactions[index] = protocol.IncludedTransaction{ID: id, Kind: protocol.OperationTransfer, BatchID: batchID, PacketIndex: index}
		}
		sent := &protocol.BatchSent{Batch: protocol.BatchHeader{BatchID: batchID}, Packets: packets}
		events = append(events, protocol.EncodeEvent(included), protocol.EncodeEvent(sent))
	}
	return events, ids
}

func appendHistoryBlock(b *testing.B, s *Store, events []protocol.EncodedEvent) {
	require.NoError(b, s.AppendBlock(buildBlock(s.LatestHeight()+1)))
	require.NoError(b, s.AppendEvents(s.LatestHeight(), events))
}

// BenchmarkHistory writes and indexes 10 million transfers per iteration, merges included. The
// "pebble" case is the rejected alternative of one database key per transfer, and writes no events.
func BenchmarkHistory(b *testing.B) {
	const blockCount, batchCount = 160, 64
	random := rand.NewChaCha8([32]byte{})
	var events [blockCount][]protocol.EncodedEvent
	var ids [blockCount][]protocol.Hash
	for index := range blockCount {
		events[index], ids[index] = generateEvents(random, batchCount)
	}
	for _, design := range []string{"runs", "pebble"} {
		b.Run(design, func(b *testing.B) {
			startCPU, startBytes := readProcessUsage(b)
			for b.Loop() {
				s := openBenchmarkStore(b)
				for index := range blockCount {
					if design == "runs" {
						appendHistoryBlock(b, s, events[index])
						continue
					}
					batch := s.disk.NewBatch()
					value := disk.AppendIntegers(nil, uint64(index))
					for idIndex := range ids[index] {
						batch.Set(ids[index][idIndex][:], value)
					}
					require.NoError(b, s.disk.CommitUnsynced(batch))
				}
				require.NoError(b, s.history.Sync())
				require.NoError(b, s.runMaintenance())
				require.NoError(b, s.Close())
			}
			cpuTime, writtenBytes := readProcessUsage(b)
			transferCount := float64(b.N * blockCount * batchCount * protocol.MaxBatchPackets)
			b.ReportMetric(float64(cpuTime-startCPU)/transferCount, "cpu-ns/transfer")
			b.ReportMetric((writtenBytes-startBytes)/transferCount, "written-B/transfer")
		})
	}
}

// BenchmarkFindTransaction searches 14 million transfers: 7 days at 2 million a day, flushed every 10 minutes.
func BenchmarkFindTransaction(b *testing.B) {
	s := openBenchmarkStore(b)
	random := rand.NewChaCha8([32]byte{})
	var sampleIDs []protocol.Hash
	for range 7 * 24 * 6 {
		events, ids := generateEvents(random, 14)
		sampleIDs = append(sampleIDs, ids[:16]...)
		appendHistoryBlock(b, s, events)
		require.NoError(b, s.history.Sync())
	}
	require.NoError(b, s.runMaintenance())
	for _, isPresent := range []bool{true, false} {
		b.Run(fmt.Sprintf("present=%t", isPresent), func(b *testing.B) {
			for b.Loop() {
				id := sampleIDs[random.Uint64()%uint64(len(sampleIDs))]
				if !isPresent {
					_, _ = random.Read(id[:])
				}
				execution, _, err := s.FindTransaction(id)
				require.NoError(b, err)
				require.Equal(b, isPresent, execution != nil)
			}
		})
	}
}
