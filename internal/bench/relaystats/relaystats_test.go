package relaystats

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/bench/report"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildHistory returns one block per entry of clientHeights, each committed 100 ms after its slot.
func buildHistory(blockInterval time.Duration, clientHeights ...uint64) (history blockHistory) {
	schedule := protocol.Schedule{GenesisTime: time.Unix(1_000_000, 0), BlockInterval: blockInterval}
	for index, clientHeight := range clientHeights {
		history.addBlock(schedule, schedule.GetSlotTime(uint64(index+1)).Add(100*time.Millisecond), clientHeight)
	}
	return history
}

func TestHeaderDelayCountsBlocksProposedAfterFinalization(t *testing.T) {
	// Osprey finalizes height 1 at 12.1 s, after Kestrel has proposed its sixth block.
	osprey := buildHistory(12*time.Second, 5, 11)
	require.Equal(t, 1, buildHistory(2*time.Second, 0, 0, 0, 0, 0, 0, 1, 1).countHeaderDelay(osprey, 1))
	kestrel := buildHistory(2*time.Second, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1)
	require.Equal(t, 3, kestrel.countHeaderDelay(osprey, 1))

	require.Equal(t, 1, osprey.countHeaderDelay(kestrel, 1), "a later header serves an earlier height")
	require.Equal(t, 1, osprey.countHeaderDelay(kestrel, 6))
	require.Equal(t, 2, buildHistory(12*time.Second, 4, 11).countHeaderDelay(kestrel, 5))
}

func TestRelayMessageWithoutAnEffectIsRedundant(t *testing.T) {
	header := protocol.BatchHeader{BatchID: protocol.BatchID{StreamID: 1, BatchIndex: 2}, PacketCount: 1}
	for _, kind := range []protocol.RelayKind{protocol.RelayHeader, protocol.RelayReceiveBatch, protocol.RelayTimeoutBatch, protocol.RelayPruneReceipts} {
		effects := countEffects([]protocol.Event{
			&protocol.BatchReceived{Batch: header, Credited: protocol.Bitmap{1}},
			&protocol.BatchSettled{Batch: header, Refunded: protocol.Bitmap{1}},
			&protocol.BatchSettled{Batch: header},
			&protocol.ReceiptsPruned{StreamID: 1},
		})
		message := protocol.RelayMessage{Kind: kind, Height: 9, Batch: header}
		item := protocol.BlockItem{Kind: protocol.ItemKind(kind), Envelope: message.Encode()}
		if item.Kind.HasBody() {
			item.Reference.Size = 5000
		}
		var totals itemTotals
		for expectedCount := range uint64(2) {
			require.NoError(t, totals.addItem(item.Encode(), effects))
			require.Equal(t, expectedCount, totals.redundantCount, kind)
		}
		bundle := protocol.BlockItem{Kind: protocol.ItemBundle, Body: []byte{1}}
		require.NoError(t, totals.addItem(bundle.Encode(), effects))
		require.EqualValues(t, 2*(len(item.Encode())+item.Reference.Size), totals.relayBytes, kind)
	}
}

func TestFeesAreAttributedToRelayersAndBehaviors(t *testing.T) {
	relayers := []*devnet.Process{
		{Name: "relayer/honest/0", Group: "honest", PublicKey: protocol.PublicKey{1}},
		{Name: "relayer/honest/1", Group: "honest", PublicKey: protocol.PublicKey{2}},
		{Name: "relayer/duplicate/0", Group: "duplicate", PublicKey: protocol.PublicKey{3}},
	}
	incomes := map[protocol.Address]float64{relayers[0].PublicKey.Address(): 80, relayers[2].PublicKey.Address(): 20}
	fees := summarizeFees(incomes, relayers)
	require.Equal(t, map[string]float64{"relayer/honest/0": 80, "relayer/honest/1": 0, "relayer/duplicate/0": 20}, fees.ByRelayer)
	require.Equal(t, &report.BehaviorFees{RelayerCount: 1, Total: 20, Mean: 20, Max: 20, RatioToHonest: new(0.5)}, fees.ByBehavior["duplicate"])
}

func TestEachPacketEarnsTheShareOfItsOwnFee(t *testing.T) {
	shares := relayShares{}
	shares.addBatches(map[protocol.BatchID][]protocol.Amount{{}: {protocol.NewAmount(7), protocol.NewAmount(30)}})
	require.EqualValues(t, 2, shares.sumShares(protocol.BatchID{}, protocol.Bitmap{0b01}))
	require.EqualValues(t, 2, shares.settleBatch(&protocol.BatchSettled{Acknowledged: protocol.Bitmap{0b01}}))
	require.EqualValues(t, 10, shares.settleBatch(&protocol.BatchSettled{Refunded: protocol.Bitmap{0b10}}))
	require.Empty(t, shares)
}

func TestItemsOfALyingEndpointAreNotCounted(t *testing.T) {
	host := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	block := host.CommitTransactions(host.SignOperation(0, host.BuildTransfer(1)))
	effects := blockEffects{header: host.SignHeader(host.GetHeaderTemplate(host.Height()))}
	require.True(t, effects.matchesItems(block.Items))
	require.False(t, effects.matchesItems(block.Items[1:]))
	require.False(t, effects.matchesItems(make([][]byte, 2)))
}
