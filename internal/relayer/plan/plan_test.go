package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// orderedChannel is a stream of version 1.
	orderedChannel  = 1
	unorderedStream = protocol.FirstSharedStreamID
	orderedStream   = unorderedStream + 1
	retiredStream   = orderedStream + 2
)

func listBatch(id protocol.BatchID, timeoutHeights ...uint64) *proofrelayv1.OutgoingBatch {
	return &proofrelayv1.OutgoingBatch{
		StreamId: id.StreamID, BatchIndex: id.BatchIndex, PacketCount: uint32(len(timeoutHeights)),
		TimeoutHeights: timeoutHeights, TimeoutRunLengths: slices.Repeat([]uint32{1}, len(timeoutHeights)),
	}
}

func buildBatch(t *testing.T, streamID, batchIndex uint64, timeoutHeights ...uint64) Batch {
	channel := &proofrelayv1.SendWatermark{Ordered: streamID%2 == 1, NeedsReceipt: streamID == orderedStream}
	batch, err := NewBatch(listBatch(protocol.BatchID{StreamID: streamID, BatchIndex: batchIndex}, timeoutHeights...), channel)
	require.NoError(t, err)
	return batch
}

func buildReceipt(streamID, batchIndex uint64, creditedCount int) Receipt {
	credited := protocol.Bitmap{1<<creditedCount - 1}
	return Receipt{BatchID: protocol.BatchID{StreamID: streamID, BatchIndex: batchIndex}, Receipt: protocol.Receipt{Credited: credited}}
}

// buildRoute returns complete listings at destination height 10.
func buildRoute(batches []Batch, receipts ...Receipt) *Route {
	return &Route{
		Batches:           BatchListing{Listing: Listing[Batch]{End: EndOfListing, Entries: batches}},
		Receipts:          Listing[Receipt]{End: EndOfListing, Entries: receipts},
		DestinationHeight: 10,
	}
}

// summarizeTasks returns each task's channel, index and progress.
func summarizeTasks(tasks []Task) (summaries [][3]uint64) {
	for _, task := range tasks {
		summaries = append(summaries, [3]uint64{task.Key.StreamID, task.Key.Index, task.Progress})
	}
	return summaries
}

func TestProgressAgreesWithThePerPacketRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		listed := listBatch(protocol.BatchID{}, rapid.SliceOfN(rapid.Uint64Range(0, 9), 8, 8).Draw(t, "timeout_heights")...)
		listed.Settled = []byte{rapid.Byte().Draw(t, "settled")}
		receipt := &Receipt{Receipt: protocol.Receipt{Credited: []byte{rapid.Byte().Draw(t, "credited")}}}
		batch, err := NewBatch(listed, new(proofrelayv1.SendWatermark))
		require.NoError(t, err)
		for height := range uint64(11) {
			expected := protocol.Bitmap{listed.Settled[0] | receipt.Credited[0]}
			for index, timeoutHeight := range listed.TimeoutHeights {
				if height >= timeoutHeight {
					expected.Set(index)
				}
			}
			require.Equal(t, expected.Count(), batch.computeProgress(receipt, height), "height %d", height)
		}
	})
}

func TestOrderedStreamCarriesBatchesWithNothingToCredit(t *testing.T) {
	marker := buildBatch(t, orderedStream, 1, 0)
	marker.SettledCount = 1
	marker.settled = protocol.Bitmap{1}
	batches := []Batch{buildBatch(t, orderedStream, 0, 5), marker, buildBatch(t, orderedStream, 2, 99)}
	expected := [][3]uint64{{orderedStream, 0}, {orderedStream, 1}, {orderedStream, 2}}
	require.Equal(t, expected, summarizeTasks(buildRoute(batches).ListDeliveries()))
	require.Equal(t, [][3]uint64{{orderedStream, 0, 1}}, summarizeTasks(buildRoute(batches).ListSettlements()))

	received := buildRoute(batches, buildReceipt(orderedStream, 0, 0), buildReceipt(orderedStream, 1, 0))
	require.Equal(t, expected[2:], summarizeTasks(received.ListDeliveries()))
	require.Equal(t, [][3]uint64{{orderedStream, 0, 2}, {orderedStream, 1, 2}}, summarizeTasks(received.ListSettlements()))
}

func TestReceiptOfAnotherCommitmentSettlesOnlyExpiredPackets(t *testing.T) {
	forked := buildReceipt(unorderedStream, 1, 2)
	forked.Commitment = protocol.Hash{1}
	unsent := buildReceipt(unorderedStream, 2, 1)
	route := buildRoute([]Batch{buildBatch(t, unorderedStream, 1, 5, 99)}, buildReceipt(unorderedStream, 0, 1), forked, unsent)
	route.Batches.SharedStreams = map[uint64]protocol.SendState{unorderedStream: {SettledBelow: 1, NextBatchIndex: 2}}
	require.Equal(t, [][3]uint64{{unorderedStream, 1, 1}}, summarizeTasks(route.ListSettlements()))
	require.Equal(t, [][3]uint64{{unorderedStream, 0, 1}}, summarizeTasks(route.ListPrunings()))
	require.Equal(t, []Receipt{forked, unsent}, route.ListConflictingReceipts())
}

func TestOnlyABatchWithAReceiptIsRefundedAtTheMaxDeclinedTimeoutHeight(t *testing.T) {
	route := buildRoute([]Batch{buildBatch(t, 0, 0, 99, 99), buildBatch(t, 0, 1, 99)}, buildReceipt(0, 0, 0))
	for index := range route.Batches.Entries {
		route.Batches.Entries[index].maxDeclinedTimeoutHeight = route.DestinationHeight + 1
	}
	require.Empty(t, route.ListSettlements())
	route.DestinationHeight++
	require.Equal(t, [][3]uint64{{0, 0, 2}}, summarizeTasks(route.ListSettlements()))
}

func TestPruningMovesARetiredStreamPastUndeliveredBatches(t *testing.T) {
	oldest := buildBatch(t, retiredStream, 4, 99)
	oldest.IsOldest = true
	require.Equal(t, [][3]uint64{{retiredStream, 0, 4}}, summarizeTasks(buildRoute([]Batch{oldest}).ListPrunings()))
}

func TestOnlyDeletedBatchesAreSkipped(t *testing.T) {
	listing := buildRoute([]Batch{buildBatch(t, unorderedStream, 0, 99), buildBatch(t, unorderedStream, 9000, 99)}).Batches
	listing.SharedStreams = map[uint64]protocol.SendState{unorderedStream: {NextBatchIndex: 9500}}
	for index, expected := range map[uint64]uint64{0: 0, 2048: 9000, 9000: 9000, 9001: 9500, 9600: 9600} {
		require.Equal(t, expected, listing.SkipDeleted(protocol.BatchID{StreamID: unorderedStream, BatchIndex: index}).BatchIndex)
	}
	require.Equal(t, EndOfListing, listing.SkipDeleted(EndOfListing))
}

func TestDeliveriesComeEarliestDeadlineFirstButOrderedChannelsInOrder(t *testing.T) {
	route := buildRoute([]Batch{
		buildBatch(t, 0, 0, 90), buildBatch(t, 0, 1, 11), buildBatch(t, 0, 2, 11, 12), buildBatch(t, 0, 3, 50), buildBatch(t, 0, 4, 50),
		buildBatch(t, orderedChannel, 0, 99), buildBatch(t, orderedChannel, 1, 20),
	}, buildReceipt(0, 4, 1))
	require.Equal(t, [][3]uint64{{0, 2}, {1, 0}, {1, 1}, {0, 3}, {0, 0}}, summarizeTasks(route.ListDeliveries()))
}

func TestOrderedDeliveriesStopAfterAnUncreditedPacket(t *testing.T) {
	batches := []Batch{buildBatch(t, orderedChannel, 0, 99, 5), buildBatch(t, orderedChannel, 1, 99)}
	require.Equal(t, [][3]uint64{{1, 0}}, summarizeTasks(buildRoute(batches).ListDeliveries()))
	require.Empty(t, buildRoute(batches, buildReceipt(orderedChannel, 0, 1)).ListDeliveries())
	require.Equal(t, [][3]uint64{{1, 1}}, summarizeTasks(buildRoute(batches, buildReceipt(orderedChannel, 0, 2)).ListDeliveries()))
}

func TestSettlementsMustSettleAnotherPacket(t *testing.T) {
	refunded := buildBatch(t, 0, 3, 5, 99)
	refunded.SettledCount = 1
	refunded.settled = protocol.Bitmap{1}
	route := buildRoute([]Batch{buildBatch(t, 0, 0, 99, 5), buildBatch(t, 0, 1, 10, 11), buildBatch(t, 0, 2, 11), refunded}, buildReceipt(0, 0, 1))
	tasks := route.ListSettlements()
	require.Equal(t, [][3]uint64{{0, 0, 2}, {0, 1, 1}}, summarizeTasks(tasks))
	require.Equal(t, protocol.RelayAcknowledgeBatch, tasks[0].Key.Kind)
	require.Equal(t, protocol.RelayTimeoutBatch, tasks[1].Key.Kind)
}

func TestPruningStopsAtTheOldestUnsettledBatch(t *testing.T) {
	route := buildRoute([]Batch{buildBatch(t, 0, 2, 99), buildBatch(t, 3, 0, 99)},
		buildReceipt(0, 0, 1), buildReceipt(0, 1, 1), buildReceipt(0, 3, 1), buildReceipt(2, 7, 1), buildReceipt(3, 0, 1))
	require.Equal(t, [][3]uint64{{0, 0, 2}, {2, 0, 8}}, summarizeTasks(route.ListPrunings()))
}

func TestAbsenceOutsideAListingMeansNothing(t *testing.T) {
	route := buildRoute([]Batch{buildBatch(t, 0, 4, 5, 99)})
	route.Receipts.End = protocol.BatchID{BatchIndex: 4}
	require.Empty(t, route.ListDeliveries())
	require.Empty(t, route.ListSettlements())

	route = buildRoute(nil, buildReceipt(0, 4, 1), buildReceipt(2, 0, 1))
	route.Batches.Start = protocol.BatchID{BatchIndex: 3}
	route.Batches.End = protocol.BatchID{StreamID: 2}
	require.Empty(t, route.ListPrunings())
}

func FuzzNewBatch(f *testing.F) {
	for _, seed := range []*proofrelayv1.OutgoingBatch{
		listBatch(protocol.BatchID{}, 7, 3, 7), {}, {PacketCount: 2, TimeoutHeights: []uint64{0, 1}, TimeoutRunLengths: []uint32{0, 2}, Settled: []byte{1}},
	} {
		encoded, err := proto.Marshal(seed)
		require.NoError(f, err)
		f.Add(encoded, true, uint64(1))
		f.Add(encoded, false, protocol.NeverClosed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, isOrdered bool, closedAt uint64) {
		listed := new(proofrelayv1.OutgoingBatch)
		if proto.Unmarshal(encoded, listed) != nil {
			return
		}
		watermark := &proofrelayv1.SendWatermark{Ordered: isOrdered, ClosedAt: closedAt}
		alloctest.RequireBounded(t, len(encoded), func() { _, _ = NewBatch(listed, watermark) })
		if batch, err := NewBatch(listed, watermark); err == nil {
			require.Equal(t, batch.PacketCount, batch.CountExpired(protocol.NeverClosed))
			require.LessOrEqual(t, batch.computeProgress(new(Receipt), closedAt), batch.PacketCount)
		}
	})
}
