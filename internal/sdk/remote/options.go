package remote

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/proofrelay/proofrelay/internal/trust"
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Option configures New and Open.
type Option func(*Settings)

// Settings holds the values that each Option sets.
type Settings struct {
	dial          DialFunc
	wrapTransport func(http.RoundTripper) http.RoundTripper
	httpClient    *http.Client
	HeaderCache   *HeaderCache
	tlsConfig     *tls.Config
	onRequest     func(method string)
}

// WithDialer opens the client's connections with dial, for example from a chosen source address. The client
// then ignores HTTP_PROXY and HTTPS_PROXY.
func WithDialer(dial DialFunc) Option {
	return func(o *Settings) { o.dial = dial }
}

// WithTLSConfig uses config for https endpoints, instead of certificate_authority_file. Clients may share it.
func WithTLSConfig(config *tls.Config) Option {
	return func(o *Settings) { o.tlsConfig = config }
}

// WithRequestObserver calls observe with the method name of each request, whether HTTP or a WebSocket carries it.
// Calls may be concurrent.
func WithRequestObserver(observe func(method string)) Option {
	return func(o *Settings) { o.onRequest = observe }
}

// WithTransportWrapper passes every HTTP request through the result of wrap, for example to add a header. That
// includes the request that opens a WebSocket, but not its messages.
func WithTransportWrapper(wrap func(http.RoundTripper) http.RoundTripper) Option {
	return func(o *Settings) { o.wrapTransport = wrap }
}

// WithHTTPClient sends all requests with httpClient, and closes only its WebSockets. It overrides
// WithDialer, WithTLSConfig, WithTransportWrapper and certificate_authority_file. NewHTTPClient returns a suitable one.
func WithHTTPClient(httpClient *http.Client) Option {
	return func(o *Settings) { o.httpClient = httpClient }
}

// WithHeaderCache shares the signature checks of identical headers among all clients that use cache.
func WithHeaderCache(cache *HeaderCache) Option {
	return func(o *Settings) { o.HeaderCache = cache }
}

// HeaderCache remembers whether an encoded header has valid signatures of the set that it names. Clients that share
// one still decide by themselves whether they trust that set.
type HeaderCache = trust.HeaderCache

// NewHeaderCache returns an empty cache of bounded size, for WithHeaderCache.
func NewHeaderCache() *HeaderCache { return trust.NewHeaderCache() }
