package walletsocket

import (
	"bytes"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/gateway/capacity"
)

func TestEmptyFragmentsCloseTheSocketOnlyAboveTheRequestRate(t *testing.T) {
	limits := admission.DefaultLimits
	limits.ConnectionRequestRate = 5
	limits.AddressRequestRate = 0
	registry := prometheus.NewRegistry()
	api, err := apiserver.NewServer(apiserver.Options{Limits: limits, Registerer: registry})
	require.NoError(t, err)
	handler := NewHandler(t.Context(), Options{Server: api, Capacity: capacity.NewLimiter(10, api.Admission, nil)})
	server := httptest.NewUnstartedServer(nil)
	server.Config = api.Admission.NewServer(api.Admission.WrapHandler(apiserver.DefaultClasses.Query, handler))
	server.Start()
	defer server.Close()
	connection, _, _, err := ws.Dial(t.Context(), "ws://"+server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))

	encodeFrame := func(opCode ws.OpCode, isFinal bool) []byte {
		return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, isFinal, nil)))
	}
	pingAfterFragments := func(fragmentCount int) error {
		_, err := connection.Write(append(bytes.Repeat(encodeFrame(ws.OpContinuation, false), fragmentCount), encodeFrame(ws.OpPing, true)...))
		if err == nil {
			_, err = ws.ReadHeader(connection)
		}
		return err
	}
	_, err = connection.Write(encodeFrame(ws.OpBinary, false))
	require.NoError(t, err)
	require.NoError(t, pingAfterFragments(limits.ConnectionRequestRate))
	err = pingAfterFragments(1000)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, testutil.GatherAndCompare(registry, strings.NewReader(`
# HELP proofrelay_api_limit_hits_total Connections and requests that an API limit refused or aborted.
# TYPE proofrelay_api_limit_hits_total counter
proofrelay_api_limit_hits_total{limit="admission_queue",listener="api"} 0
proofrelay_api_limit_hits_total{limit="request_rate",listener="api"} 1
`), "proofrelay_api_limit_hits_total"))
}
