package client_test

import (
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestDownloadTimesOutOnlyIfIdleOrEndless(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	header := pair.Kestrel.GetBlock(1).Header
	network := networkfile.Build(pair.Genesis, nil)
	network.Gateways = []string{"http://first.invalid", "http://second.invalid"}
	body := make([]byte, 100)
	encoded, err := proto.Marshal(&proofrelayv1.GetEventBodiesResponse{Bodies: [][]byte{body}})
	require.NoError(t, err)
	for _, test := range []struct {
		byteInterval, maxDuration time.Duration
		expectedErr               error
	}{
		{time.Second, 2 * time.Minute, nil},
		{9 * time.Second, 11 * time.Minute, client.ErrUnavailable},
		{time.Hour, 25 * time.Second, client.ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			respondSlowly := roundTripFunc(func(request *http.Request) (*http.Response, error) {
				reader, writer := io.Pipe()
				go func() {
					for chunk := range slices.Chunk(encoded, 1) {
						if poll.Sleep(request.Context(), test.byteInterval) == nil {
							_, _ = writer.Write(chunk)
						}
					}
					writer.CloseWithError(request.Context().Err())
				}()
				return newResponse(request, reader), nil
			})
			sdk, err := client.New(network, client.WithHTTPClient(&http.Client{Transport: respondSlowly}))
			require.NoError(t, err)
			start := time.Now()
			_, err = sdk.Ledgers()[0].DownloadBodies(t.Context(), header, []protocol.EncodedEvent{{BodyHash: protocol.HashBytes(body)}})
			require.ErrorIs(t, err, test.expectedErr, test.byteInterval)
			require.Less(t, time.Since(start), test.maxDuration)
		})
	}
}
