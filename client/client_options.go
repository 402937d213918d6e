package client

import (
	"crypto/tls"
	"net/http"

	"github.com/proofrelay/proofrelay/internal/sdk/remote"
)

// NewHTTPClient returns a client for the endpoints of network, with its own connections. It uses HTTP/2, except
// with a gateway that lacks it.
func NewHTTPClient(network *Network) (*http.Client, error) {
	return remote.NewHTTPClient(network)
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
//
//	type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)
type DialFunc = remote.DialFunc

// Option configures New and Open.
//
//	type Option func(*Settings)
type Option = remote.Option

// WithDialer opens the client's connections with dial, for example from a chosen source address. The client
// then ignores HTTP_PROXY and HTTPS_PROXY.
func WithDialer(dial DialFunc) Option {
	return remote.WithDialer(dial)
}

// WithTLSConfig uses config for https endpoints, instead of certificate_authority_file. Clients may share it.
func WithTLSConfig(config *tls.Config) Option {
	return remote.WithTLSConfig(config)
}

// WithRequestObserver calls observe with the method name of each request, whether HTTP or a WebSocket carries it.
// Calls may be concurrent.
func WithRequestObserver(observe func(method string)) Option {
	return remote.WithRequestObserver(observe)
}

// WithTransportWrapper passes every HTTP request through the result of wrap, for example to add a header. That
// includes the request that opens a WebSocket, but not its messages.
func WithTransportWrapper(wrap func(http.RoundTripper) http.RoundTripper) Option {
	return remote.WithTransportWrapper(wrap)
}

// WithHTTPClient sends all requests with httpClient, and closes only its WebSockets. It overrides
// WithDialer, WithTLSConfig, WithTransportWrapper and certificate_authority_file. NewHTTPClient returns a suitable one.
func WithHTTPClient(httpClient *http.Client) Option {
	return remote.WithHTTPClient(httpClient)
}

// WithHeaderCache shares the signature checks of identical headers among all clients that use cache.
func WithHeaderCache(cache *HeaderCache) Option {
	return remote.WithHeaderCache(cache)
}

// HeaderCache remembers whether an encoded header has valid signatures of the set that it names. Clients that share
// one still decide by themselves whether they trust that set.
//
//	type HeaderCache = trust.HeaderCache
type HeaderCache = remote.HeaderCache

// NewHeaderCache returns an empty cache of bounded size, for WithHeaderCache.
func NewHeaderCache() *HeaderCache {
	return remote.NewHeaderCache()
}
