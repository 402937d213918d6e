package payments

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
)

// BenchmarkPebbleIndex measures the alternative index alone, without the log, in the same memory.
func BenchmarkPebbleIndex(b *testing.B) {
	count := *benchmarkRecordCount
	directory := b.TempDir()
	options := &pebble.Options{DisableWAL: true, CacheSize: 280 << 20, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 3 }
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(8)
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	database, err := pebble.Open(directory, options)
	require.NoError(b, err)
	defer database.Close()
	b.Run("insert", func(b *testing.B) {
		for first := uint64(0); first < count; first += benchmarkBlockSize {
			batch := database.NewBatch()
			for _, record := range mainChain.buildRecords(first, min(first+benchmarkBlockSize, count)) {
				_ = batch.Set(record[:paymentlog.KeySize], record[paymentlog.KeySize:], nil)
			}
			require.NoError(b, errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
		}
		require.NoError(b, database.Flush())
		waitUntil(b, func() bool { return database.Metrics().Compact.NumInProgress == 0 })
		b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "records/s")
		b.ReportMetric(float64(measureDirectory(directory))/float64(count), "disk-B/record")
		total := database.Metrics().Total()
		b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(count), "written-B/record")
	})
	b.Run("lookup", func(b *testing.B) {
		findRecord := func(key paymentlog.Key) (uint64, bool) {
			_, closer, err := database.Get(key[:])
			if err == nil {
				_ = closer.Close()
			}
			return 0, err == nil
		}
		for position := range uint64(500_000) { // This fills the block cache.
			findRecord(otherChain.buildKey(count + position))
		}
		measureLookups(b, directory, count, findRecord)
	})
}
