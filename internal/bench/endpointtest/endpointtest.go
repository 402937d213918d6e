// Package endpointtest connects a client to a mock validator without a socket, so tests can use a virtual clock.
package endpointtest

import (
	"net/http"
	"net/http/httptest"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
)

// URL is the base URL of the mock. Nothing dials it.
const URL = "http://127.0.0.1"

type handlerTransport struct {
	handler http.Handler
}

// NewHTTPClient returns a client whose requests call service.
func NewHTTPClient(service proofrelayv1connect.LedgerServiceHandler) *http.Client {
	_, handler := proofrelayv1connect.NewLedgerServiceHandler(service)
	return &http.Client{Transport: handlerTransport{handler: handler}}
}

func (t handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	t.handler.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}
