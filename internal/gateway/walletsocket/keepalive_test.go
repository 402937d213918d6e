package walletsocket

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

// testPeer is the client of a socket without requests.
type testPeer struct {
	pingCount atomic.Int32
	isClosed  atomic.Bool
}

func connectPeer(lifetime context.Context, t *testing.T, answersPings bool) *testPeer {
	api, err := apiserver.NewServer(apiserver.Options{Limits: admission.DefaultLimits})
	require.NoError(t, err)
	handler := NewHandler(lifetime, Options{Server: api, Capacity: capacity.NewLimiter(10, api.Admission, nil)})
	clientSide, serverSide := net.Pipe()
	request := httptest.NewRequestWithContext(api.Admission.RegisterConnection(lifetime, serverSide), http.MethodGet, Path, http.NoBody)
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"AAAAAAAAAAAAAAAAAAAAAA=="},
	}
	peer := new(testPeer)
	go func() {
		defer peer.isClosed.Store(true)
		_, err := clientSide.Read(make([]byte, 1000)) // The response to the upgrade.
		for err == nil {
			if _, err = ws.ReadHeader(clientSide); err == nil && peer.pingCount.Add(1) > 0 && answersPings {
				_, err = clientSide.Write(ws.MustCompileFrame(ws.MaskFrame(ws.NewPongFrame(nil))))
			}
		}
	}()
	writer := hijackedWriter{httptest.NewRecorder(), serverSide, bufio.NewReadWriter(bufio.NewReader(serverSide), bufio.NewWriter(io.Discard))}
	api.Admission.TrackDeliveries(api.Admission.WrapHandler(apiserver.DefaultClasses.Query, handler)).ServeHTTP(writer, request)
	return peer
}

func TestIdleSocketStaysOpenForAnHourOnlyIfItAnswersPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lifetime, stopHandlers := context.WithCancel(t.Context())
		defer stopHandlers()
		answering, silent := connectPeer(lifetime, t, true), connectPeer(lifetime, t, false)
		time.Sleep(idleTimeout - time.Second)
		require.False(t, silent.isClosed.Load())
		time.Sleep(2 * sweepInterval)
		require.True(t, silent.isClosed.Load())

		time.Sleep(time.Hour - idleTimeout)
		require.False(t, answering.isClosed.Load())
		require.EqualValues(t, time.Hour/pingInterval, answering.pingCount.Load())
		stopHandlers()
		synctest.Wait()
		require.True(t, answering.isClosed.Load())
	})
}
