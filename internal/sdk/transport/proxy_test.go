package transport_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/sdk/transport"
)

func TestRequestsAndSocketsUseTheProxyOfTheEnvironment(t *testing.T) {
	requestLines := make(chan string, 3)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestLines <- request.Method + " " + request.RequestURI
		if request.Header.Get("Upgrade") == "" {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		upgradeWith(func(connection net.Conn) { _ = ws.WriteFrame(connection, ws.NewBinaryFrame(nil)) })(writer, request)
	}))
	t.Cleanup(proxy.Close)
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "http_proxy", "https_proxy"} {
		t.Setenv(name, "http://user:secret@"+proxy.Listener.Addr().String())
	}
	t.Setenv("NO_PROXY", "")
	t.Setenv("no_proxy", "")

	socket := newSocket(t, "http://gateway.invalid", nil)
	defer socket.Close()
	require.NoError(t, requestTips(t.Context(), socket))
	require.Equal(t, "GET http://gateway.invalid/v1/wallet?headers=slots&tips=proofs", <-requestLines)

	response, err := (&http.Client{Transport: transport.NewHTTP(nil, nil, false)}).Post("http://validator.invalid/method", "", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "POST http://validator.invalid/method", <-requestLines)

	err = requestTips(t.Context(), newSocket(t, "https://gateway.invalid", nil))
	require.Equal(t, "CONNECT gateway.invalid:443", <-requestLines)
	require.ErrorContains(t, err, "HTTP status 403")
	require.NotErrorIs(t, err, transport.ErrRefused)
	require.NotContains(t, err.Error(), "secret")
}
