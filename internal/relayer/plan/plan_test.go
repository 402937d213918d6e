package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

const orderedChannel = 1

func listBatch(id protocol.BatchID, timeoutHeights ...uint64) *proofrelayv1.OutgoingBatch {
	return &proofrelayv1.OutgoingBatch{
		ChannelId: id.StreamID, BatchIndex: id.BatchIndex, PacketCount: uint32(len(timeoutHeights)),
		TimeoutHeights: timeoutHeights, TimeoutRunLengths: slices.Repeat([]uint32{1}, len(timeoutHeights)),
	}
}

func buildBatch(t *testing.T, channelID, batchIndex uint64, timeoutHeights ...uint64) Batch {
	channel := &proofrelayv1.SendWatermark{Ordered: channelID == orderedChannel, ClosedAt: protocol.NeverClosed}
	batch, err := NewBatch(listBatch(protocol.BatchID{StreamID: channelID, BatchIndex: batchIndex}, timeoutHeights...), channel)
	require.NoError(t, err)
	return batch
}

func buildReceipt(channelID, batchIndex uint64, creditedCount int) Receipt {
	return Receipt{BatchID: protocol.BatchID{StreamID: channelID, BatchIndex: batchIndex}, CreditedCount: creditedCount}
}

// buildRoute returns complete listings at destination height 10.
func buildRoute(batches []Batch, receipts ...Receipt) *Route {
	return &Route{
		Batches:           Listing[Batch]{End: EndOfListing, Entries: batches},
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

func TestCountExpiredAgreesWithThePerPacketRule(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		listed := listBatch(protocol.BatchID{}, rapid.SliceOfN(rapid.Uint64Range(1, 9), 1, 12).Draw(t, "timeout_heights")...)
		listed.FirstSequence = 5
		channel := &proofrelayv1.SendWatermark{Ordered: rapid.Bool().Draw(t, "ordered"), ClosedAt: protocol.NeverClosed}
		if channel.Ordered && rapid.Bool().Draw(t, "closed") {
			channel.ClosedAt = rapid.Uint64Range(0, 20).Draw(t, "closed_at")
		}
		batch, err := NewBatch(listed, channel)
		require.NoError(t, err)
		for height := range uint64(11) {
			expected := 0
			for index, timeoutHeight := range listed.TimeoutHeights {
				if height >= timeoutHeight || listed.FirstSequence+uint64(index) >= channel.ClosedAt || (channel.Ordered && expected > 0) {
					expected++
				}
			}
			require.Equal(t, expected, batch.CountExpired(height), "height %d", height)
		}
	})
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
	route := buildRoute([]Batch{buildBatch(t, 0, 0, 5, 99), buildBatch(t, 0, 1, 10, 11), buildBatch(t, 0, 2, 11), refunded}, buildReceipt(0, 0, 1))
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
	route.Batches.Start, route.Batches.End = protocol.BatchID{BatchIndex: 3}, protocol.BatchID{StreamID: 2}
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
		if batch, err := NewBatch(listed, &proofrelayv1.SendWatermark{Ordered: isOrdered, ClosedAt: closedAt}); err == nil {
			require.Equal(t, batch.PacketCount, batch.CountExpired(protocol.NeverClosed))
			require.LessOrEqual(t, len(batch.expiries), protocol.MaxBatchPackets+1)
		}
	})
}
