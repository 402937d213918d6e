package client

import (
	"errors"
	"net"
	"net/http"
	"sync"
)

// fallbackTransport uses HTTP/2, except with an http server that speaks only HTTP/1.1, such as a proxy in
// front of a gateway. Without TLS no handshake negotiates the protocol, so the first request finds out.
type fallbackTransport struct {
	selector *protocolSelector
	// transportsByHost maps a host to the *http.Transport over which it first answered.
	transportsByHost sync.Map
}

// RoundTrip implements http.RoundTripper. Sending a request twice is safe, because every method of the API
// is idempotent.
func (t *fallbackTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	host := request.URL.Host
	if transport, found := t.transportsByHost.Load(host); found {
		return transport.(*http.Transport).RoundTrip(request)
	}
	transport := t.selector.http2
	response, err := transport.RoundTrip(request)
	if err != nil && t.selector.hasGateways && mayBeProtocolMismatch(request, err) {
		transport = t.selector.getHTTP1Transport(host)
		response, err = resendRequest(transport, request)
	}
	if err == nil {
		t.transportsByHost.Store(host, transport)
	}
	return response, err
}

// CloseIdleConnections serves the method of that name of http.Client.
func (t *fallbackTransport) CloseIdleConnections() { t.selector.closeIdle("") }

// mayBeProtocolMismatch reports whether the server accepted an unencrypted connection and then failed.
func mayBeProtocolMismatch(request *http.Request, err error) bool {
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	isDialFailure := isOperationErr && operationErr.Op == "dial"
	return request.URL.Scheme == "http" && request.Context().Err() == nil && request.GetBody != nil && !isDialFailure
}

func resendRequest(transport *http.Transport, request *http.Request) (_ *http.Response, err error) {
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return transport.RoundTrip(repeated)
}
