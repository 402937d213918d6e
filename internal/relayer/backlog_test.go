package relayer_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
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

// outageTransport refuses the requests to Osprey while isDown is set, and counts them.
type outageTransport struct {
	http.RoundTripper
	isDown       atomic.Bool
	refusedCount atomic.Int64
}

func (o *outageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if o.isDown.Load() && strings.HasPrefix(request.URL.Host, "osprey") {
		o.refusedCount.Add(1)
		return nil, errors.Join(syscall.ECONNREFUSED, request.Body.Close())
	}
	return o.RoundTripper.RoundTrip(request)
}

func TestRequestsToAnUnreachableDestinationDoNotGrowWithTheBacklog(t *testing.T) {
	countRefusals := func(channelCount int) (refusedCount int64) {
		simulateVersion1Network(t, func(t *testing.T, network *relayertest.Network) {
			transport := &outageTransport{RoundTripper: network}
			network.StartRelayer(func(ctx context.Context, options relayer.Options) error {
				options.Transport = transport
				return relayer.Run(ctx, options)
			})
			network.Kestrel.SubmitOperations(slices.Repeat([]protocol.Operation{newOpenChannel(false)}, channelCount)...)
			network.RunUntil(4 * time.Second)
			transport.isDown.Store(true)
			for channelID := range uint64(channelCount) {
				network.Kestrel.SubmitTransfers(1+channelID, distantHeight)
			}
			network.RunUntil(14 * time.Second)
			transport.refusedCount.Store(0)
			network.RunUntil(34 * time.Second)
			refusedCount = transport.refusedCount.Load()

			time.Sleep(time.Second)
			transport.isDown.Store(false)
			network.RunUntil(36 * time.Second)
			require.Equal(t, channelCount, network.Kestrel.CountCredited(), "in the slot 0.8 s after the outage")
		})
		return refusedCount
	}
	require.InEpsilon(t, countRefusals(1), countRefusals(2000), 0.25)
}
