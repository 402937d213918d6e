package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

func serveRequest(handler http.Handler, request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	return response
}

func getStatusCode(handler http.Handler, remoteAddress string) int {
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.RemoteAddr = remoteAddress
	return serveRequest(handler, request).Code
}

// newOfflineClient returns a client of a devnet that never starts.
func newOfflineClient(t *testing.T) *client.Client {
	options := devnet.NewOptions(t.TempDir())
	options.SetValidatorCount(1)
	basePort, releasePorts, err := devnet.ReservePorts(options.CountPorts())
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	options.BasePort = basePort
	network, err := devnet.Create(options)
	require.NoError(t, err)
	sdk, err := client.Open(network.NetworkPath())
	require.NoError(t, err)
	return sdk
}

func TestResponsesNameInvalidInputAndCarryTheSecurityPolicy(t *testing.T) {
	handler := newHandler(&api{sdk: newOfflineClient(t)})
	for _, test := range []struct {
		method, target, body string
		expectedCode         int
		expectedText         string
	}{
		{"GET", "/", "", 200, "<title>proofrelay explorer</title>"},
		{"GET", "/missing.js", "", 404, "not found"},
		{"POST", "/api/overview", "", 405, "Method Not Allowed"},
		{"GET", "/api/overview", "{}", 413, "no request body"},
		{"GET", "/" + strings.Repeat("a", maxTargetLength), "", 414, "513 bytes"},
		{"GET", "/api/transactions/abc", "", 400, `id \"abc\"`},
		{"GET", "/api/addresses/%3Cb%3E", "", 400, `address \"\u003cb\u003e\"`},
		{"GET", "/api/addresses/" + protocol.FormatAddress("heron", protocol.Address{}), "", 400, `ledger \"heron\"`},
		{"GET", "/api/addresses/" + protocol.FormatAddress("osprey", protocol.Address{}) + "?limit=1001", "", 400, `limit \"1001\"`},
	} {
		response := serveRequest(handler, httptest.NewRequest(test.method, test.target, strings.NewReader(test.body)))
		assert.Equal(t, test.expectedCode, response.Code, test.target)
		assert.Contains(t, response.Body.String(), test.expectedText)
		assert.Equal(t, contentSecurityPolicy, response.Header().Get("Content-Security-Policy"), test.target)
	}
}

func TestRateLimitIsPerClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := limitRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		for range clientRequestBurst {
			require.Equal(t, http.StatusOK, getStatusCode(handler, "[2001:db8::1]:1"))
		}
		assert.Equal(t, http.StatusTooManyRequests, getStatusCode(handler, "[2001:db8::2]:2"), "same /64 prefix")
		assert.Equal(t, http.StatusOK, getStatusCode(handler, "192.0.2.1:1"))
		time.Sleep(time.Second)
		assert.Equal(t, http.StatusOK, getStatusCode(handler, "[2001:db8::1]:1"))
	})
}

func TestStalledLookupsAreBoundedAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newLookupLimiter().wrapHandler(jsonHandler(func(request *http.Request) ([]byte, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}))
		for range maxConcurrentLookups {
			go getStatusCode(handler, "")
		}
		synctest.Wait()
		assert.Equal(t, http.StatusTooManyRequests, getStatusCode(handler, ""))
		time.Sleep(lookupTimeout + time.Second)
		assert.Equal(t, http.StatusServiceUnavailable, getStatusCode(handler, ""))
	})
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	assert.ErrorContains(t, (&Options{Backfill: -time.Second, IndexSizeMiB: 1}).Validate(), "backfill is -1s")
	assert.ErrorContains(t, new(Options).Validate(), "index size is 0 MiB")
}
