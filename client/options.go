package client

import (
	"context"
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
}

// WithDialer opens the client's connections with dial, for example from a chosen source address.
func WithDialer(dial DialFunc) Option {
	return func(o *options) { o.dial = dial }
}

// WithTransportWrapper passes every request through the result of wrap, for example to add a header.
func WithTransportWrapper(wrap func(http.RoundTripper) http.RoundTripper) Option {
	return func(o *options) { o.wrapTransport = wrap }
}

// WithHTTPClient sends all requests with httpClient, whose connections the SDK never closes. It overrides
// WithDialer, WithTransportWrapper and certificate_authority_file. NewHTTPClient returns a suitable one.
func WithHTTPClient(httpClient *http.Client) Option {
	return func(o *options) { o.httpClient = httpClient }
}

// WithHeaderCache shares the signature checks of identical headers among all clients that use cache.
func WithHeaderCache(cache *HeaderCache) Option {
	return func(o *options) { o.headerCache = cache }
}
