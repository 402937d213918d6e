package overview

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/explorer/activity"
	"github.com/proofrelay/proofrelay/internal/explorer/blocktest"
	"github.com/proofrelay/proofrelay/protocol"
)

const kestrel, osprey = 0, 1

var testValidators = protocol.ValidatorSet{{PublicKey: protocol.PublicKey{1}, Power: 3}, {PublicKey: protocol.PublicKey{2}, Power: 1}}

type harness struct {
	*Tracker
	t     *testing.T
	index *activity.Index
}

func newHarness(t *testing.T) *harness {
	network := &client.Network{Ledgers: []client.LedgerConfig{
		{ID: "kestrel", BlockInterval: client.Duration{Duration: 2 * time.Second}},
		{ID: "osprey", BlockInterval: client.Duration{Duration: 12 * time.Second}},
	}}
	index := activity.NewIndex(protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}, 1<<20)
	return &harness{NewTracker(network, index), t, index}
}

func (h *harness) addBlock(ledgerIndex int, height uint64, unixSeconds int64, events ...protocol.Event) {
	block := blocktest.NewBlock(height, unixSeconds, events...)
	require.NoError(h.t, h.AddBlock(ledgerIndex, block, testValidators))
	h.index.AddBlock(ledgerIndex, block)
}

func (h *harness) getReport() Report { return h.BuildReport(time.Unix(300, 0)) }

func newBatch(sourceHeight uint64, packetCount int) *protocol.BatchSent {
	packet := protocol.Packet{Payment: protocol.Payment{Denom: "uusd", Fee: protocol.NewAmount(5)}}
	return blocktest.NewBatch(sourceHeight, slices.Repeat([]protocol.Packet{packet}, packetCount)...)
}

func newDelivery(sent *protocol.BatchSent, creditedCount int) *protocol.BatchReceived {
	return &protocol.BatchReceived{Batch: sent.Batch, Packets: sent.Packets, Credited: blocktest.NewBitmap(0, creditedCount)}
}

func TestChartsFollowBlocks(t *testing.T) {
	h := newHarness(t)
	first, second := newBatch(1, 10), newBatch(2, 90)
	h.addBlock(osprey, 1, 12, newDelivery(first, 10), newDelivery(second, 90), &protocol.BlockSummary{ClientHeight: 2})
	assert.Empty(t, h.getReport().Ledgers[kestrel].Outbound.LatencyP99, "the source blocks are not added yet")

	h.addBlock(kestrel, 1, 2, first)
	h.addBlock(kestrel, 2, 8, second)
	h.addBlock(kestrel, 3, 10)
	h.addBlock(kestrel, 4, 14, &protocol.BatchSettled{Batch: first.Batch, Acknowledged: blocktest.NewBitmap(0, 10)})
	assert.Equal(t, Charts{
		Rate:       []Point{{2000, 5}, {8000, 15}, {10000, 0}, {14000, 0}},
		LatencyP50: []Point{{12000, 4}},
		LatencyP99: []Point{{12000, 10}},
		HeaderLag:  []Point{{12000, 1}},
		Backlog:    []Point{{2000, 10}, {8000, 100}, {10000, 100}, {14000, 90}},
	}, h.getReport().Ledgers[kestrel].Outbound)
	assert.Len(t, h.BuildReport(time.Unix(9, 0).Add(ChartWindow)).Ledgers[kestrel].Outbound.Rate, 2)
}

func TestLatencyCountsPacketsOlderThanTheHistory(t *testing.T) {
	h := newHarness(t)
	h.addBlock(kestrel, 100, 200)
	h.addBlock(osprey, 17, 204, newDelivery(newBatch(10, 1), 1))
	assert.Equal(t, []Point{{204000, 184}}, h.getReport().Ledgers[kestrel].Outbound.LatencyP99)
}

func TestBacklogAfterGapUsesTheTightestBound(t *testing.T) {
	h := newHarness(t)
	h.addBlock(kestrel, 1, 2, newBatch(1, 7))
	h.addBlock(kestrel, 50, 100, newBatch(50, 10))
	h.addBlock(kestrel, 51, 102, newBatch(51, 10))
	h.BoundBacklog(kestrel, 52, 0)
	assert.Empty(t, h.getReport().Ledgers[kestrel].Outbound.Backlog)

	h.BoundBacklog(kestrel, 50, 17)
	h.BoundBacklog(kestrel, 51, 24)
	h.BoundBacklog(kestrel, 51, 99)
	assert.Equal(t, []Point{{100000, 14}, {102000, 24}}, h.getReport().Ledgers[kestrel].Outbound.Backlog)
}

func TestRefundPaysOnlyTheSettlementShare(t *testing.T) {
	h := newHarness(t)
	sent := newBatch(5, 4)
	h.addBlock(kestrel, 5, 10, sent)
	h.addBlock(osprey, 1, 12, newDelivery(sent, 2))
	h.addBlock(kestrel, 6, 14,
		&protocol.BatchSettled{Batch: sent.Batch, Acknowledged: blocktest.NewBitmap(0, 2), Refunded: blocktest.NewBitmap(2, 3)},
		&protocol.BatchSettled{Batch: newBatch(1, 6).Batch, Refunded: blocktest.NewBitmap(0, 6)})

	ledgers := h.getReport().Ledgers
	assert.Equal(t, []Relayer{{
		Address: protocol.FormatAddress("osprey", protocol.Address{}), DeliveredCount: 2,
		Fees: []protocol.Coin{{Denom: "kestrel/uusd", Amount: protocol.NewAmount(10)}},
	}}, ledgers[osprey].Relayers)
	assert.Equal(t, []Relayer{{
		Address: protocol.FormatAddress("kestrel", protocol.Address{}), SettledCount: 9, UnknownFeeCount: 6,
		Fees: []protocol.Coin{{Denom: "uusd", Amount: protocol.NewAmount(15)}},
	}}, ledgers[kestrel].Relayers)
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
		h := newHarness(t)
		escrow := protocol.DenomSupply{Denom: "uusd", Escrowed: protocol.NewAmount(100)}
		vouchers := protocol.DenomSupply{Denom: "kestrel/uusd", Total: protocol.NewAmount(test.vouchers)}
		h.addBlock(kestrel, 1, 2, &protocol.BlockSummary{ClientHeight: test.kestrelClientHeight, Supplies: []protocol.DenomSupply{escrow}})
		h.addBlock(osprey, 1, 12, &protocol.BlockSummary{ClientHeight: test.ospreyClientHeight, Supplies: []protocol.DenomSupply{vouchers}})
		expected := Backing{"kestrel", "uusd", escrow.Escrowed, vouchers.Total, protocol.NewAmount(test.expectedInFlight), test.expectedVerdict}
		assert.Equal(t, []Backing{expected}, h.getReport().Backing, name)
	}
}

func TestLongHistoryStaysBounded(t *testing.T) {
	const blockCount = 2 * maxRelayers
	h := newHarness(t)
	for height := uint64(1); height <= blockCount; height++ {
		delivery := newDelivery(newBatch(height, 1), 1)
		delivery.FeeReceiver = protocol.Address{byte(height), byte(height >> 8)}
		h.addBlock(kestrel, height, int64(height), delivery, &protocol.BlockSummary{Proposer: testValidators[0].PublicKey.Address()})
	}
	ledger := h.getReport().Ledgers[kestrel]
	assert.Len(t, ledger.Outbound.Rate, maxSamples)
	assert.Len(t, ledger.Relayers, maxListedRelayers)
	assert.Equal(t, maxRelayers, ledger.RelayerCount)
	assert.Equal(t, Proposals{Count: blockCount, LastHeight: blockCount}, ledger.Validators[0].Proposals)
	assert.InDelta(t, 0.75, ledger.Validators[0].PowerShare, 0)
}
