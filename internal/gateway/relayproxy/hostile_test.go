package relayproxy_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
	"github.com/proofrelay/proofrelay/internal/relayer/transport"
	"github.com/proofrelay/proofrelay/protocol"
)

// newKestrelClient returns a connection to Kestrel's RelayService at the gateway.
func newKestrelClient(network *relayertest.Network) proofrelayv1connect.RelayServiceClient {
	httpClient := &http.Client{Transport: relayertest.Connection{Network: network, ID: 1000}}
	return proofrelayv1connect.NewRelayServiceClient(httpClient, "http://gateway.invalid/kestrel")
}

func buildTimeoutKey(isOrdered bool, batchIndex uint64) protocol.RelayKey {
	return protocol.RelayKey{Kind: protocol.RelayTimeoutBatch, StreamID: protocol.BuildStreamID(0, isOrdered), Index: batchIndex}
}

func buildOffer(key protocol.RelayKey, progress uint64) *connect.Request[proofrelayv1.OfferRelayRequest] {
	return connect.NewRequest(&proofrelayv1.OfferRelayRequest{Offers: []*proofrelayv1.RelayOffer{{Key: transport.EncodeKey(key), Progress: progress}}})
}

// buildUpload returns the messages of keys for Kestrel, with the header of proofHeight.
func buildUpload(network *relayertest.Network, proofHeight uint64, keys ...protocol.RelayKey) *proofrelayv1.SubmitRelayRequest {
	upload := &proofrelayv1.SubmitRelayRequest{Headers: [][]byte{network.Osprey.GetBlock(proofHeight).Header.Encode()}}
	for _, key := range keys {
		upload.Messages = append(upload.Messages, new(network.Kestrel.FetchRelay(key, proofHeight).BuildItem()).Encode())
	}
	return upload
}

func listTimeoutKeys(firstIndex uint64) (keys []protocol.RelayKey) {
	for offset := range uint64(apilimits.MaxRelayListLength) {
		keys = append(keys, buildTimeoutKey(false, firstIndex+offset))
	}
	return keys
}

func TestRepeatedEarlyTimeoutsDoNotBlockARefund(t *testing.T) {
	for name, timing := range map[string]struct {
		loopCount                   int
		uploadDelay, validatorDelay time.Duration
	}{
		"each after a new offer": {loopCount: 1, uploadDelay: 110 * time.Millisecond},
		"one always in flight":   {loopCount: 10, validatorDelay: 80 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := relayertest.NewNetwork(t)
				network.SetInterceptor(func(ctx context.Context, _ proto.Message) { _ = poll.Sleep(ctx, timing.validatorDelay) })
				options := startGateway(t, network)
				network.Kestrel.SubmitTransfers(0, 3)
				network.RunUntil(3 * period)
				key := buildTimeoutKey(false, 0)
				earlyUploads := []*proofrelayv1.SubmitRelayRequest{buildUpload(network, 1, key), buildUpload(network, 2, key)}
				for range timing.loopCount {
					network.StartRelayer(func(ctx context.Context, _ relayer.Options) error {
						gateway := newKestrelClient(network)
						for index := 0; ctx.Err() == nil; index++ {
							_, _ = gateway.OfferRelay(ctx, buildOffer(key, 1))
							_ = poll.Sleep(ctx, timing.uploadDelay)
							_, _ = gateway.SubmitRelay(ctx, connect.NewRequest(earlyUploads[index%2]))
						}
						return nil
					})
					time.Sleep(time.Millisecond)
				}
				time.Sleep(500 * time.Millisecond)
				network.StartRelayer(func(ctx context.Context, _ relayer.Options) error { return relayer.Run(ctx, options) })
				network.RunUntil(3*period + 4*time.Second)
				network.RequireDrained()
			})
		})
	}
}

func TestQueriesOfOneConnectionDoNotDelayAnUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		startRelayers(t, network, 1)
		network.RunUntil(period - 4*time.Second)
		var cancellations []context.CancelFunc
		for index := range uint64(80) {
			ctx, cancel := context.WithCancel(t.Context())
			cancellations = append(cancellations, cancel)
			request := transport.BuildDownloadRequest(0, listTimeoutKeys(index*apilimits.MaxRelayListLength))
			for _, key := range request.Keys {
				key.Kind = proofrelayv1.RelayKind_RELAY_KIND_RECEIVE_BATCH
			}
			go func() { _, _ = newKestrelClient(network).GetRelayMessages(ctx, connect.NewRequest(request)) }()
			time.Sleep(time.Millisecond)
		}
		for _, cancel := range cancellations {
			cancel()
			time.Sleep(time.Millisecond)
		}
		network.Osprey.SubmitTransfers(0, relayertest.DistantHeight)
		network.RunUntil(period + 2*time.Second)
		require.Equal(t, 1, network.Osprey.CountCredited())
	})
}

func TestLargestUploadIsForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		startGateway(t, network)
		network.Kestrel.SubmitTransfers(0, 1)
		network.RunUntil(period)
		response, err := newKestrelClient(network).SubmitRelay(t.Context(), connect.NewRequest(buildUpload(network, 1, listTimeoutKeys(0)...)))
		require.NoError(t, err)
		require.Equal(t, proofrelayv1.RelayStatus_RELAY_STATUS_ACCEPTED, response.Msg.GetMessageResults()[0].GetStatus())
	})
}

// A refund in the first batch closes the ordered channel, after which the same proof refunds more of the second.
func TestSettlementWithMoreProgressAtOneProofHeightIsForwarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := relayertest.NewNetwork(t)
		startGateway(t, network)
		network.Kestrel.SubmitOperations(&protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: network.Kestrel.BuildTransfer(1).Fee})
		network.RunUntil(2 * time.Second)
		network.Kestrel.SubmitTransfers(1, 1)
		network.RunUntil(4 * time.Second)
		network.Kestrel.SubmitTransfers(1, relayertest.DistantHeight, 1)
		network.RunUntil(period)
		gateway := newKestrelClient(network)
		for index, step := range []struct{ batchIndex, progress uint64 }{{1, 1}, {0, 1}, {1, 2}} {
			key := buildTimeoutKey(true, step.batchIndex)
			_, err := gateway.OfferRelay(t.Context(), buildOffer(key, step.progress))
			require.NoError(t, err)
			response, err := gateway.SubmitRelay(t.Context(), connect.NewRequest(buildUpload(network, 1, key)))
			require.NoError(t, err)
			require.Empty(t, response.Msg.GetMessageResults()[0].GetReason(), "step %d", index)
			network.RunUntil(period + time.Duration(index+1)*2*time.Second)
		}
	})
}
