package relayer_test

import (
	"context"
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

func TestNoPruningIsUploadedThatAVersion2DestinationIgnores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetworkWith(t, ledgertest.Options{Version: protocol.Version2})
		network.Kestrel.Upgrade()
		setVoucherPaused(network, true)
		network.Kestrel.SubmitTransfers(0, distantHeight)
		network.StartRelayer(relayer.Run)
		network.RunUntil(36 * time.Second)
		var messageCount atomic.Int64
		network.SetInterceptor(func(_ context.Context, response proto.Message) {
			upload, _ := response.(*proofrelayv1.SubmitRelayResponse)
			messageCount.Add(int64(len(upload.GetMessageResults())))
		})
		network.RunUntil(72 * time.Second)
		require.Zero(t, messageCount.Load())

		network.Osprey.Upgrade()
		network.RunUntil(96 * time.Second)
		state, _ := network.Osprey.State().Channels().GetReceiveState(unorderedStream)
		require.EqualValues(t, 1, state.PrunedBelow)
	})
}

// limitPagesToOneEntry makes 64 entries fill a listing, as 16 MiB of them do otherwise.
func limitPagesToOneEntry(ctx context.Context, response proto.Message) {
	switch page := response.(type) {
	case *proofrelayv1.WaitForListingsResponse:
		limitPagesToOneEntry(ctx, page.GetBatches())
		limitPagesToOneEntry(ctx, page.GetReceipts())
	case *proofrelayv1.ListOutgoingBatchesResponse:
		if entries := page.GetBatches(); len(entries) > 1 {
			page.Batches = entries[:1]
			page.Next = &proofrelayv1.BatchPosition{StreamId: entries[1].StreamId, BatchIndex: entries[1].BatchIndex}
		}
	case *proofrelayv1.ListReceiptsResponse:
		if entries := page.GetReceipts(); len(entries) > 1 {
			page.Receipts = entries[:1]
			page.Next = &proofrelayv1.BatchPosition{StreamId: entries[1].StreamId, BatchIndex: entries[1].BatchIndex}
		}
	}
}

func TestTransfersSettleBehindMoreDeclinedBatchesThanOneListingHolds(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		const declinedCount = 70
		kestrel := network.Kestrel
		network.Osprey.UpdateDenom("kestrel/uusd", func(denom *protocol.DenomParameters) { denom.Paused = true })
		kestrel.SubmitOperations(newOpenChannel(true))
		for index := range declinedCount + 2 {
			if index < declinedCount {
				submitDeclinedTransfer(kestrel, 0, distantHeight)
			} else {
				kestrel.SubmitTransfers(0, distantHeight, 1)
				kestrel.SubmitTransfers(1, distantHeight)
			}
			network.RunUntil(time.Duration(2+2*index) * time.Second)
		}
		network.SetInterceptor(limitPagesToOneEntry)
		network.StartRelayer(relayer.Run)
		network.RunUntil(300 * time.Second)
		require.Equal(t, 4, kestrel.CountCredited())
		require.Equal(t, declinedCount, kestrel.State().Channels().LiveCounts().Commitments)
		require.Equal(t, declinedCount, network.Osprey.State().Channels().LiveCounts().Receipts)
	})
}
