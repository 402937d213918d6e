package relayer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// The backlog exceeds one listing, the capacity of a relay pool and three blocks.
func TestNewTransfersAreCreditedInTheNextSlotWhileABacklogDrains(t *testing.T) {
	if testing.Short() {
		t.Skip("sends 70,000 batches")
	}
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		const channelCount, blockCount = 1000, 70
		kestrel := network.Kestrel
		kestrel.SubmitOperations(slices.Repeat([]protocol.Operation{newOpenChannel(false)}, channelCount+1)...)
		for block := range blockCount {
			network.RunUntil(time.Duration(2+2*block) * time.Second)
			for channelID := range uint64(channelCount) {
				kestrel.SubmitTransfers(1+channelID, distantHeight)
			}
		}
		network.RunUntil(168 * time.Second)
		// Simulated validators share nothing, so only a single endpoint's pool becomes full.
		osprey := &network.BuildOptions().Network.Ledgers[1]
		osprey.Endpoints = osprey.Endpoints[:1]
		network.StartRelayer(relayer.Run)

		channelIDs := []uint64{0, channelCount + 1} // listed before and after the backlog
		for batchIndex, slot := range []time.Duration{180 * time.Second, 192 * time.Second} {
			network.RunUntil(slot - 4*time.Second)
			for _, channelID := range channelIDs {
				kestrel.SubmitTransfers(channelID, distantHeight+1)
			}
			network.RunUntil(slot)
			for _, channelID := range channelIDs {
				_, isCredited := network.Osprey.State().Channels().GetReceipt(protocol.BatchID{StreamID: channelID, BatchIndex: uint64(batchIndex)})
				require.True(t, isCredited, "channel %d at %s", channelID, slot)
			}
			require.Greater(t, kestrel.CountCredited(), 16_000*(batchIndex+1), "the backlog fills the rest of each block")
		}
	})
}
