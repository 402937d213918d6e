package relayer_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	distantHeight   = relayertest.DistantHeight
	unorderedStream = protocol.FirstSharedStreamID
)

func simulateNetwork(t *testing.T, test func(t *testing.T, network *relayertest.Network)) {
	synctest.Test(t, func(t *testing.T) { test(t, relayertest.NewNetwork(t)) })
}

// simulateVersion1Network cuts batches per channel, so that few transfers make a backlog of many batches.
func simulateVersion1Network(t *testing.T, test func(t *testing.T, network *relayertest.Network)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, relayertest.NewNetworkWith(t, ledgertest.Options{Version: protocol.Version1}))
	})
}

func newOpenChannel(isOrdered bool) protocol.Operation {
	return &protocol.OpenChannel{Ordered: isOrdered, FeeDenom: "ukes", Fee: protocol.NewAmount(ledgertest.MinimumFee)}
}

func TestTransfersAreCreditedInTheNextSlotThenSettledAndPruned(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.StartRelayer(relayer.Run)
		network.RunUntil(20 * time.Second)
		network.Kestrel.SubmitTransfers(0, distantHeight, distantHeight)
		network.Osprey.SubmitTransfers(0, distantHeight)

		network.RunUntil(24 * time.Second)
		require.Equal(t, 2, network.Kestrel.CountCredited())
		network.RunUntil(26 * time.Second)
		require.Equal(t, 1, network.Osprey.CountCredited())
		network.RunUntil(38 * time.Second)
		network.RequireDrained()
		require.EqualValues(t, 2, network.Osprey.GetBalance(ledgertest.RelayerAddress, "kestrel/ukes"), "delivery fees")
		require.EqualValues(t, 2, network.Kestrel.GetBalance(ledgertest.RelayerAddress, "ukes"), "settlement fees")
	})
}

func TestFirstBlockOfTheDestinationCreditsEarlierTransfers(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.StartRelayer(relayer.Run)
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		require.Equal(t, 1, network.Kestrel.CountCredited())
	})
}

func TestIdleRelayerKeepsLightClientsCurrentWithFewRequests(t *testing.T) {
	// Fork checks follow at random intervals, so the limit applies to the mean of several runs.
	const runCount = 5
	var totalCount int64
	for range runCount {
		simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
			var requestCount atomic.Int64
			network.SetInterceptor(func(context.Context, proto.Message) { requestCount.Add(1) })
			network.StartRelayer(relayer.Run)
			network.RunUntil(122 * time.Second)
			require.EqualValues(t, 10, network.Kestrel.State().Client().LatestHeight())
			require.EqualValues(t, 59, network.Osprey.State().Client().LatestHeight())
			totalCount += requestCount.Load()
		})
	}
	t.Logf("%d requests in 122 s", totalCount/runCount)
	require.Less(t, totalCount, int64(runCount*122*10))
}

func TestExpiredPacketsAreRefunded(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.Kestrel.SubmitTransfers(0, 2, 2)
		network.RunUntil(2 * time.Second)
		network.Kestrel.SubmitTransfers(0, 2, distantHeight, 3)
		network.RunUntil(24 * time.Second)
		network.StartRelayer(relayer.Run)

		network.RunUntil(26 * time.Second)
		require.Equal(t, "4", network.Kestrel.GetBlock(13).GetSupply("ukes").Escrowed.String(), "amount and delivery fee of two unexpired packets")
		network.RunUntil(48 * time.Second)
		require.Equal(t, 1, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestExpiredPacketOfOrderedChannelRefundsAllLaterPackets(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.Kestrel.SubmitOperations(newOpenChannel(true))
		for index, timeoutHeights := range [][]uint64{{distantHeight}, {distantHeight, 2, distantHeight}, {distantHeight}} {
			network.RunUntil(time.Duration(2+2*index) * time.Second)
			network.Kestrel.SubmitTransfers(1, timeoutHeights...)
		}
		network.RunUntil(24 * time.Second)
		network.StartRelayer(relayer.Run)
		network.RunUntil(48 * time.Second)
		require.Equal(t, 2, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestKnownMessageIsDownloadedOnlyBesideItsFirstOffer(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		var offerCount, downloadCount atomic.Int64
		network.SetInterceptor(func(ctx context.Context, response proto.Message) {
			answerKnown(ctx, response)
			delayOffers(ctx, response)
			switch response := response.(type) {
			case *proofrelayv1.OfferRelayResponse:
				offerCount.Add(1)
			case *proofrelayv1.GetRelayMessagesResponse:
				downloadCount.Add(int64(len(response.GetMessages())))
			}
		})
		network.StartRelayer(relayer.Run)
		network.RunUntil(12 * time.Second)
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(36 * time.Second)
		require.EqualValues(t, 1, downloadCount.Load())
		require.Greater(t, offerCount.Load(), int64(18), "a known message is offered again after every block")
	})
}

func TestLateRelayerFollowsMoreSetChangesThanOneRequestHolds(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		for change := range 70 {
			update := kestrel.BuildGovernance(protocol.ActionUpdateValidators, kestrel.DeriveValidators(4+4*change, 4), 0)
			require.Empty(t, kestrel.CommitTransactions(kestrel.SignOperation(0, update)).Skipped)
			kestrel.CommitEmptyBlocks(2)
		}
		kestrel.SubmitTransfers(0, distantHeight)
		network.StartRelayer(relayer.Run)
		network.RunUntil(72 * time.Second)
		require.Equal(t, 1, kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestForgedHeaderFreezesTheLightClient(t *testing.T) {
	for name, forgedHeight := range map[string]uint64{"past height": 1, "future height": 4} {
		t.Run(name, func(t *testing.T) {
			simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
				network.RunUntil(24 * time.Second)
				forged := network.Osprey.GetHeaderTemplate(1)
				forged.Height, forged.Items = forgedHeight, [][]byte{network.Osprey.ForgeHeader(1, protocol.Trailer{ProtocolRoot: protocol.Hash{1}}).Trailer.Encode()}
				network.Kestrel.CommitRelays(network.Kestrel.PrepareHeader(network.Osprey.SignHeader(forged)))
				network.StartRelayer(relayer.Run)
				network.RunUntil(72 * time.Second)
				require.True(t, network.Kestrel.State().Client().IsFrozen())
				require.False(t, network.Osprey.State().Client().IsFrozen())
			})
		})
	}
}

func TestBacklogLargerThanOneListingIsSettled(t *testing.T) {
	if testing.Short() {
		t.Skip("relays 36,000 batches")
	}
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		const channelCount, blockCount = 1000, 36
		network.Kestrel.SubmitOperations(slices.Repeat([]protocol.Operation{newOpenChannel(true)}, channelCount)...)
		for block := range blockCount {
			network.RunUntil(time.Duration(2+2*block) * time.Second)
			for channelID := range uint64(channelCount) {
				network.Kestrel.SubmitTransfers(1+channelID, distantHeight)
			}
		}
		network.RunUntil(84 * time.Second)
		network.StartRelayer(relayer.Run)
		network.RunUntil(300 * time.Second)
		require.Equal(t, channelCount*blockCount, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func startOnce(t *testing.T, network *relayertest.Network) <-chan error {
	options := network.BuildOptions()
	result := make(chan error, 1)
	options.Once = true
	go func() { result <- relayer.Run(t.Context(), options) }()
	return result
}

func TestOnceReturnsWhenEarlierTransfersAreSettledDespiteTrafficAndLies(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.Kestrel.Validators[0].SetInterceptor(hideEntries)
		network.Kestrel.Validators[1].SetInterceptor(hideEntries)
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		result := startOnce(t, network)
		for offset := 14 * time.Second; len(result) == 0; offset += 2 * time.Second {
			require.Less(t, offset, 5*time.Minute)
			network.Kestrel.SubmitTransfers(0, distantHeight)
			network.RunUntil(offset)
		}
		require.NoError(t, <-result)
		receiveState, _ := network.Osprey.State().Channels().GetReceiveState(unorderedStream)
		require.Positive(t, receiveState.PrunedBelow)
	})
}

func TestOnceFailsWhenALightClientIsFrozen(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		network.Osprey.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		forged := network.Osprey.ForgeHeader(1, protocol.Trailer{ProtocolRoot: protocol.Hash{1}})
		network.Kestrel.CommitRelays(network.Kestrel.PrepareEvidence(network.Osprey.GetBlock(1).Header, forged))
		result := startOnce(t, network)
		network.RunUntil(16 * time.Second)
		require.ErrorIs(t, <-result, relayer.ErrFrozen)
	})
}

func TestFeeReceiversNeedOneAddressPerLedger(t *testing.T) {
	network := relayertest.NewNetwork(t).BuildOptions().Network
	kestrel := protocol.FormatAddress("kestrel", protocol.Address{1})
	osprey := protocol.FormatAddress("osprey", protocol.Address{2})
	feeReceivers, err := relayer.ParseFeeReceivers(network, []string{osprey, kestrel})
	require.NoError(t, err)
	require.Equal(t, map[string]protocol.Address{"kestrel": {1}, "osprey": {2}}, feeReceivers)

	for expected, addresses := range map[string][]string{
		`no address of ledger "osprey"`:      {kestrel},
		`second address of ledger "kestrel"`: {kestrel, osprey, kestrel},
		`ledger "heron" is not in`:           {protocol.FormatAddress("heron", protocol.Address{})},
		"is the all-zero address":            {kestrel, protocol.FormatAddress("osprey", protocol.Address{})},
		"valid checksum":                     {kestrel + "x", osprey},
	} {
		_, err := relayer.ParseFeeReceivers(network, addresses)
		require.ErrorContains(t, err, expected)
	}
}
