package genesis

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPaymentLogVerifiesBackwardAndRefusesARepeatedKey(t *testing.T) {
	keys := make([]paymentlog.Key, paymentlog.ChunkRecordCount+2)
	for index := range keys {
		keys[index] = paymentlog.Key{byte(index >> 16), byte(index >> 8), byte(index)}
	}
	path := filepath.Join(t.TempDir(), "kestrel.payments")
	log, err := WritePaymentLog(path, slices.Values(keys))
	require.NoError(t, err)
	log.File = path
	require.EqualValues(t, len(keys), log.Count)
	ranges := []paymentlog.Range{{First: paymentlog.ChunkRecordCount, Count: 2}, {Count: paymentlog.ChunkRecordCount}}
	expected := log.Hash
	for _, requested := range ranges {
		chunk, err := log.ReadChunk(requested)
		require.NoError(t, err)
		require.Equal(t, expected, chunk.ComputeEndHash())
		require.Equal(t, keys[requested.First], chunk.GetRecord(0).Key())
		expected = chunk.GetStartHash()
	}
	require.Zero(t, expected)

	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for message, record := range map[string]paymentlog.Record{
		"repeated":     paymentlog.NewRecord(keys[paymentlog.ChunkRecordCount-1], 0),
		"has height 1": paymentlog.NewRecord(keys[paymentlog.ChunkRecordCount], 1),
	} {
		copy(original[len(original)-2*paymentlog.RecordSize:], record[:])
		require.NoError(t, os.WriteFile(path, original, 0o600))
		_, err = log.ReadChunk(ranges[0])
		require.ErrorContains(t, err, message)
	}
	_, err = WritePaymentLog(path, slices.Values([]paymentlog.Key{{1}, {1}}))
	require.ErrorContains(t, err, "repeated")
}

func TestPaymentLogNeedsVersion4AndChangesTheNetworkID(t *testing.T) {
	log := &PaymentLog{File: "kestrel.payments", Count: 1, Hash: protocol.Hash{1}}
	require.ErrorContains(t, log.validate(protocol.Version3), "needs version 4")
	require.NoError(t, log.validate(protocol.Version4))

	document := Genesis{Version: 4, Ledgers: []Ledger{{ID: "kestrel"}, {ID: "osprey"}}}
	networkIDs := map[protocol.Hash]bool{document.ComputeNetworkID(): true}
	for _, logs := range [][2]*PaymentLog{{log, nil}, {nil, log}, {{Count: 2, Hash: log.Hash}, nil}, {{Count: 1, Hash: protocol.Hash{2}}, nil}} {
		document.Ledgers[0].PaymentLog, document.Ledgers[1].PaymentLog = logs[0], logs[1]
		networkIDs[document.ComputeNetworkID()] = true
	}
	require.Len(t, networkIDs, 5)
}
