package relayer_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
)

// delayOffers lets a prefetch finish before the answer to its offer can cancel it.
func delayOffers(ctx context.Context, response proto.Message) {
	if _, isOffer := response.(*proofrelayv1.OfferRelayResponse); isOffer {
		_ = poll.Sleep(ctx, 20*time.Millisecond)
	}
}

// countDeliveryDownloads delivers one batch with one relayer per transport, and returns how often it was downloaded.
func countDeliveryDownloads(t *testing.T, network *relayertest.Network, transports []http.RoundTripper) int {
	var downloadCount atomic.Int64
	network.SetInterceptor(delayOffers)
	for _, validator := range network.Kestrel.Validators {
		validator.SetInterceptor(func(_ context.Context, response proto.Message) {
			download, _ := response.(*proofrelayv1.GetRelayMessagesResponse)
			downloadCount.Add(int64(len(download.GetMessages())))
		})
	}
	for _, transport := range transports {
		network.StartRelayer(func(ctx context.Context, options relayer.Options) error {
			options.Transport = transport
			return relayer.Run(ctx, options)
		})
	}
	network.RunUntil(14 * time.Second)
	network.Kestrel.SubmitTransfers(0, distantHeight)
	network.RunUntil(24 * time.Second)
	require.Equal(t, 1, network.Kestrel.CountCredited())
	return int(downloadCount.Load())
}

func TestDownloadsDoNotGrowWithTheNumberOfRelayers(t *testing.T) {
	simulateNetwork(t, func(t *testing.T, network *relayertest.Network) {
		var transports []http.RoundTripper
		for connectionID := range uint64(80) {
			transports = append(transports, relayertest.Connection{Network: network, ID: connectionID})
		}
		// A source validator serves four prefetches, and a destination validator requests one upload.
		require.LessOrEqual(t, countDeliveryDownloads(t, network, transports), 5*relayertest.ValidatorCount)
	})
}
