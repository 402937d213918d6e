package gateway

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
)

func TestFullGatewayRefusesNewWalletsButServesAcceptedOnesAndRelayers(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	relayPort, releasePort, err := devnet.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(releasePort)
	options := Options{
		MaxWatches:         2,
		RelayListenAddress: fmt.Sprint("127.0.0.1:", relayPort),
		TrustedProxies:     []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
	}
	options.TLSCertificateFile, options.TLSKeyFile = writeCertificate(t)
	g, network := startCurrentGateway(t, options)
	dialAs := func(clientIndex int) (*testSocket, error) {
		return g.dialSocket(t, "", http.Header{"X-Forwarded-For": {fmt.Sprint("192.0.2.", clientIndex)}})
	}
	var accepted [3]*testSocket
	for index := range accepted {
		accepted[index], err = dialAs(index)
		require.NoError(t, err)
	}
	for _, socket := range accepted {
		require.Equal(t, "UNKNOWN", describeResponse(socket.watchTransfer(6)), "a socket's only watch may exceed the limit")
	}

	refusal := accepted[0].watchTransfer(7).GetError()
	require.Equal(t, "resource_exhausted", refusal.GetCode())
	require.Positive(t, refusal.GetRetryDelayMs())
	_, err = dialAs(9)
	require.ErrorIs(t, err, ws.StatusError(http.StatusTooManyRequests))
	relayer := connectGateway("https://"+options.RelayListenAddress, g.tlsConfig)
	_, err = relayer.getKestrelService().GetHeader(ctx, connect.NewRequest(new(proofrelayv1.GetHeaderRequest)))
	require.NoError(t, err)

	network.setHeights(1, 5)
	for _, socket := range accepted {
		response := socket.readResponse()
		for response.GetHasMore() {
			response = socket.readResponse()
		}
		require.Equal(t, "ACKNOWLEDGED", describeResponse(response))
	}
	require.NoError(t, poll.WaitUntil(ctx, time.Millisecond, func() bool {
		_, err := dialAs(9)
		return err == nil
	}))
}

func TestOneClientsWatchesOfInventedIDsAreLimitedAndFreedWhenItLeaves(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	g, _ := startCurrentGateway(t, Options{MaxWatches: 20})
	isStreamAccepted := func() bool {
		stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(99).String()})
		if stream.Receive() {
			return true
		}
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(stream.Err()))
		return false
	}
	require.True(t, isStreamAccepted())
	socket := g.openSocket(t, "")
	for index := range uint32(7) {
		require.Equal(t, "UNKNOWN", describeResponse(socket.watchTransfer(100+index)))
	}
	require.Equal(t, "resource_exhausted", describeResponse(socket.watchTransfer(200)))
	require.False(t, isStreamAccepted())

	require.NoError(t, socket.Close())
	require.NoError(t, poll.WaitUntil(ctx, 10*time.Millisecond, isStreamAccepted))
}

func TestEventStreamReportsALagWithStatus200(t *testing.T) {
	t.Parallel()
	g := startGateway(t, Options{Network: startFakeNetwork(t, smallBlocks, 0).file})
	response, err := http.Get(g.url + "/v1/transactions/" + deriveTransferID(0).String() + "/events?ledger_id=kestrel")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "an EventSource never reconnects after another status")
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	require.Contains(t, string(body), "event: failure\ndata: {\"code\":\"unavailable\"")
}

func TestSaturatedGatewayRefusesItsHeaviestClientAndKeepsOthersThroughALag(t *testing.T) {
	t.Parallel()
	ctx := newTestContext(t)
	var queueLength atomic.Int64
	g, network := startCurrentGateway(t, Options{
		TrustedProxies:    []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		getRunQueueLength: func() int { return int(queueLength.Load()) },
	})
	waitForReadiness := func(expectedStatus int, expectedRetryAfter string) {
		require.NoError(t, poll.WaitUntil(ctx, 10*time.Millisecond, func() bool {
			response, err := http.Get(g.url + "/readyz")
			require.NoError(t, err)
			defer response.Body.Close()
			return response.StatusCode == expectedStatus && response.Header.Get("Retry-After") == expectedRetryAfter
		}))
	}
	socket := g.openSocket(t, "")
	require.Equal(t, "UNKNOWN", describeResponse(socket.watchTransfer(6)))

	for range 300 {
		_, err := g.GetCoverage(ctx, connect.NewRequest(new(proofrelayv1.GetCoverageRequest)))
		require.NoError(t, err)
	}
	queueLength.Store(1 << 20)
	waitForReadiness(http.StatusOK, "1")
	stream := g.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(99).String()})
	require.False(t, stream.Receive())
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(stream.Err()))
	require.Equal(t, "resource_exhausted", describeResponse(socket.watchTransfer(7)))
	_, err := g.dialSocket(t, "", nil)
	require.ErrorIs(t, err, ws.StatusError(http.StatusTooManyRequests))
	_, err = g.dialSocket(t, "", http.Header{"X-Forwarded-For": {"192.0.2.1"}})
	require.NoError(t, err, "a single wallet of another address")

	network.isSourcePaused.Store(true)
	waitForReadiness(http.StatusServiceUnavailable, "1")
	time.Sleep(2 * time.Second) // Watches are checked every second.
	network.isSourcePaused.Store(false)
	network.setHeights(1, 5)
	for state := ""; state != "ACKNOWLEDGED"; {
		response := socket.readResponse()
		require.Nil(t, response.GetError())
		state = describeResponse(response)
	}
	queueLength.Store(0)
	waitForReadiness(http.StatusOK, "")
}
