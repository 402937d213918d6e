package payments

import (
	"flag"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/poll"
)

var benchmarkRecordCount = flag.Uint64("payment-records", 1_000_000, "number of records in BenchmarkLog")

const benchmarkBlockSize = 50_000

// BenchmarkLog measures one life of a log on the real disk. It ignores b.N, so run it with -benchtime 1x.
func BenchmarkLog(b *testing.B) {
	count := *benchmarkRecordCount
	directory := b.TempDir()
	var head paymentlog.Head
	restoreLog := func(b *testing.B) *testLog {
		d, err := disk.Open(vfs.Default, directory, slog.New(slog.DiscardHandler))
		require.NoError(b, err)
		log, err := Open(d, Options{})
		require.NoError(b, err)
		l := &testLog{Log: log, t: b}
		b.Cleanup(l.closeAll)
		require.NoError(b, l.Restore(b.Context(), head, nil))
		return l
	}
	b.Run("insert", func(b *testing.B) {
		l := restoreLog(b)
		l.startRun(nil)
		var maxDiskBytes int64
		for head.Count < count {
			records := mainChain.buildRecords(head.Count, min(head.Count+benchmarkBlockSize, count))
			head = head.Extend(records)
			l.Append(records, head)
			require.NoError(b, poll.WaitUntil(b.Context(), time.Millisecond, func() bool {
				return head.Count < (l.countIndexedSegments()+3)*l.segmentSize
			}))
			if head.Count%(100*benchmarkBlockSize) == 0 {
				maxDiskBytes = max(maxDiskBytes, measureDirectory(directory))
			}
		}
		require.NoError(b, l.Sync())
		l.maintenanceMutex.Lock()
		defer l.maintenanceMutex.Unlock()
		require.NoError(b, maintainer{l.Log, b.Context(), nil}.runMaintenance())
		b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "records/s")
		b.ReportMetric(float64(measureDirectory(directory))/float64(count), "disk-B/record")
		b.ReportMetric(float64(maxDiskBytes)/float64(count), "max-disk-B/record")
		b.ReportMetric(float64(len(l.runs)), "runs")
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc+uint64(l.filter.countBytes()))/1e6, "memory-MB")
	})
	b.Run("restart-warm", func(b *testing.B) { restoreLog(b) })
	b.Run("lookup", func(b *testing.B) { measureLookups(b, directory, count, restoreLog(b).FindRecord) })
	b.Run("restart-cold", func(b *testing.B) {
		evictDirectory(b, directory)
		b.ResetTimer()
		restoreLog(b)
	})
	b.Run("rebuild", func(b *testing.B) {
		require.NoError(b, os.RemoveAll(filepath.Join(directory, runDirectory)))
		b.ResetTimer()
		l := restoreLog(b)
		b.ReportMetric(b.Elapsed().Seconds(), "s-until-ready")
		require.NoError(b, maintainer{l.Log, b.Context(), nil}.runMaintenance())
	})
}

// measureLookups times single lookups, first with the files in the page cache and then without.
func measureLookups(b *testing.B, directory string, count uint64, findRecord func(paymentlog.Key) (uint64, bool)) {
	for _, cache := range []string{"warm", "cold"} {
		for _, kind := range []string{"miss", "hit"} {
			chain, sampleCount := mainChain, 2000
			if kind == "miss" {
				chain, sampleCount = otherChain, 50_000
			}
			if cache == "cold" {
				evictDirectory(b, directory)
			}
			durations := make([]time.Duration, sampleCount)
			var total time.Duration
			for index := range durations {
				key := chain.buildKey(rand.N(count))
				startedAt := time.Now()
				_, isFound := findRecord(key)
				durations[index] = time.Since(startedAt)
				total += durations[index]
				require.Equal(b, kind == "hit", isFound)
			}
			slices.Sort(durations)
			b.ReportMetric(total.Seconds()*1e6/float64(sampleCount), cache+"-"+kind+"-mean-us")
			b.ReportMetric(durations[sampleCount*99/100].Seconds()*1e6, cache+"-"+kind+"-p99-us")
		}
	}
}

// visitFiles skips the files that are removed meanwhile.
func visitFiles(directory string, visit func(path string, size int64)) {
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, _ error) error {
		if info != nil && !info.IsDir() {
			visit(path, info.Size())
		}
		return nil
	})
}

func measureDirectory(directory string) (total int64) {
	visitFiles(directory, func(_ string, size int64) { total += size })
	return total
}

// evictDirectory drops the synced files of directory from the page cache.
func evictDirectory(b *testing.B, directory string) {
	const adviceDontNeed = 4
	visitFiles(directory, func(path string, _ int64) {
		if file, err := os.Open(path); err == nil {
			_, _, errno := syscall.Syscall6(syscall.SYS_FADVISE64, file.Fd(), 0, 0, adviceDontNeed, 0, 0)
			require.Zero(b, errno)
			require.NoError(b, file.Close())
		}
	})
}
