package relayer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestExpiredPacketClosesOnlyItsOwnOrderedChannel(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		kestrel.SubmitOperations(newOpenChannel(true), newOpenChannel(true))
		// The second batch has nothing to credit, and the third has packets of both channels.
		for index, timeoutHeight := range []uint64{distantHeight, 2, distantHeight} {
			network.RunUntil(time.Duration(2+2*index) * time.Second)
			kestrel.SubmitTransfers(1, timeoutHeight)
		}
		kestrel.SubmitTransfers(2, distantHeight, distantHeight)
		network.RunUntil(24 * time.Second)
		network.StartRelayer(relayer.Run)
		network.RunUntil(36 * time.Second)
		require.Equal(t, 3, kestrel.CountCredited())

		network.RunUntil(60 * time.Second)
		network.RequireDrained()
		for channelID, expected := range map[uint64]bool{1: false, 2: true} {
			_, hasEnd := network.Osprey.State().Channels().GetChannelEnd(channelID)
			require.Equal(t, expected, hasEnd, "end of channel %d", channelID)
		}
	})
}

func TestDeclinedPacketIsRefundedAtItsTimeout(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		voucher := *network.Osprey.State().LedgerParameters().FindDenom("kestrel/ukes")
		voucher.FlowLimit = protocol.FlowLimit{WindowSeconds: 3600, MaxInflow: protocol.NewAmount(2)}
		network.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: voucher})
		network.StartRelayer(relayer.Run)
		network.Kestrel.SubmitTransfers(0, 6, 6)
		network.RunUntil(48 * time.Second)
		batch, _ := network.Kestrel.State().Channels().GetBatch(protocol.BatchID{StreamID: unorderedStream})
		require.Equal(t, protocol.Bitmap{0b01}, batch.Settled)

		network.RunUntil(72 * time.Second)
		require.Equal(t, 1, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestOnceLeavesADeclinedPacketUntilItsTimeout(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = true })
		network.Kestrel.SubmitTransfers(0, 10)
		for _, startTime := range []time.Duration{12 * time.Second, 132 * time.Second} {
			network.RunUntil(startTime)
			require.Equal(t, 1, network.Kestrel.State().Channels().LiveCounts().Packets)
			result := startOnce(t, network)
			network.RunUntil(startTime + 36*time.Second)
			require.Len(t, result, 1, "the relayer is still running")
			require.NoError(t, <-result)
		}
		network.RequireDrained()
	})
}

func TestVersion1StreamsDrainAfterTheUpgrade(t *testing.T) {
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		kestrel.SubmitOperations(newOpenChannel(true))
		network.RunUntil(2 * time.Second)
		kestrel.SubmitTransfers(0, distantHeight)
		kestrel.SubmitTransfers(1, distantHeight, 1, distantHeight)
		network.RunUntil(12 * time.Second)
		kestrel.Upgrade()
		network.StartRelayer(relayer.Run)
		network.RunUntil(36 * time.Second)
		require.Equal(t, 2, kestrel.CountCredited(), "between the activations")

		network.Osprey.Upgrade()
		network.RunUntil(48 * time.Second)
		kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(84 * time.Second)
		require.Equal(t, 3, kestrel.CountCredited())
		network.RequireDrained()
	})
}
