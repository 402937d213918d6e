package relayer_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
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
		for index, expectedErr := range []error{relayer.ErrUnsettled, nil} {
			startTime := time.Duration(12+120*index) * time.Second
			network.RunUntil(startTime)
			require.Equal(t, 1, network.Kestrel.State().Channels().LiveCounts().Packets)
			result := startOnce(t, network)
			network.RunUntil(startTime + 36*time.Second)
			require.Len(t, result, 1, "the relayer is still running")
			require.ErrorIs(t, <-result, expectedErr)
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

func TestDeclinedPacketKeepsOnlyItsOwnReceipt(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		synctest.Test(t, func(t *testing.T) {
			network := relayertest.NewNetworkWith(t, ledgertest.Options{Version: version})
			kestrel, osprey := network.Kestrel, network.Osprey
			osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
			options := network.AddGateway(func(options relayproxy.Options) http.Handler { return relayproxy.New(t.Context(), options) })
			network.StartRelayer(func(ctx context.Context, _ relayer.Options) error { return relayer.Run(ctx, options) })
			submitDeclinedTransfer(kestrel, 0, 12)
			kestrel.SubmitTransfers(0, distantHeight)
			network.RunUntil(24 * time.Second)
			if version == protocol.Version2 {
				kestrel.Upgrade()
				osprey.Upgrade()
			}
			for index := range 3 {
				kestrel.SubmitTransfers(0, distantHeight)
				network.RunUntil(time.Duration(26+2*index) * time.Second)
			}
			network.RunUntil(72 * time.Second)
			require.Equal(t, 1, osprey.State().Channels().LiveCounts().Receipts)
			receipt, _ := osprey.State().Channels().GetReceipt(protocol.BatchID{StreamID: unorderedStream})
			require.Equal(t, protocol.Bitmap{0b10}, receipt.Credited, "clients need it while the source has the commitment")

			// The refund follows height 12, and the pruning is in the next block.
			network.RunUntil(72*time.Second + time.Duration(13-osprey.Height())*12*time.Second)
			require.Equal(t, 4, kestrel.CountCredited())
			network.RequireDrained()
		})
	}
}

func submitDeclinedTransfer(source *relayertest.Ledger, channelID, timeoutHeight uint64) {
	transfer := source.BuildTransfer(1)
	transfer.Denom = "uusd"
	transfer.ChannelID = channelID
	transfer.TimeoutHeight = timeoutHeight
	source.SubmitOperations(transfer)
}

func recoverClientAt(host *relayertest.Ledger, height uint64) {
	host.CommitGovernance(protocol.Governance{Action: protocol.ActionFreezeClient})
	host.CommitGovernance(protocol.Governance{Action: protocol.ActionRecoverClient, Validators: host.Counterparty.State().Validators(), Height: height})
}

func TestDeclinedPacketStopsNoOtherChannelOfAnEarlierEpoch(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		network.Osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
		kestrel.SubmitOperations(newOpenChannel(true), newOpenChannel(true), newOpenChannel(true))
		network.RunUntil(2 * time.Second)
		submitDeclinedTransfer(kestrel, 1, distantHeight)
		network.RunUntil(4 * time.Second)
		kestrel.SubmitOperations(&protocol.CloseChannel{ChannelID: 2, FeeDenom: "ukes", Fee: kestrel.BuildTransfer(1).Fee})
		network.RunUntil(6 * time.Second)
		kestrel.SubmitTransfers(3, distantHeight)
		network.RunUntil(8 * time.Second)
		// The new epoch deletes the undelivered batch of channel 2's marker.
		recoverClientAt(network.Osprey, kestrel.Height())
		kestrel.CommitLatestHeader()

		network.StartRelayer(relayer.Run)
		network.RunUntil(60 * time.Second)
		require.Equal(t, 1, kestrel.CountCredited())
	})
}

func TestOrderedStreamContinuesAfterItsEpochReturns(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		kestrel, osprey := network.Kestrel, network.Osprey
		kestrel.SubmitOperations(newOpenChannel(true))
		network.RunUntil(2 * time.Second)
		recoverClientAt(osprey, kestrel.Height())
		kestrel.CommitLatestHeader()
		recoverClientAt(kestrel, 0)
		// This header precedes Osprey's recovery. Leaving the epoch deletes the undelivered batch of a marker.
		kestrel.CommitRelays(kestrel.FetchHeader(1))
		kestrel.CommitLatestHeader()

		kestrel.SubmitOperations(newOpenChannel(true))
		network.RunUntil(4 * time.Second)
		kestrel.SubmitTransfers(2, distantHeight)
		network.StartRelayer(relayer.Run)
		network.RunUntil(60 * time.Second)
		require.Equal(t, 1, kestrel.CountCredited())
		network.RequireDrained()
	})
}
