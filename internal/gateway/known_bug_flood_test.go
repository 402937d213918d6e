//go:build knownbugs

package gateway

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	floodConnectionCount = 1000
	probeCount           = 20
)

// countRefusalsDuringFlood repeats sendRequest, requestCount at a time on each flooding connection. Meanwhile it
// calls sendProbe with new connections, and returns how many of those calls got resource_exhausted.
func countRefusalsDuringFlood(t *testing.T, requestCount int, sendRequest, sendProbe func(context.Context, *http.Client) error) (refusalCount int) {
	ctx, cancel := context.WithCancel(newTestContext(t))
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	require.NotEqual(t, connect.CodeResourceExhausted, connect.CodeOf(sendProbe(ctx, newHTTP2Client(t))))
	for range floodConnectionCount {
		httpClient := newHTTP2Client(t)
		for range requestCount {
			flood.Go(func() {
				for ctx.Err() == nil {
					_ = sendRequest(ctx, httpClient)
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		time.Sleep(2 * time.Millisecond)
	}
	for range probeCount {
		time.Sleep(330 * time.Millisecond)
		if err := sendProbe(ctx, newHTTP2Client(t)); connect.CodeOf(err) == connect.CodeResourceExhausted {
			t.Log(err)
			refusalCount++
		}
	}
	return refusalCount
}

// See journal/bugs/floods-on-many-connections.md.
func TestKnownBugFloodOnManyConnectionsRefusesARelayerOfItsAddress(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	var lastIndex atomic.Uint64

	t.Run("stalled uploads", func(t *testing.T) {
		url := d.file.Ledgers[0].Endpoints[0]
		sendOffer := func(ctx context.Context, httpClient *http.Client) error {
			key := protocol.RelayKey{Kind: protocol.RelayReceiveBatch, StreamID: protocol.BuildStreamID(0, false), Index: lastIndex.Add(1)}
			_, err := proofrelayv1connect.NewRelayServiceClient(httpClient, url).OfferRelay(ctx,
				connect.NewRequest(&proofrelayv1.OfferRelayRequest{Offers: []*proofrelayv1.RelayOffer{{Key: transport.EncodeKey(key)}}}))
			return err
		}
		sendStalledUpload := func(ctx context.Context, httpClient *http.Client) error {
			if err := sendOffer(ctx, httpClient); err != nil {
				return err
			}
			body, _ := io.Pipe()
			defer context.AfterFunc(ctx, func() { _ = body.Close() })()
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+proofrelayv1connect.RelayServiceSubmitRelayProcedure, body)
			if err != nil {
				return err
			}
			request.Header.Set("Content-Type", "application/proto")
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		sendUpload := func(ctx context.Context, httpClient *http.Client) error {
			if err := sendOffer(ctx, httpClient); err != nil {
				return err
			}
			_, err := proofrelayv1connect.NewRelayServiceClient(httpClient, url).SubmitRelay(ctx, connect.NewRequest(new(proofrelayv1.SubmitRelayRequest)))
			return err
		}
		require.Zero(t, countRefusalsDuringFlood(t, 4, sendStalledUpload, sendUpload), "BUG: a validator refused uploads for a flood from their address")
	})

	t.Run("relay queries", func(t *testing.T) {
		sendQuery := func(ctx context.Context, httpClient *http.Client) error {
			_, err := proofrelayv1connect.NewRelayServiceClient(httpClient, d.gateway.url+"/kestrel").ListOutgoingBatches(ctx,
				connect.NewRequest(&proofrelayv1.ListOutgoingBatchesRequest{MinSourceHeight: lastIndex.Add(1)}))
			return err
		}
		require.Zero(t, countRefusalsDuringFlood(t, 8, sendQuery, sendQuery), "BUG: a gateway refused queries for a flood from their address")
	})
}
