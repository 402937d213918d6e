package client

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHTTP1Requests covers one transfer through gateways, with a few failovers.
	maxHTTP1Requests = 16
	// pingInterval and pingTimeout close a connection whose server has silently gone.
	pingInterval = 15 * time.Second
	pingTimeout  = 10 * time.Second
	maxFrameSize = 1 << 20
	// maxResponseHeaderSize replaces the 10 MiB that net/http accepts.
	maxResponseHeaderSize = 64 << 10
)

type httpVersion int

const (
	versionHTTP2 httpVersion = iota
	versionHTTP1
	// versionNegotiated leaves the choice to the TLS handshake.
	versionNegotiated
)

// protocolSelector is the http.RoundTripper that chooses the HTTP version of every request of a client.
type protocolSelector struct {
	dial        DialFunc
	tlsConfig   *tls.Config
	hasGateways bool

	// detectedVersions maps an unencrypted host to the httpVersion in which it first answered.
	detectedVersions sync.Map
	mutex            sync.Mutex
	transports       map[transportKey]*http.Transport
}

// transportKey has a host only for HTTP/1.1, in which CloseIdleConnections also makes a transport close each
// connection that becomes idle later, such as that of a wallet's stream.
type transportKey struct {
	version httpVersion
	host    string
}

// selectVersion returns the version for target. isTentative means that the server may not support it.
func (s *protocolSelector) selectVersion(target *url.URL, isShortLived bool) (version httpVersion, isTentative bool) {
	switch {
	case !s.hasGateways:
		return versionHTTP2, false
	case isShortLived:
		// A wallet makes one or two requests per connection, for which the handshake and framing of HTTP/2 cost
		// both sides more than all other work.
		return versionHTTP1, false
	case target.Scheme == "https":
		// A gateway may be behind a proxy without HTTP/2.
		return versionNegotiated, false
	}
	if detected, found := s.detectedVersions.Load(target.Host); found {
		return detected.(httpVersion), false
	}
	return versionHTTP2, true
}

// RoundTrip implements http.RoundTripper for a long-lived client, which needs multiplexing.
func (s *protocolSelector) RoundTrip(request *http.Request) (*http.Response, error) {
	return s.sendRequest(request, false)
}

// sendRequest may send request twice, which is safe because every method of the API is idempotent.
func (s *protocolSelector) sendRequest(request *http.Request, isShortLived bool) (*http.Response, error) {
	host := request.URL.Host
	version, isTentative := s.selectVersion(request.URL, isShortLived)
	response, err := s.getTransport(version, host).RoundTrip(request)
	if isTentative && err != nil && mayBeProtocolMismatch(request, err) {
		version = versionHTTP1
		response, err = resendRequest(s.getTransport(version, host), request)
	}
	if isTentative && err == nil {
		s.detectedVersions.Store(host, version)
	}
	return response, err
}

// mayBeProtocolMismatch reports whether the server accepted the connection and then failed.
func mayBeProtocolMismatch(request *http.Request, err error) bool {
	operationErr, isOperationErr := errors.AsType[*net.OpError](err)
	isDialFailure := isOperationErr && operationErr.Op == "dial"
	return request.Context().Err() == nil && request.GetBody != nil && !isDialFailure
}

func resendRequest(transport *http.Transport, request *http.Request) (_ *http.Response, err error) {
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return transport.RoundTrip(repeated)
}

func (s *protocolSelector) getTransport(version httpVersion, host string) *http.Transport {
	key := transportKey{version: version}
	if version == versionHTTP1 {
		key.host = host
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.transports[key] == nil {
		s.transports[key] = s.newTransport(version)
	}
	return s.transports[key]
}

func (s *protocolSelector) newTransport(version httpVersion) *http.Transport {
	transport := &http.Transport{
		DialContext:            s.dial,
		TLSClientConfig:        s.tlsConfig.Clone(),
		TLSHandshakeTimeout:    dialTimeout,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxResponseHeaderSize,
		Protocols:              new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:  pingInterval,
			PingTimeout:      pingTimeout,
			MaxReadFrameSize: maxFrameSize,
		},
	}
	transport.Protocols.SetHTTP1(version != versionHTTP2)
	transport.Protocols.SetHTTP2(version != versionHTTP1)
	transport.Protocols.SetUnencryptedHTTP2(version == versionHTTP2)
	if version == versionHTTP1 {
		// HTTP/1.1 has no ping that would reveal a server that has silently gone.
		transport.IdleConnTimeout = pingInterval
	}
	return transport
}

// CloseIdleConnections serves the method of that name of http.Client.
func (s *protocolSelector) CloseIdleConnections() { s.closeIdle("") }

// closeIdle closes the idle connections, except those of HTTP/1.1 to keptHost.
func (s *protocolSelector) closeIdle(keptHost string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, transport := range s.transports {
		if key != (transportKey{version: versionHTTP1, host: keptHost}) {
			transport.CloseIdleConnections()
		}
	}
}

// callTransport treats a client as short-lived for its first maxHTTP1Requests requests.
type callTransport struct {
	selector     *protocolSelector
	requestCount atomic.Int64
}

// RoundTrip implements http.RoundTripper.
func (t *callTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.selector.sendRequest(request, t.requestCount.Add(1) <= maxHTTP1Requests)
}
