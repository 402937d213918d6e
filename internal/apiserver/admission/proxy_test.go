package admission

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/caller"
)

func TestClientOfAProxyKeepsItsIdentityAcrossConnections(t *testing.T) {
	limits := DefaultLimits
	limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	controller := NewController(limits, nil)
	identities := make(chan caller.Identity, 1)
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		identities <- caller.FromContext(request.Context())
	})
	server := httptest.NewUnstartedServer(nil)
	server.Config = controller.NewServer(controller.WrapHandler(Class{MemoryBytes: 1 << 20}, handler))
	server.Start()
	defer server.Close()
	getIdentity := func(clientAddress string) caller.Identity {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		request.Close = true
		request.Header.Set("X-Forwarded-For", clientAddress)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return <-identities
	}

	first := getIdentity("192.0.2.1")
	require.Equal(t, first, getIdentity("192.0.2.1"))
	require.NotEqual(t, first, getIdentity("192.0.2.2"))
}

// proxySocket is the server's side of a trusted proxy's connection.
type proxySocket struct{ net.Conn }

func (proxySocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

// startBehindProxy returns a function that opens a connection of a trusted proxy.
func startBehindProxy(t *testing.T, limits Limits, handler http.HandlerFunc) (dialProxy func() net.Conn) {
	limits.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	controller := NewController(limits, nil)
	server := controller.NewServer(controller.WrapHandler(Class{MemoryBytes: testMemoryBytes}, handler))
	listener := fakeListener{sockets: make(chan net.Conn)}
	go func() { _ = server.Serve(NewPacedListener(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	return func() net.Conn {
		clientSide, serverSide := net.Pipe()
		listener.sockets <- proxySocket{serverSide}
		return clientSide
	}
}

func forwardRequest(socket net.Conn, clientAddress string) error {
	if _, err := fmt.Fprintf(socket, "GET / HTTP/1.1\r\nHost: test\r\nX-Forwarded-For: %s\r\n\r\n", clientAddress); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestForwardedRequestsWaitForTheIntakeRateOfTheirOwnClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.AddressIntakeRate = 10
		socket := startBehindProxy(t, limits, func(http.ResponseWriter, *http.Request) {})()
		startTime := time.Now()
		for range 120 {
			require.NoError(t, forwardRequest(socket, "192.0.2.1"))
		}
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.2, "the burst is 20 requests")
		startTime = time.Now()
		require.NoError(t, forwardRequest(socket, "192.0.2.2"))
		require.Zero(t, time.Since(startTime))
	})
}

func TestBufferedMessagesOfAForwardedSocketWaitForTheIntakeRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.AddressIntakeRate = 10
		contexts := make(chan context.Context, 1)
		socket := startBehindProxy(t, limits, func(writer http.ResponseWriter, request *http.Request) {
			hijacked, _, _ := http.NewResponseController(writer).Hijack()
			t.Cleanup(func() { _ = hijacked.Close() })
			contexts <- DetachContext(request.Context(), t.Context())
		})()
		go func() { _ = forwardRequest(socket, "192.0.2.1") }()
		ctx := <-contexts
		startTime := time.Now()
		for range 120 {
			require.NoError(t, AdmitMessage(ctx))
		}
		require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.2, "the burst is 20 messages")
	})
}

func TestConnectionLimitEvictsTheHeaviestClientOfAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits
		limits.MaxConnections = 8
		dialProxy := startBehindProxy(t, limits, func(http.ResponseWriter, *http.Request) {})
		lightSocket := dialProxy()
		require.NoError(t, forwardRequest(lightSocket, "192.0.2.1"))
		for range 40 {
			time.Sleep(time.Millisecond)
			require.NoError(t, forwardRequest(dialProxy(), "192.0.2.2"))
		}
		require.NoError(t, forwardRequest(lightSocket, "192.0.2.1"))
	})
}
