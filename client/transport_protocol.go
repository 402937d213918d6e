package client

import (
	"net/http"
	"sync/atomic"
)

// maxHTTP1Requests covers one transfer through gateways, with a few failovers.
const maxHTTP1Requests = 16

// protocolSelector sends a client's first requests over HTTP/1.1, and later ones over HTTP/2. A wallet makes
// one or two requests per connection, for which the handshake and framing of HTTP/2 cost both sides more than
// all other work. A client that lives longer needs the multiplexing.
type protocolSelector struct {
	http1, http2 *http.Transport
	// remainingCount is the number of requests that may still use http1.
	remainingCount atomic.Int64
}

func newProtocolSelector(http2 *http.Transport, hasGateways bool) *protocolSelector {
	// Transport.Clone would copy a TLS configuration that offers HTTP/2.
	http1 := &http.Transport{
		DialContext:            http2.DialContext,
		TLSClientConfig:        http2.TLSClientConfig.Clone(),
		TLSHandshakeTimeout:    dialTimeout,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxResponseHeaderSize,
		// HTTP/1.1 has no ping that would reveal a server that has silently gone.
		IdleConnTimeout: pingInterval,
	}
	selector := &protocolSelector{http1: http1, http2: http2}
	if hasGateways {
		selector.remainingCount.Store(maxHTTP1Requests)
	}
	return selector
}

// RoundTrip implements http.RoundTripper.
func (s *protocolSelector) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.remainingCount.Add(-1) >= 0 {
		return s.http1.RoundTrip(request)
	}
	return s.http2.RoundTrip(request)
}

// CloseIdleConnections is also what http.Client.CloseIdleConnections calls.
func (s *protocolSelector) CloseIdleConnections() {
	s.http1.CloseIdleConnections()
	s.http2.CloseIdleConnections()
}
