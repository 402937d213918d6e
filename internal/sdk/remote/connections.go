package remote

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
)

// NewHTTPClient returns a client for the endpoints of network, with its own connections. It uses HTTP/2, except
// with a gateway that lacks it.
func NewHTTPClient(network *netconfig.Network) (*http.Client, error) {
	opened, err := NewConnections(network, Settings{})
	if err != nil {
		return nil, err
	}
	if only := opened.transport.GetHTTP2Transport(); only != nil {
		// Callers can configure this one as an *http.Transport.
		opened.HTTPClient.Transport = only
	}
	return opened.HTTPClient, nil
}

// Connections holds the connections of one client to the endpoints of both ledgers.
type Connections struct {
	HTTPClient *http.Client
	// ArchiveClient is HTTPClient for mirrors. It also trusts the system's roots if the network has its own authority.
	ArchiveClient *http.Client
	// archiveTransport is nil unless ArchiveClient has its own connections.
	archiveTransport *transport.HTTP
	// transport has no connections if the caller has supplied its own HTTPClient.
	transport *transport.HTTP
	// sockets has a fixed entry for the base URL of each gateway.
	sockets map[string]*transport.Socket

	WaitCount atomic.Int64
	// Online is enabled by Client.Connect.
	Online transport.Reconnector
	// onRequest may be nil.
	onRequest func(method string)
}

// NewConnections returns the connections to the endpoints of network. It opens none.
func NewConnections(network *netconfig.Network, settings Settings) (*Connections, error) {
	tlsConfig := settings.tlsConfig
	var archiveTransport *transport.HTTP
	if path := network.CertificateAuthorityFile; path != "" && tlsConfig == nil && settings.httpClient == nil {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("certificate_authority_file: %w", err)
		}
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("certificate_authority_file %q holds no PEM certificate", path)
		}
		archiveTLSConfig, err := archive.BuildTLSConfig(path)
		if err != nil {
			return nil, err
		}
		archiveTransport = transport.NewHTTP(settings.dial, archiveTLSConfig, len(network.Gateways) > 0)
	}
	buildClient := func(base *transport.HTTP) *http.Client {
		httpClient := &http.Client{Transport: base, CheckRedirect: refuseRedirect}
		if settings.wrapTransport != nil {
			httpClient.Transport = settings.wrapTransport(base)
		}
		return httpClient
	}
	base := transport.NewHTTP(settings.dial, tlsConfig, len(network.Gateways) > 0)
	opened := &Connections{
		HTTPClient: cmp.Or(settings.httpClient, buildClient(base)),
		transport:  base,
		sockets:    make(map[string]*transport.Socket),
		onRequest:  settings.onRequest,
	}
	if opened.ArchiveClient = opened.HTTPClient; archiveTransport != nil {
		opened.ArchiveClient, opened.archiveTransport = buildClient(archiveTransport), archiveTransport
	}
	opened.Online.IsConnected = opened.hasOpenSocket
	return opened, nil
}

// refuseRedirect keeps a server from aiming requests at hosts in the caller's private network.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

// addSocket returns the socket that both ledgers share. Only NewGroups calls it.
func (c *Connections) addSocket(gatewayURL string, httpClient *http.Client) *transport.Socket {
	if c.sockets[gatewayURL] == nil {
		c.sockets[gatewayURL] = &transport.Socket{GatewayURL: gatewayURL, HTTPClient: httpClient, OnClose: c.Online.ReportClose}
	}
	return c.sockets[gatewayURL]
}

// CloseSpare leaves a new wallet with the connection of its watch, since connections limit the number of waiting
// wallets per gateway. A client that waits repeatedly keeps the others, because it would open them again. watched is
// nil for a wallet that is refused.
func (c *Connections) CloseSpare(watched *Endpoint) {
	if (watched != nil && !watched.IsGateway()) || c.Online.IsEnabled() || c.WaitCount.Load() > 1 {
		return
	}
	for _, socket := range c.sockets {
		if watched == nil || socket != watched.Socket {
			socket.CloseIfIdle()
		}
	}
	c.transport.CloseIdleConnections()
}

func (c *Connections) hasOpenSocket() bool {
	for _, socket := range c.sockets {
		if socket.IsOpen() {
			return true
		}
	}
	return false
}

// CloseAll closes all connections. A later call opens new ones.
func (c *Connections) CloseAll() {
	c.Online.Disable()
	for _, socket := range c.sockets {
		socket.Close()
	}
	c.transport.Close()
	if c.archiveTransport != nil {
		c.archiveTransport.Close()
	}
}
