package paymentlog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRecordKeepsItsKeyAndHeight(t *testing.T) {
	key := paymentlog.ComputeKey(protocol.Address{1}, protocol.PaymentID{2})
	for _, height := range []uint64{0, 1, 1<<40 - 1} {
		record := paymentlog.NewRecord(key, height)
		require.Equal(t, key, record.Key())
		require.Equal(t, height, record.Height())
	}
}

// The index lags behind or runs ahead of each state by a random number of blocks, and every block has an abandoned sibling.
func TestEachStateFindsExactlyTheRecordsUpToItsHeight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := ledgertest.PaymentIndex{}
		logs := []paymentlog.Log{new(paymentlog.Log).WithIndex(index)}
		var records []paymentlog.Record
		abandonedKey := paymentlog.Key{0xff}
		for height := uint64(1); height <= 12; height++ {
			start := len(records)
			for range rapid.IntRange(0, 3).Draw(t, "record_count") {
				records = append(records, paymentlog.NewRecord(paymentlog.Key{byte(len(records))}, height))
			}
			parent := logs[height-1]
			logs = append(logs, parent.AppendBlock(slices.Clone(records[start:])))
			parent.AppendBlock([]paymentlog.Record{paymentlog.NewRecord(abandonedKey, height)})
			for _, record := range records[:rapid.IntRange(len(index), len(records)).Draw(t, "indexed_count")] {
				index[record.Key()] = record.Height()
			}
			require.Equal(t, paymentlog.Head{}.Extend(records), logs[height].Head())
			for stateHeight, log := range logs {
				_, found := log.FindRecord(abandonedKey, uint64(stateHeight))
				require.False(t, found)
				for _, record := range records {
					foundHeight, found := log.FindRecord(record.Key(), uint64(stateHeight))
					require.Equal(t, record.Height() <= uint64(stateHeight), found)
					require.True(t, !found || foundHeight == record.Height())
				}
			}
		}
	})
}

func TestLogWithoutItsRecordsNeverAnswersUnused(t *testing.T) {
	log := paymentlog.NewLog(paymentlog.Head{}.Extend([]paymentlog.Record{paymentlog.NewRecord(paymentlog.Key{1}, 1)}))
	require.Panics(t, func() { log.FindRecord(paymentlog.Key{1}, 1) })
	require.Panics(t, func() { log.WithIndex(ledgertest.PaymentIndex{}) })
}
