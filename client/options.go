package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Option configures New and Open.
type Option func(*options)

type options struct {
	dial          DialFunc
	wrapTransport func(http.RoundTripper) http.RoundTripper
	httpClient    *http.Client
	headerCache   *HeaderCache
	tlsConfig     *tls.Config
	onRequest     func(method string)
}

// WithDialer opens the client's connections with dial, for example from a chosen source address. The client
// then ignores HTTP_PROXY and HTTPS_PROXY.
func WithDialer(dial DialFunc) Option {
	return func(o *options) { o.dial = dial }
}

// WithTLSConfig uses config for https endpoints, instead of certificate_authority_file. Clients may share it.
func WithTLSConfig(config *tls.Config) Option {
	return func(o *options) { o.tlsConfig = config }
}

// WithRequestObserver calls observe with the method name of each request, whether HTTP or a WebSocket carries it.
// Calls may be concurrent.
func WithRequestObserver(observe func(method string)) Option {
	return func(o *options) { o.onRequest = observe }
}

// WithTransportWrapper passes every HTTP request through the result of wrap, for example to add a header. That
// includes the request that opens a WebSocket, but not its messages.
func WithTransportWrapper(wrap func(http.RoundTripper) http.RoundTripper) Option {
	return func(o *options) { o.wrapTransport = wrap }
}

// WithHTTPClient sends all requests with httpClient, and closes only its WebSockets. It overrides
// WithDialer, WithTLSConfig, WithTransportWrapper and certificate_authority_file. NewHTTPClient returns a suitable one.
func WithHTTPClient(httpClient *http.Client) Option {
	return func(o *options) { o.httpClient = httpClient }
}

// WithHeaderCache shares the signature checks of identical headers among all clients that use cache.
func WithHeaderCache(cache *HeaderCache) Option {
	return func(o *options) { o.headerCache = cache }
}
