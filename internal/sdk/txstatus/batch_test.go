package txstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// The two ledgers are queried separately, so a receipt and a settlement can arrive in either order.
func TestReceiptAndSettlementGiveTheSameStatusInEitherOrder(t *testing.T) {
	credit, settlement := Milestone{Height: 5}, Milestone{Height: 8}
	applyReceipt := func(batch Batch) { batch.ApplyReceipt(protocol.Bitmap{0b0101}, credit) }
	applySettlement := func(batch Batch) {
		batch.ApplySettlement(&protocol.BatchSettled{Acknowledged: protocol.Bitmap{0b0001}, Refunded: protocol.Bitmap{0b0010}}, settlement)
	}
	expected := Batch{
		{PacketIndex: 0, State: StateAcknowledged, Credited: credit, Settled: settlement},
		{PacketIndex: 1, State: StateRefunded, Settled: settlement},
		{PacketIndex: 2, State: StateCredited, Credited: credit},
		{PacketIndex: 3, State: StateSaved, Declined: true},
	}
	for name, rules := range map[string][]func(Batch){
		"receipt first":    {applyReceipt, applySettlement},
		"settlement first": {applySettlement, applyReceipt},
	} {
		var batch Batch
		for packetIndex := range expected {
			batch = append(batch, &Status{PacketIndex: packetIndex, State: StateSaved})
		}
		for _, applyRule := range rules {
			applyRule(batch)
		}
		require.Equal(t, expected, batch, name)
	}
}
