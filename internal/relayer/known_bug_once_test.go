//go:build knownbugs

package relayer_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
)

func TestKnownBugOnceReportsADelayedSettlementAsDeclined(t *testing.T) {
	simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
		kestrel := network.Kestrel
		kestrel.SubmitTransfers(0, distantHeight)
		network.RunUntil(12 * time.Second)
		// No offer is accepted, which delays the acknowledgement as a backlog does.
		for _, validator := range kestrel.Validators {
			validator.SetInterceptor(answerKnown)
		}
		kestrel.Validators[0].SetInterceptor(func(ctx context.Context, response proto.Message) {
			answerKnown(ctx, response)
			listBatchesAsDeclined(ctx, response)
		})
		result := startOnceThroughGateway(t, network)
		network.RunUntil(120 * time.Second)
		require.Equal(t, 1, kestrel.CountCredited())
		require.Equal(t, 1, kestrel.State().Channels().LiveCounts().Packets)
		require.Empty(t, result, "BUG: the relayer returned although the credited transfer only waits for its acknowledgement")
	})
}

func TestKnownBugOnceMissesAForkWhoseReceiptIsHidden(t *testing.T) {
	const retainedRootCount = 256
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		deliverForkedBatch(network)
		network.Osprey.CommitEmptyBlocks(1)
		for range retainedRootCount {
			network.Osprey.CommitEmptyBlocks(1)
			network.Kestrel.CommitLatestHeader()
		}
		// The first check uses one validator's listing. This makes it a faulty one's, whichever the relayer selects.
		for _, validator := range network.Kestrel.Validators {
			validator.SetInterceptor(hideEntries)
		}
		network.RunUntil(240 * time.Second)
		result := startOnce(t, network)
		network.RunUntil(300 * time.Second)
		require.Len(t, result, 1)
		require.Error(t, <-result, "BUG: the relayer succeeded although a state proof shows the receipt of a batch that was never sent")
	})
}
