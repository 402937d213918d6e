package relayer_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/gateway/relayproxy"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func listBatchesAsDeclined(_ context.Context, response proto.Message) {
	listing, _ := response.(*proofrelayv1.ListOutgoingBatchesResponse)
	for _, batch := range listing.GetBatches() {
		batch.ReceiptProven = true
	}
}

func startOnceThroughGateway(t *testing.T, network *relayertest.Network) <-chan error {
	options := network.AddGateway(func(options relayproxy.Options) http.Handler { return relayproxy.New(t.Context(), options) })
	options.Once = true
	result := make(chan error, 1)
	go func() { result <- relayer.Run(t.Context(), options) }()
	return result
}

// requireOnceDrainsThroughGateway relays one transfer through an honest gateway, while one validator of each ledger
// applies intercept. Both ledgers must be drained in the slot in which the relayer returns.
func requireOnceDrainsThroughGateway(t *testing.T, version protocol.Version, intercept relayertest.Interceptor) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetworkWith(t, ledgertest.Options{Version: version})
		network.Kestrel.Validators[0].SetInterceptor(intercept)
		network.Osprey.Validators[0].SetInterceptor(intercept)
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		result := startOnceThroughGateway(t, network)
		for offset := 14 * time.Second; len(result) == 0; offset += 2 * time.Second {
			require.Less(t, offset, 5*time.Minute)
			network.RunUntil(offset)
		}
		require.NoError(t, <-result)
		require.Equal(t, 1, network.Kestrel.CountCredited())
		network.RequireDrained()
	})
}

func TestOnceIgnoresOneValidatorsListingsBehindAGateway(t *testing.T) {
	hideReceipts := func(ctx context.Context, response proto.Message) {
		if _, isReceiptListing := response.(*proofrelayv1.ListReceiptsResponse); isReceiptListing {
			hideEntries(ctx, response)
		}
	}
	for name, intercept := range map[string]relayertest.Interceptor{
		"hidden entries": hideEntries, "hidden receipts": hideReceipts, "false decline": listBatchesAsDeclined,
	} {
		for _, version := range []protocol.Version{protocol.Version1, protocol.Version2, protocol.Version3, protocol.Version4} {
			t.Run(fmt.Sprintf("%s on version %d", name, version), func(t *testing.T) {
				requireOnceDrainsThroughGateway(t, version, intercept)
			})
		}
	}
}

func TestOnceReportsADeclinedPacketThatOneValidatorHidesBehindAGateway(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3, protocol.Version4} {
		synctest.Test(t, func(t *testing.T) {
			network := relayertest.NewNetworkWith(t, ledgertest.Options{Version: version})
			network.Osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
			network.Kestrel.Validators[0].SetInterceptor(hideEntries)
			submitDeclinedTransfer(network.Kestrel, 0, distantHeight)
			network.RunUntil(2 * time.Second)
			network.Kestrel.SubmitTransfers(0, distantHeight)
			network.RunUntil(12 * time.Second)
			result := startOnceThroughGateway(t, network)
			for offset := 14 * time.Second; len(result) == 0; offset += 2 * time.Second {
				require.Less(t, offset, 2*time.Minute)
				network.Kestrel.SubmitTransfers(0, distantHeight)
				network.RunUntil(offset)
			}
			require.ErrorIs(t, <-result, relayer.ErrUnsettled)
			_, isInFlight := network.Kestrel.State().Channels().GetBatch(protocol.BatchID{StreamID: unorderedStream, BatchIndex: 1})
			require.False(t, isInFlight, "the batch behind the declined one")
		})
	}
}

func TestOnceVerifiesManyHeldStreamsConcurrently(t *testing.T) {
	const channelCount = 32
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		for range channelCount {
			network.Kestrel.SubmitOperations(newOpenChannel(false))
		}
		network.RunUntil(2 * time.Second)
		for index := range uint64(channelCount) {
			network.Kestrel.SubmitTransfers(index+1, distantHeight)
		}
		network.RunUntil(6 * time.Second)
		network.Kestrel.Upgrade()
		network.Osprey.Upgrade()
		setVoucherPaused(network, true)
		network.SetInterceptor(func(ctx context.Context, response proto.Message) {
			if _, isProof := response.(*proofrelayv1.GetStateProofResponse); isProof {
				_ = poll.Sleep(ctx, 400*time.Millisecond)
			}
		})
		network.RunUntil(12 * time.Second)
		result := startOnce(t, network)
		network.RunUntil(132 * time.Second)
		require.Len(t, result, 1, "with sequential proofs the run ends at 192 s")
		require.ErrorIs(t, <-result, relayer.ErrUnsettled)
	})
}

// simulateEachVersion runs test on a network of each protocol version from firstVersion on.
func simulateEachVersion(t *testing.T, firstVersion protocol.Version, test func(t *testing.T, network *relayertest.Network)) {
	for version := firstVersion; version <= protocol.LatestVersion; version++ {
		t.Run(fmt.Sprintf("version %d", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, relayertest.NewNetworkWith(t, ledgertest.Options{Version: version})) })
		})
	}
}

// delayMessages makes the validators of host refuse all offers, as a backlog does. Validator 0 also applies falsify.
func delayMessages(host *relayertest.Ledger, falsify relayertest.Interceptor) {
	for _, validator := range host.Validators {
		validator.SetInterceptor(answerKnown)
	}
	host.Validators[0].SetInterceptor(func(ctx context.Context, response proto.Message) {
		answerKnown(ctx, response)
		falsify(ctx, response)
	})
}

func requireOnceAwaitsTheSettlement(t *testing.T, network *relayertest.Network, result <-chan error, end time.Duration) {
	network.RunUntil(end)
	require.Equal(t, 1, network.Kestrel.State().Channels().LiveCounts().Packets)
	require.Empty(t, result, "the transfer only waits for a message")
	network.SetInterceptor(func(context.Context, proto.Message) {})
	network.RunUntil(end + 120*time.Second)
	require.Len(t, result, 1)
	require.NoError(t, <-result)
}

func TestOnceAwaitsADelayedAcknowledgementThatIsListedAsDeclined(t *testing.T) {
	simulateEachVersion(t, protocol.Version1, func(t *testing.T, network *relayertest.Network) {
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		delayMessages(network.Kestrel, listBatchesAsDeclined)
		requireOnceAwaitsTheSettlement(t, network, startOnceThroughGateway(t, network), 120*time.Second)
		require.Equal(t, 1, network.Kestrel.CountCredited())
	})
}

func TestOnceAwaitsADelayedRefundWhoseTimeoutIsMisstated(t *testing.T) {
	const timeoutHeight = 6
	simulateEachVersion(t, protocol.Version2, func(t *testing.T, network *relayertest.Network) {
		network.Osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
		submitDeclinedTransfer(network.Kestrel, 0, timeoutHeight)
		network.RunUntil(12 * time.Second)
		declined := startOnce(t, network)
		network.RunUntil(48 * time.Second)
		require.Len(t, declined, 1)
		require.ErrorIs(t, <-declined, relayer.ErrUnsettled)
		network.RunUntil(96 * time.Second)
		delayMessages(network.Kestrel, func(ctx context.Context, response proto.Message) {
			listBatchesAsDeclined(ctx, response)
			listing, _ := response.(*proofrelayv1.ListOutgoingBatchesResponse)
			for _, batch := range listing.GetBatches() {
				batch.TimeoutHeights[0] = distantHeight
			}
		})
		requireOnceAwaitsTheSettlement(t, network, startOnceThroughGateway(t, network), 180*time.Second)
	})
}

func TestOnceFindsAForkWhoseReceiptEveryListingHides(t *testing.T) {
	for name, sendsAnotherBatch := range map[string]bool{"unsent batch": false, "different batch": true} {
		t.Run(name, func(t *testing.T) {
			simulateEachVersion(t, protocol.Version3, func(t *testing.T, network *relayertest.Network) {
				osprey := network.Osprey
				deliverForkedBatch(network)
				if sendsAnotherBatch {
					osprey.CommitTransactions(osprey.SignOperation(1, osprey.BuildTransfer(2)))
				}
				osprey.CommitEmptyBlocks(1)
				for range protocol.MaxRetainedRoots {
					osprey.CommitEmptyBlocks(1)
					network.Kestrel.CommitLatestHeader()
				}
				for _, validator := range network.Kestrel.Validators {
					validator.SetInterceptor(hideEntries)
				}
				network.RunUntil(240 * time.Second)
				result := startOnce(t, network)
				network.RunUntil(300 * time.Second)
				require.Len(t, result, 1)
				err := <-result // The evidence may freeze the client first.
				require.True(t, errors.Is(err, relayer.ErrForked) || errors.Is(err, relayer.ErrFrozen), "error is %v", err)
			})
		})
	}
}
