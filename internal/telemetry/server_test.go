package telemetry

import (
	"net"
	"net/http"
	"net/netip"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

// addressListener gives every accepted connection the same remote address.
type addressListener struct {
	net.Listener
	remoteAddress net.Addr
}

type addressConnection struct {
	net.Conn
	remoteAddress net.Addr
}

func (l addressListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return addressConnection{connection, l.remoteAddress}, err
}

func (c addressConnection) RemoteAddr() net.Addr { return c.remoteAddress }

func TestProfilesAreServedOnlyToLoopbackClients(t *testing.T) {
	for clientAddress, expectedStatus := range map[string]int{
		"127.0.0.1:1": http.StatusOK, "[::1]:1": http.StatusOK, "192.0.2.1:1": http.StatusForbidden, "[2001:db8::1]:1": http.StatusForbidden,
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		remoteAddress := net.TCPAddrFromAddrPort(netip.MustParseAddrPort(clientAddress))
		go func() {
			_ = ServeMetrics(t.Context(), addressListener{listener, remoteAddress}, prometheus.NewRegistry(), func() error { return nil })
		}()
		getStatus := func(path string) int {
			response, err := http.Get("http://" + listener.Addr().String() + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			return response.StatusCode
		}
		require.Equal(t, http.StatusOK, getStatus("/metrics"), clientAddress)
		require.Equal(t, expectedStatus, getStatus("/debug/pprof/heap"), clientAddress)
		require.Equal(t, expectedStatus, getStatus("/debug/pprof/trace?seconds=0.01"), clientAddress)
	}
}
