// Package transport carries the requests of one client: HTTP to any endpoint, and one WebSocket to each gateway.
// It verifies nothing.
package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/net/http/httpproxy"
)

const (
	// connectionTimeout bounds the opening of a connection, and a write to a socket.
	connectionTimeout = 5 * time.Second
	// pingInterval and pingTimeout close a connection whose server has silently gone.
	pingInterval = 15 * time.Second
	pingTimeout  = 10 * time.Second
	maxFrameSize = 1 << 20
	// maxResponseHeaderSize replaces the 10 MiB that net/http accepts.
	maxResponseHeaderSize = 64 << 10
	// maxIdleConnections lets the concurrent requests of an archive scan reuse their HTTP/1.1 connections.
	maxIdleConnections = 16
)

type httpVersion int

const (
	versionHTTP2 httpVersion = iota
	versionHTTP1
	// versionNegotiated leaves the choice to the TLS handshake.
	versionNegotiated
	versionCount
)

// HTTP is an http.RoundTripper that uses HTTP/2, except with a gateway behind a proxy that lacks it.
type HTTP struct {
	tlsConfig   *tls.Config
	hasGateways bool
	connections connectionSet
	// findProxy is nil if the caller has supplied a DialFunc.
	findProxy func(*url.URL) (*url.URL, error)

	// detectedVersions maps an unencrypted host to the httpVersion in which it first answered.
	detectedVersions sync.Map
	mutex            sync.Mutex
	// transports are created on first use, since most wallets need none.
	transports [versionCount]*http.Transport
}

// NewHTTP returns a transport with its own connections. dial and tlsConfig may be nil. Without dial, it uses the
// forward proxies of the environment.
func NewHTTP(dial DialFunc, tlsConfig *tls.Config, hasGateways bool) *HTTP {
	t := &HTTP{tlsConfig: tlsConfig, hasGateways: hasGateways, connections: connectionSet{dial: dial}}
	if dial == nil {
		// Pings and timeouts find a dead server. TCP's probes would wake an idle device every 15 s.
		t.connections.dial = (&net.Dialer{Timeout: connectionTimeout, KeepAlive: -1}).DialContext
		t.findProxy = httpproxy.FromEnvironment().ProxyFunc()
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *HTTP) RoundTrip(request *http.Request) (*http.Response, error) {
	send := t.sendRequest
	if request.Header.Get("Upgrade") != "" {
		send = t.sendUpgrade
		if t.usesProxy(request) {
			send = t.getTransport(versionHTTP1).RoundTrip
		}
	}
	response, err := send(request)
	if isClosedByServer(request.Context(), err) {
		// err is not wrapped, because Connect replaces any error that matches io.EOF.
		err = fmt.Errorf("%w: %s", ErrRefused, err.Error())
	}
	return response, err
}

// sendRequest may send request twice, which is safe because every method of the API is idempotent.
func (t *HTTP) sendRequest(request *http.Request) (*http.Response, error) {
	version, isTentative := t.selectVersion(request)
	response, err := t.getTransport(version).RoundTrip(request)
	if isTentative && request.GetBody != nil && isClosedByServer(request.Context(), err) {
		version = versionHTTP1
		response, err = resendRequest(t.getTransport(version), request)
	}
	if isTentative && err == nil {
		t.detectedVersions.Store(request.URL.Host, version)
	}
	return response, err
}

// selectVersion returns the version for request. isTentative means that the server may not support it.
func (t *HTTP) selectVersion(request *http.Request) (version httpVersion, isTentative bool) {
	// Any web server can mirror an archive, and few support HTTP/2 without TLS.
	isArchiveRequest := request.Header.Get("Range") != ""
	switch {
	case request.URL.Scheme == "http" && (isArchiveRequest || t.usesProxy(request)):
		// A proxy forwards such a request itself, instead of opening a tunnel.
		return versionHTTP1, false
	case !t.hasGateways && !isArchiveRequest:
		return versionHTTP2, false
	case request.URL.Scheme == "https":
		return versionNegotiated, false
	}
	if detected, found := t.detectedVersions.Load(request.URL.Host); found {
		return detected.(httpVersion), false
	}
	return versionHTTP2, true
}

func resendRequest(transport *http.Transport, request *http.Request) (_ *http.Response, err error) {
	repeated := request.Clone(request.Context())
	if repeated.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	return transport.RoundTrip(repeated)
}

// GetHTTP2Transport returns the transport that carries every request, or nil if some need HTTP/1.1.
func (t *HTTP) GetHTTP2Transport() *http.Transport {
	if t.hasGateways || httpproxy.FromEnvironment().HTTPProxy != "" {
		return nil
	}
	return t.getTransport(versionHTTP2)
}

func (t *HTTP) getTransport(version httpVersion) *http.Transport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.transports[version] == nil {
		t.transports[version] = t.newTransport(version)
	}
	return t.transports[version]
}

func (t *HTTP) newTransport(version httpVersion) *http.Transport {
	transport := &http.Transport{
		Proxy:                  t.selectProxy,
		OnProxyConnectResponse: checkTunnelResponse,
		DialContext:            t.connections.openConnection,
		TLSClientConfig:        t.tlsConfig.Clone(),
		TLSHandshakeTimeout:    connectionTimeout,
		DisableCompression:     true,
		MaxResponseHeaderBytes: maxResponseHeaderSize,
		MaxIdleConnsPerHost:    maxIdleConnections,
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
func (t *HTTP) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, transport := range t.transports {
		if transport != nil {
			transport.CloseIdleConnections()
		}
	}
}

// Close closes all connections. A later request opens new ones.
func (t *HTTP) Close() {
	t.CloseIdleConnections()
	t.connections.closeAll()
}
