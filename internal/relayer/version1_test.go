package relayer_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func setVoucherPaused(network *relayertest.Network, isPaused bool) {
	network.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = isPaused })
}

// pauseVersion1Transfers saves two batches of an ordered channel and one of channel 0, upgrades to version 2, and pauses
// their denom on Osprey.
func pauseVersion1Transfers(network *relayertest.Network) {
	kestrel := network.Kestrel
	kestrel.SubmitOperations(newOpenChannel(true))
	kestrel.SubmitTransfers(0, math.MaxUint64)
	for index := range 2 {
		network.RunUntil(time.Duration(2+2*index) * time.Second)
		kestrel.SubmitTransfers(1, math.MaxUint64)
	}
	network.RunUntil(6 * time.Second)
	kestrel.Upgrade()
	network.Osprey.Upgrade()
	setVoucherPaused(network, true)
}

// declineVersion1Transfers delivers the first batch of both channels, as a proposer of release 0.2.0 does.
func declineVersion1Transfers(network *relayertest.Network) {
	for streamID := range uint64(2) {
		key := protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: streamID}
		network.Osprey.CommitRelays(network.Osprey.FetchRelay(key, network.Kestrel.Height()))
	}
}

func requireOnceResult(t *testing.T, network *relayertest.Network, startTime time.Duration, expectedErr error) {
	t.Helper()
	network.RunUntil(startTime)
	result := startOnce(t, network)
	network.RunUntil(startTime + 48*time.Second)
	require.Len(t, result, 1, "the relayer is still running")
	require.ErrorIs(t, <-result, expectedErr)
}

func TestOnceLeavesBlockedVersion1BatchesUntilThePauseEnds(t *testing.T) {
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		pauseVersion1Transfers(network)
		requireOnceResult(t, network, 12*time.Second, relayer.ErrUnsettled)
		require.Zero(t, network.Kestrel.CountCredited())

		setVoucherPaused(network, false)
		requireOnceResult(t, network, 72*time.Second, nil)
		require.Equal(t, 3, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestOnceLeavesDeclinedVersion1Batches(t *testing.T) {
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		pauseVersion1Transfers(network)
		declineVersion1Transfers(network)
		requireOnceResult(t, network, 12*time.Second, relayer.ErrUnsettled)
		require.Equal(t, 3, network.Kestrel.State().Channels().LiveCounts().Packets)
	})
}
