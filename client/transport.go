package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/client/internal/transport"
)

// NewHTTPClient returns a client for the endpoints of network, with its own connections. It uses HTTP/2, except
// with a gateway that lacks it.
func NewHTTPClient(network *Network) (*http.Client, error) {
	opened, err := newConnections(network, options{})
	if err != nil {
		return nil, err
	}
	if only := opened.transport.GetHTTP2Transport(); only != nil {
		// Callers can configure this one as an *http.Transport.
		opened.httpClient.Transport = only
	}
	return opened.httpClient, nil
}

// connections holds those of one Client.
type connections struct {
	httpClient *http.Client
	// transport has no connections if the caller has supplied httpClient.
	transport *transport.HTTP
	// sockets has a fixed entry for the base URL of each gateway.
	sockets map[string]*transport.Socket

	waitCount atomic.Int64
	// online is enabled by Client.Connect.
	online transport.Reconnector
}

func newConnections(network *Network, settings options) (*connections, error) {
	tlsConfig := settings.tlsConfig
	if path := network.CertificateAuthorityFile; path != "" && tlsConfig == nil && settings.httpClient == nil {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("certificate_authority_file: %w", err)
		}
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("certificate_authority_file %q holds no PEM certificate", path)
		}
	}
	base := transport.NewHTTP(settings.dial, tlsConfig, len(network.Gateways) > 0)
	httpClient := &http.Client{Transport: base, CheckRedirect: refuseRedirect}
	if settings.wrapTransport != nil {
		httpClient.Transport = settings.wrapTransport(base)
	}
	return &connections{
		httpClient: cmp.Or(settings.httpClient, httpClient),
		transport:  base,
		sockets:    make(map[string]*transport.Socket),
	}, nil
}

// refuseRedirect keeps a server from aiming requests at hosts in the caller's private network.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// addSocket returns the socket that both ledgers share. Only New calls it.
func (c *connections) addSocket(gatewayURL string, httpClient *http.Client) *transport.Socket {
	if c.sockets[gatewayURL] == nil {
		c.sockets[gatewayURL] = &transport.Socket{GatewayURL: gatewayURL, HTTPClient: httpClient, OnClose: c.online.ReportClose}
	}
	return c.sockets[gatewayURL]
}

// closeSpare leaves a new wallet with the connection of its watch, since connections limit the number of waiting
// wallets per gateway. A client that waits repeatedly keeps the others, because it would open them again. watched is
// nil for a wallet that is refused.
func (c *connections) closeSpare(watched *Endpoint) {
	if (watched != nil && !watched.IsGateway()) || c.online.IsEnabled() || c.waitCount.Load() > 1 {
		return
	}
	for _, socket := range c.sockets {
		if watched == nil || socket != watched.socket {
			socket.CloseIfIdle()
		}
	}
	c.transport.CloseIdleConnections()
}

func (c *connections) hasOpenSocket() bool {
	for _, socket := range c.sockets {
		if socket.IsOpen() {
			return true
		}
	}
	return false
}

// Connect opens the connections that a transfer needs, and keeps them until Close. If it loses the last socket to a
// gateway, it connects again in the background. It is optional: it saves the handshakes of the first transfer. Its error
// matches ErrOverloaded if the gateways refuse new wallets.
func (c *Client) Connect(ctx context.Context) error {
	c.connections.online.Enable()
	return c.openConnections(ctx)
}

func (c *Client) openConnections(ctx context.Context) error {
	_, err := c.ledgers[0].retryTipQuery(ctx, forSigning, func(_ signingTip, err error) bool { return err == nil })
	return err
}

// Close closes all connections. A later call opens new ones.
func (c *Client) Close() {
	c.connections.online.Disable()
	for _, socket := range c.connections.sockets {
		socket.Close()
	}
	c.connections.transport.Close()
}
