package overview

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/index"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestChartsFollowBlocksInAnyOrder(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	first := newBatch(1, 10)
	second := newBatch(2, 90)
	osprey.addBlock(1, 12, newDelivery(first, 10), newDelivery(second, 90), &protocol.BlockSummary{ClientHeight: 2})
	assert.Empty(t, buildTestReport(kestrel, osprey).Ledgers[0].Outbound.LatencyP99, "the source blocks are not added yet")

	kestrel.addBlock(3, 10)
	kestrel.addBlock(1, 2, first)
	kestrel.addBlock(4, 14, newAcknowledgement(first))
	kestrel.addBlock(2, 8, second)
	assert.Equal(t, Charts{
		Rate:       []Point{{2000, 5}, {8000, 15}, {10000, 0}, {14000, 0}},
		LatencyP50: []Point{{12000, 4}},
		LatencyP99: []Point{{12000, 10}},
		HeaderLag:  []Point{{12000, 1}},
		Backlog:    []Point{{2000, 10}, {8000, 100}, {10000, 100}, {14000, 90}},
	}, buildTestReport(kestrel, osprey).Ledgers[0].Outbound)
	assert.Len(t, buildCharts(kestrel.tracker, osprey.tracker, time.Unix(9, 0)).Rate, 2)
	assert.Equal(t, []Batch{{Height: 2, ID: second.Batch.BatchID}}, kestrel.tracker.ListUnsettledBatches())
}

func TestLatencyCountsPacketsOlderThanTheHistory(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	kestrel.addBlock(100, 200)
	osprey.addBlock(17, 204, newDelivery(newBatch(10, 1), 1))
	assert.Equal(t, []Point{{204000, 184}}, buildTestReport(kestrel, osprey).Ledgers[0].Outbound.LatencyP99)
}

func TestBacklogAfterGapUsesTheValidatorsCount(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	kestrel.addBlock(1, 2, newBatch(1, 7))
	kestrel.addBlock(50, 100, newBatch(50, 10))
	kestrel.addBlock(51, 102, newBatch(51, 10))
	assert.Empty(t, buildTestReport(kestrel, osprey).Ledgers[0].Outbound.Backlog)
	kestrel.tracker.AddBacklogClaim(BacklogClaim{Height: 50, PacketCount: 14})
	kestrel.tracker.AddBacklogClaim(BacklogClaim{Height: 52, PacketCount: 99})
	assert.Equal(t, []Point{{100000, 14}, {102000, 24}}, buildTestReport(kestrel, osprey).Ledgers[0].Outbound.Backlog)
}

func TestCloseMarkerIsNotBacklog(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	sent := newBatch(1, 1)
	sent.Batch.StreamID = protocol.BuildStreamID(0, true)
	sent.Batch.Ordered = true
	sent.Packets = protocol.AppendPacket(nil, &protocol.Packet{InSharedStream: true, ChannelID: 1})
	kestrel.addBlock(1, 2, sent)
	assert.Equal(t, []Point{{2000, 0}}, buildTestReport(kestrel, osprey).Ledgers[0].Outbound.Backlog)
	assert.Empty(t, kestrel.tracker.ListUnsettledBatches())
}

func TestRefundPaysOnlyTheSettlementShare(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	sent := newBatch(5, 4)
	kestrel.addBlock(5, 10, sent)
	osprey.addBlock(1, 12, newDelivery(sent, 2))
	kestrel.addBlock(6, 14,
		&protocol.BatchSettled{Batch: sent.Batch, Acknowledged: newBitmap(0, 2), Refunded: newBitmap(2, 3)},
		&protocol.BatchSettled{Batch: newBatch(1, 6).Batch, Refunded: newBitmap(0, 6)})

	ledgers := buildTestReport(kestrel, osprey).Ledgers
	assert.Equal(t, []Relayer{{
		Address: protocol.FormatAddress("osprey", protocol.Address{}), RelayerCounts: RelayerCounts{DeliveredCount: 2},
		Fees: []protocol.Coin{{Denom: "kestrel/uusd", Amount: protocol.NewAmount(10)}},
	}}, ledgers[1].Relayers)
	assert.Equal(t, []Relayer{{
		Address: protocol.FormatAddress("kestrel", protocol.Address{}), RelayerCounts: RelayerCounts{SettledCount: 9, UnknownFeeCount: 6},
		Fees: []protocol.Coin{{Denom: "uusd", Amount: protocol.NewAmount(15)}},
	}}, ledgers[0].Relayers)
}

func TestSettlementWaitsForASourceBlockThatIsBeingCopied(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	sent := newBatch(1, 4)
	kestrel.storeBlock(2, 4, newAcknowledgement(sent))
	kestrel.countBlocks(eventlog.HeightRange{First: 1, Last: 1})
	assert.Empty(t, buildTestReport(kestrel, osprey).Ledgers[0].Relayers)

	kestrel.addBlock(1, 2, sent)
	relayer := buildTestReport(kestrel, osprey).Ledgers[0].Relayers[0]
	assert.Equal(t, RelayerCounts{SettledCount: 4}, relayer.RelayerCounts)
	assert.Equal(t, []protocol.Coin{{Denom: "uusd", Amount: protocol.NewAmount(20)}}, relayer.Fees)
}

func TestEachBlockIsCountedOnceAcrossACrash(t *testing.T) {
	kestrel, osprey := newFakeLedgers(t)
	path := filepath.Join(t.TempDir(), "totals")
	kestrel.addBlock(1, 2, newBatch(1, 4))
	kestrel.addBlock(2, 4, newBatch(2, 3), newAcknowledgement(newBatch(1, 4)))
	require.NoError(t, kestrel.tracker.SaveTotals(path))
	kestrel.addBlock(3, 6, newBatch(3, 2), newAcknowledgement(newBatch(2, 3)))
	expected := buildTestReport(kestrel, osprey)

	kestrel.ranges = eventlog.Ranges{{First: 2, Last: 3}}
	kestrel.tracker = NewTracker(kestrel, testRoute, 2*time.Second)
	require.NoError(t, kestrel.tracker.LoadTotals(path))
	kestrel.countBlocks()
	assert.Equal(t, expected, buildTestReport(kestrel, osprey))

	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents[len(contents)-2]++
	for _, damaged := range [][]byte{contents, contents[:10], nil} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.ErrorContains(t, kestrel.tracker.LoadTotals(path), "is damaged")
	}
}

func TestExcessVouchersAreUnbackedOnlyAtAConsistentCut(t *testing.T) {
	for name, test := range map[string]struct {
		vouchers, kestrelClientHeight, ospreyClientHeight, expectedInFlight uint64
		expectedVerdict                                                     Verdict
	}{
		"in flight":                 {vouchers: 60, expectedInFlight: 40, expectedVerdict: VerdictBacked},
		"violation":                 {vouchers: 101, kestrelClientHeight: 1, ospreyClientHeight: 1, expectedVerdict: VerdictUnbacked},
		"mint seen before escrow":   {vouchers: 101, ospreyClientHeight: 2, expectedVerdict: VerdictSyncing},
		"unescrow seen before burn": {vouchers: 101, kestrelClientHeight: 2, expectedVerdict: VerdictSyncing},
	} {
		kestrel, osprey := newFakeLedgers(t)
		escrow := protocol.DenomSupply{Denom: "uusd", Escrowed: protocol.NewAmount(100)}
		vouchers := protocol.DenomSupply{Denom: "kestrel/uusd", Total: protocol.NewAmount(test.vouchers)}
		kestrel.addBlock(1, 2, &protocol.BlockSummary{ClientHeight: test.kestrelClientHeight, Supplies: []protocol.DenomSupply{escrow}})
		osprey.addBlock(1, 12, &protocol.BlockSummary{ClientHeight: test.ospreyClientHeight, Supplies: []protocol.DenomSupply{vouchers}})
		expected := Backing{"kestrel", "uusd", escrow.Escrowed, vouchers.Total, protocol.NewAmount(test.expectedInFlight), test.expectedVerdict}
		assert.Equal(t, []Backing{expected}, buildTestReport(kestrel, osprey).Backing, name)
	}
}

func TestNewFeeReceiversStayBoundedAndDisplaceNoBusyOne(t *testing.T) {
	const blockCount = 2 * maxRelayers
	kestrel, osprey := newFakeLedgers(t)
	summary := &protocol.BlockSummary{Proposer: testValidators[0].PublicKey.Address()}
	kestrel.addBlock(1, 1, newDelivery(newBatch(1, 9), 9), summary)
	for height := uint64(2); height <= blockCount; height++ {
		delivery := newDelivery(newBatch(height, 1), 1)
		delivery.FeeReceiver = protocol.Address{byte(height), byte(height >> 8)}
		kestrel.addBlock(height, int64(height), delivery, summary)
	}
	ledger := buildTestReport(kestrel, osprey).Ledgers[0]
	assert.Len(t, ledger.Outbound.Rate, maxSamples)
	assert.Len(t, ledger.Relayers, maxListedRelayers)
	assert.Equal(t, 9, ledger.Relayers[0].DeliveredCount)
	assert.LessOrEqual(t, ledger.RelayerCount, maxRelayers)
	assert.Equal(t, Proposals{Count: blockCount, LastHeight: blockCount}, ledger.Validators[0].Proposals)
	assert.InDelta(t, 0.75, ledger.Validators[0].PowerShare, 0)
}

// BenchmarkCountTransfer measures all the work that the page causes per transfer: its send, credit and settlement.
func BenchmarkCountTransfer(b *testing.B) {
	indexes, err := index.OpenPair(index.Options{Filesystem: vfs.Default, Directory: b.TempDir(), Route: testRoute, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer indexes[0].Close()
	defer indexes[1].Close()
	signer := ledgertest.NewPair(b, ledgertest.Options{}).Kestrel
	signer.CommitEmptyBlocks(maxBlocksPerPass)
	for height := uint64(1); height <= maxBlocksPerPass; height++ {
		sent := newBatch(height, protocol.MaxBatchPackets)
		delivery := newDelivery(sent, protocol.MaxBatchPackets)
		block, err := index.NewBlock(signer.GetBlock(height).Header,
			[]protocol.EncodedEvent{protocol.EncodeEvent(sent), protocol.EncodeEvent(delivery), protocol.EncodeEvent(newAcknowledgement(sent))})
		require.NoError(b, err)
		require.NoError(b, indexes[0].AddBlocks([]*index.VerifiedBlock{block}))
	}
	for b.Loop() {
		hasMore, err := NewTracker(indexes[0], testRoute, time.Second).CountBlocks(nil)
		require.NoError(b, err)
		require.True(b, hasMore)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*maxBlocksPerPass*protocol.MaxBatchPackets), "ns/transfer")
}
