package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRefundsOfSeveralBatchesFillTheirEventsInOrder(t *testing.T) {
	const packetCount = protocol.MaxEventEntries - 300
	f := newFixture(t)
	type entry struct {
		id          protocol.BatchID
		isRefund    bool
		packetIndex int
	}
	var expected []entry
	for range 3 {
		id := f.sendBatch(0, slices.Repeat([]uint64{2}, packetCount)...)
		for index := range packetCount {
			expected = append(expected, entry{id: id, isRefund: true, packetIndex: index})
		}
		expected = append(expected, entry{id: id})
	}
	f.Osprey.CommitEmptyBlocks(2)
	var actual [][]entry
	for _, event := range ledgertest.DecodeEvents[*protocol.SettlementsPaid](t, f.Kestrel.CommitRelays(f.Kestrel.ListPendingRelays()...)) {
		var entries []entry
		for _, payment := range event.Payments {
			entries = append(entries, entry{id: payment.BatchID, isRefund: payment.IsRefund, packetIndex: payment.PacketIndex})
		}
		actual = append(actual, entries)
	}
	require.Equal(t, slices.Collect(slices.Chunk(expected, protocol.MaxEventEntries)), actual)
}

func TestSecondTimeoutOfABatchInOneBlockRefundsOnlyTheRest(t *testing.T) {
	f := newFixture(t)
	id := f.sendBatch(0, 2, 3)
	f.Osprey.CommitEmptyBlocks(2)
	first := f.fetchTimeout(id)
	f.Osprey.CommitEmptyBlocks(1)
	events := ledgertest.DecodeEvents[*protocol.SettlementsPaid](t, f.Kestrel.CommitRelays(first, f.fetchTimeout(id)))
	refunds := slices.DeleteFunc(events[0].Payments, func(payment protocol.SettlementPayment) bool { return !payment.IsRefund })
	require.Len(t, refunds, 2)
	require.Equal(t, []int{0, 1}, []int{refunds[0].PacketIndex, refunds[1].PacketIndex})
}
