package relayer_test

import (
	"context"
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
		for _, version := range []protocol.Version{protocol.Version1, protocol.Version2, protocol.Version3} {
			t.Run(fmt.Sprintf("%s on version %d", name, version), func(t *testing.T) {
				requireOnceDrainsThroughGateway(t, version, intercept)
			})
		}
	}
}

func TestOnceReportsADeclinedPacketThatOneValidatorHidesBehindAGateway(t *testing.T) {
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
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
