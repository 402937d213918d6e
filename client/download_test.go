package client_test

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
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
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// downloadTest has a body that gateways serve through a replaceable transport.
type downloadTest struct {
	network *client.Network
	header  *lightclient.Header
	body    []byte
	encoded []byte
}

func newDownloadTest(t *testing.T, gateways ...string) downloadTest {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	pair.Kestrel.CommitEmptyBlocks(1)
	d := downloadTest{network: networkfile.Build(pair.Genesis, nil), header: pair.Kestrel.GetBlock(1).Header, body: make([]byte, 100)}
	d.network.Gateways = gateways
	var err error
	d.encoded, err = proto.Marshal(&proofrelayv1.GetEventBodiesResponse{Bodies: [][]byte{d.body}})
	require.NoError(t, err)
	return d
}

func (d downloadTest) respondSlowly(request *http.Request, byteInterval time.Duration) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for chunk := range slices.Chunk(d.encoded, 1) {
			if poll.Sleep(request.Context(), byteInterval) == nil {
				_, _ = writer.Write(chunk)
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return newResponse(request, reader), nil
}

func (d downloadTest) downloadBody(t *testing.T, transport roundTripFunc) (time.Duration, error) {
	sdk, err := client.New(d.network, client.WithHTTPClient(&http.Client{Transport: transport}))
	require.NoError(t, err)
	sdk.Ledgers()[0].UseFileOrder()
	start := time.Now()
	_, err = sdk.Ledgers()[0].DownloadBodies(t.Context(), d.header, []protocol.EncodedEvent{{BodyHash: protocol.HashBytes(d.body)}})
	return time.Since(start), err
}

func TestDownloadTimesOutOnlyIfIdleOrEndless(t *testing.T) {
	d := newDownloadTest(t, "http://first.invalid", "http://second.invalid")
	for _, test := range []struct {
		byteInterval, maxDuration time.Duration
		expectedErr               error
	}{
		{time.Second, 2 * time.Minute, nil},
		{9 * time.Second, 11 * time.Minute, client.ErrUnavailable},
		{time.Hour, 25 * time.Second, client.ErrUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			duration, err := d.downloadBody(t, func(request *http.Request) (*http.Response, error) {
				return d.respondSlowly(request, test.byteInterval)
			})
			require.ErrorIs(t, err, test.expectedErr, test.byteInterval)
			require.Less(t, duration, test.maxDuration)
		})
	}
}

func TestSlowResponsesDoNotDelayTheRetryOfAFailedEndpoint(t *testing.T) {
	d := newDownloadTest(t, "http://slow.invalid", "http://slow-after-restart.invalid", "http://restarting.invalid")
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var slowRequestCount atomic.Int64
		duration, err := d.downloadBody(t, func(request *http.Request) (*http.Response, error) {
			switch host, elapsed := request.URL.Hostname(), time.Since(start); {
			case host == "slow.invalid" || (host == "slow-after-restart.invalid" && elapsed > 5*time.Second):
				slowRequestCount.Add(1)
				return d.respondSlowly(request, 2*time.Second)
			case elapsed < 25*time.Second:
				_ = request.Body.Close()
				return nil, syscall.ECONNREFUSED
			default:
				return newResponse(request, io.NopCloser(bytes.NewReader(d.encoded))), nil
			}
		})
		require.NoError(t, err)
		require.Less(t, duration, 35*time.Second)
		require.EqualValues(t, 2, slowRequestCount.Load())
	})
}

func TestConcurrentRetryWaitsForRetryAfter(t *testing.T) {
	d := newDownloadTest(t, "http://slow.invalid", "http://overloaded.invalid")
	synctest.Test(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		duration, err := d.downloadBody(t, func(request *http.Request) (*http.Response, error) {
			if request.URL.Hostname() == "slow.invalid" {
				return d.respondSlowly(request, 2*time.Second)
			}
			if refusalCount.Add(1) > 1 {
				return newResponse(request, io.NopCloser(bytes.NewReader(d.encoded))), nil
			}
			response := newResponse(request, io.NopCloser(bytes.NewBufferString(`{"code": "resource_exhausted"}`)))
			response.StatusCode = http.StatusTooManyRequests
			response.Header.Set("Content-Type", "application/json")
			response.Header.Set("Retry-After", "60")
			return response, nil
		})
		require.NoError(t, err)
		require.Greater(t, duration, time.Minute)
		require.Less(t, duration, 75*time.Second)
	})
}
