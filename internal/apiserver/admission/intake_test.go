package admission

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientThatIgnoresRefusalsIsReadAtTheIntakeRate(t *testing.T) {
	requireIntakeRate(t, func(controller *Controller) http.Handler {
		return controller.WrapHandler(Class{MemoryBytes: testMemoryBytes}, http.NotFoundHandler())
	})
}

func TestRequestsThatReachNoRouteAreReadAtTheIntakeRate(t *testing.T) {
	requireIntakeRate(t, func(*Controller) http.Handler { return http.NewServeMux() })
}

func requireIntakeRate(t *testing.T, buildHandler func(*Controller) http.Handler) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.ConnectionRequestRate = 1
		limits.AddressRequestRate = 1
		limits.AddressIntakeRate = 10
		controller := NewController(limits, nil)
		server := controller.NewServer(buildHandler(controller))
		listener := fakeListener{sockets: make(chan net.Conn)}
		go func() { _ = server.Serve(NewPacedListener(listener)) }()
		defer server.Close()
		clientSocket, serverSocket := net.Pipe()
		listener.sockets <- serverSocket

		startTime := time.Now()
		responses := bufio.NewReader(clientSocket)
		for range 120 {
			_, err := io.WriteString(clientSocket, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
			require.NoError(t, err)
			response, err := http.ReadResponse(responses, nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		}
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.2, "the burst is 20 requests")
		time.Sleep(time.Second) // The last pause ends.
	})
}

func TestTimeoutWithinTheRequestLineIsNotAnsweredAsABadRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := NewController(DefaultLimits, nil).NewServer(http.NotFoundHandler())
		listener := fakeListener{sockets: make(chan net.Conn)}
		go func() { _ = server.Serve(NewPacedListener(listener)) }()
		defer server.Close()
		clientSocket, serverSocket := net.Pipe()
		listener.sockets <- serverSocket
		_, err := io.WriteString(clientSocket, "GET /v1/wallet")
		require.NoError(t, err)
		response, err := io.ReadAll(clientSocket)
		require.NoError(t, err)
		require.Empty(t, string(response))
	})
}

func TestCloseEndsAPausedRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := fakeListener{sockets: make(chan net.Conn, 1)}
		_, serverSocket := net.Pipe()
		listener.sockets <- serverSocket
		socket, err := NewPacedListener(listener).Accept()
		require.NoError(t, err)
		NewController(Limits{AddressIntakeRate: 1}, nil).pauseIntake(&connection{socket: socket}, time.Hour)
		time.AfterFunc(time.Second, func() { _ = socket.Close() })
		startTime := time.Now()
		_, err = socket.Read(make([]byte, 1))
		require.Error(t, err)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}

func TestFloodOverManyConnectionsLeavesABoundedPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(Limits{AddressIntakeRate: 10}, nil)
		var socket *pacedConnection
		for range 10_000 {
			socket = new(pacedConnection)
			request := requestState{controller: controller, connection: &connection{socket: socket}, quota: controller.getQuota(netip.IPv6Loopback())}
			request.chargeIntake()
		}
		require.InDelta(t, 10, time.Until(*socket.resumeTime.Load()).Seconds(), 0.2)
	})
}
