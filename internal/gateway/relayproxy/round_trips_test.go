package relayproxy_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/relayer"
	"github.com/proofrelay/proofrelay/internal/relayer/relayertest"
)

// Only requests take virtual time, so the time from a block to the upload counts the serial round trips.
func TestUploadEndsTwoRoundTripsAfterTheBlockNotice(t *testing.T) {
	const roundTripTime = 100 * time.Millisecond
	for _, usesGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway=", usesGateway), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := relayertest.NewNetwork(t)
				var uploadTime atomic.Pointer[time.Time]
				network.SetInterceptor(func(_ context.Context, response proto.Message) {
					if upload, _ := response.(*proofrelayv1.SubmitRelayResponse); len(upload.GetMessageResults()) > 0 {
						uploadTime.CompareAndSwap(nil, new(time.Now()))
					}
				})
				options := network.BuildOptions()
				if usesGateway {
					options = startGateway(t, network)
				}
				options.Transport = relayertest.Connection{Network: network, Latency: roundTripTime}
				network.StartRelayer(func(ctx context.Context, _ relayer.Options) error { return relayer.Run(ctx, options) })
				network.RunUntil(14 * time.Second)
				network.Kestrel.SubmitTransfers(0, relayertest.DistantHeight)
				network.RunUntil(16 * time.Second)
				blockTime := time.Now()
				network.RunUntil(24 * time.Second)
				require.Equal(t, 1, network.Kestrel.CountCredited())
				require.Equal(t, 2, int(uploadTime.Load().Sub(blockTime)/roundTripTime))
			})
		})
	}
}
