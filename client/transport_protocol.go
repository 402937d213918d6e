package client

import (
	"crypto/tls"
	"net/http"
	"sync"
	"sync/atomic"
)

// maxHTTP1Requests covers one transfer through gateways, with a few failovers.
const maxHTTP1Requests = 16

// protocolSelector sends a client's first requests over HTTP/1.1, and later ones over HTTP/2. A wallet makes
// one or two requests per connection, for which the handshake and framing of HTTP/2 cost both sides more than
// all other work. A client that lives longer needs the multiplexing.
type protocolSelector struct {
	http2       *http.Transport
	hasGateways bool
	// longLived carries the requests after the first ones.
	longLived fallbackTransport
	// remainingCount is the number of requests that may still use HTTP/1.1.
	remainingCount atomic.Int64
	// http1TLSConfig is a copy from before http2 added its protocol to the original.
	http1TLSConfig *tls.Config

	mutex sync.Mutex
	// http1ByHost has a transport per host, because CloseIdleConnections also makes a transport close each
	// connection that becomes idle later, such as that of a wallet's stream.
	http1ByHost map[string]*http.Transport
}

func newProtocolSelector(http2 *http.Transport, hasGateways bool) *protocolSelector {
	selector := &protocolSelector{
		http2:          http2,
		hasGateways:    hasGateways,
		http1TLSConfig: http2.TLSClientConfig.Clone(),
		http1ByHost:    make(map[string]*http.Transport),
	}
	selector.longLived.selector = selector
	if hasGateways {
		selector.remainingCount.Store(maxHTTP1Requests)
	}
	return selector
}

// RoundTrip implements http.RoundTripper.
func (s *protocolSelector) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.remainingCount.Add(-1) >= 0 {
		return s.getHTTP1Transport(request.URL.Host).RoundTrip(request)
	}
	return s.longLived.RoundTrip(request)
}

func (s *protocolSelector) getHTTP1Transport(host string) *http.Transport {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.http1ByHost[host] == nil {
		s.http1ByHost[host] = &http.Transport{
			DialContext:            s.http2.DialContext,
			TLSClientConfig:        s.http1TLSConfig.Clone(),
			TLSHandshakeTimeout:    dialTimeout,
			DisableCompression:     true,
			MaxResponseHeaderBytes: maxResponseHeaderSize,
			// HTTP/1.1 has no ping that would reveal a server that has silently gone.
			IdleConnTimeout: pingInterval,
		}
	}
	return s.http1ByHost[host]
}

// closeIdle closes the idle connections, except those of HTTP/1.1 to keptHost.
func (s *protocolSelector) closeIdle(keptHost string) {
	s.http2.CloseIdleConnections()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for host, transport := range s.http1ByHost {
		if host != keptHost {
			transport.CloseIdleConnections()
		}
	}
}
