package admission

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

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
