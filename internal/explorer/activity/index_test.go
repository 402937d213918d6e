package activity

import (
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/explorer/blocktest"
	"github.com/proofrelay/proofrelay/protocol"
)

var (
	testRoute  = protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}
	alice, bob = deriveAddress("alice"), deriveAddress("bob")
)

func deriveAddress(name string) protocol.Address {
	digest := protocol.HashBytes([]byte(name))
	return protocol.Address(digest[:])
}

func newPacket(sender, receiver protocol.Address, memo string) protocol.Packet {
	payment := protocol.Payment{Receiver: receiver, Denom: "uusd", Amount: protocol.NewAmount(1_000_000), Fee: protocol.NewAmount(1), Memo: memo}
	return protocol.Packet{Sender: sender, Payment: payment, TimeoutHeight: 100_000}
}

// searchStates returns "MEMO STATE" for each payment of an address.
func searchStates(t *testing.T, index *Index, ledgerID string, address protocol.Address) (states []string) {
	t.Helper()
	timeline, err := index.SearchAddress(ledgerID, address, 100)
	require.NoError(t, err)
	for _, payment := range timeline.Payments {
		states = append(states, payment.Memo+" "+string(payment.State))
	}
	return states
}

func TestSearchMatchesOnlyPartiesOnTheAddressLedger(t *testing.T) {
	index := NewIndex(testRoute, 1<<20)
	batch := blocktest.NewBatch(1, newPacket(alice, bob, "outbound"), newPacket(bob, alice, "remote"), newPacket(bob, bob, string(alice[:])))
	sends := &protocol.SendsExecuted{Sends: []protocol.ExecutedSend{{Sender: bob, Payment: newPacket(bob, alice, "local").Payment}}}
	index.AddBlock(0, blocktest.NewBlock(1, 10, batch))
	index.AddBlock(0, blocktest.NewBlock(2, 30, sends))
	index.AddBlock(1, blocktest.NewBlock(1, 20, blocktest.NewBatch(1, newPacket(bob, alice, "inbound"))))

	assert.Equal(t, []string{"local executed", "inbound saved", "outbound saved"}, searchStates(t, index, "kestrel", alice))
	assert.Equal(t, []string{"remote saved"}, searchStates(t, index, "osprey", alice))
}

func TestOnlyTransfersAssignIDsToPackets(t *testing.T) {
	index := NewIndex(testRoute, 1<<20)
	included := &protocol.TransactionsIncluded{Transactions: []protocol.IncludedTransaction{
		{ID: protocol.Hash{1}, Kind: protocol.OperationTransfer}, {ID: protocol.Hash{2}, Kind: protocol.OperationSend},
	}}
	index.AddBlock(0, blocktest.NewBlock(1, 1, included, blocktest.NewBatch(1, newPacket(alice, bob, ""))))
	timeline, err := index.ListLatest(1)
	require.NoError(t, err)
	assert.Equal(t, protocol.Hash{1}, timeline.Payments[0].ID)
	assert.False(t, timeline.Truncated)
}

func TestStatesDoNotDependOnWhichLedgerIsAhead(t *testing.T) {
	sent := blocktest.NewBatch(1, newPacket(alice, bob, "a"), newPacket(alice, bob, "b"), newPacket(alice, bob, "c"), newPacket(alice, bob, "d"))
	blocks := [2]*client.Block{
		blocktest.NewBlock(1, 1, sent),
		blocktest.NewBlock(1, 2, &protocol.BatchReceived{Batch: sent.Batch, Credited: blocktest.NewBitmap(0, 2)}),
	}
	for firstIndex := range blocks {
		index := NewIndex(testRoute, 1<<20)
		index.AddBlock(firstIndex, blocks[firstIndex])
		index.AddBlock(1-firstIndex, blocks[1-firstIndex])
		index.AddBlock(0, blocktest.NewBlock(2, 3, &protocol.BatchSettled{Batch: sent.Batch, Refunded: blocktest.NewBitmap(2, 3)}))
		index.AddBlock(0, blocktest.NewBlock(3, 4, &protocol.BatchSettled{Batch: sent.Batch, Acknowledged: blocktest.NewBitmap(0, 1)}))
		assert.Equal(t, []string{"d saved", "c refunded", "b credited", "a acknowledged"}, searchStates(t, index, "osprey", bob))
	}
}

func TestGapRestartsCoverage(t *testing.T) {
	index := NewIndex(testRoute, 1<<20)
	index.AddBlock(0, blocktest.NewBlock(1, 1, blocktest.NewBatch(1, newPacket(alice, bob, "before"))))
	index.AddBlock(0, blocktest.NewBlock(7, 7, blocktest.NewBatch(7, newPacket(alice, bob, "a"), newPacket(alice, bob, "b"))))
	timeline, err := index.ListLatest(1)
	require.NoError(t, err)
	assert.Equal(t, [2]Coverage{{"kestrel", 7, 7}, {"osprey", 1, 0}}, timeline.Coverage)
	assert.True(t, timeline.Truncated)
	assert.Equal(t, []string{"b saved", "a saved"}, searchStates(t, index, "kestrel", alice))
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestEvictionBoundsMemoryAndKeepsCoverageComplete(t *testing.T) {
	const sizePerLedger, totalPacketCount = 2 << 20, 200_000
	for _, batchSize := range []int{1, 1000} {
		initialHeap := measureLiveHeap()
		index := NewIndex(testRoute, 2*sizePerLedger)
		packets := slices.Repeat([]protocol.Packet{newPacket(alice, bob, "")}, batchSize)
		for height := uint64(1); height <= uint64(totalPacketCount/batchSize); height++ {
			index.AddBlock(0, blocktest.NewBlock(height, int64(height), blocktest.NewBatch(height, packets...)))
		}
		assert.InEpsilon(t, sizePerLedger, measureLiveHeap()-initialHeap, 0.25, "batch size %d", batchSize)

		timeline, err := index.SearchAddress("kestrel", alice, totalPacketCount)
		require.NoError(t, err)
		coverage := timeline.Coverage[0]
		assert.Equal(t, int(coverage.LastHeight-coverage.FirstHeight+1)*batchSize, len(timeline.Payments))
	}
}

func TestBlockLargerThanTheIndexIsNotClaimedAsCovered(t *testing.T) {
	index := NewIndex(testRoute, segmentOverhead)
	index.AddBlock(0, blocktest.NewBlock(1, 1, blocktest.NewBatch(1, newPacket(alice, bob, ""))))
	timeline, err := index.ListLatest(1)
	require.NoError(t, err)
	assert.Empty(t, timeline.Payments)
	assert.Equal(t, Coverage{"kestrel", 2, 1}, timeline.Coverage[0])
	assert.Nil(t, index.GetPackets(0, protocol.BatchID{}))
}

func BenchmarkSearchFullIndex(b *testing.B) {
	index := NewIndex(testRoute, 256<<20)
	packets := make([]protocol.Packet, protocol.MaxBatchPackets)
	for number := range packets {
		packets[number] = newPacket(deriveAddress(strconv.Itoa(number)), deriveAddress(strconv.Itoa(-number)), "")
	}
	for height := uint64(1); index.sources[0].firstHeight == 1; height++ {
		block := blocktest.NewBlock(height, int64(height), blocktest.NewBatch(height, packets...))
		index.AddBlock(0, block)
		index.AddBlock(1, block)
	}
	for b.Loop() {
		_, err := index.SearchAddress("kestrel", alice, 50)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(2*len(index.sources[0].segments)*len(packets)), "payments")
}
