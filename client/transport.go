package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"
)

const dialTimeout = 5 * time.Second

// NewHTTPClient returns a client for the endpoints of network, with its own connections. It uses HTTP/2, except
// with a gateway that lacks it.
func NewHTTPClient(network *Network) (*http.Client, error) {
	selector, err := newProtocolSelector(network)
	if err != nil {
		return nil, err
	}
	httpClient := &http.Client{Transport: selector, CheckRedirect: refuseRedirect}
	if !selector.hasGateways {
		// This is the selector's only transport, and callers can configure it as an *http.Transport.
		httpClient.Transport = selector.getTransport(versionHTTP2, "")
	}
	return httpClient, nil
}

// refuseRedirect keeps a server from aiming requests at hosts in the caller's private network.
func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }

func newProtocolSelector(network *Network) (*protocolSelector, error) {
	selector := &protocolSelector{
		dial:        (&net.Dialer{Timeout: dialTimeout}).DialContext,
		hasGateways: len(network.Gateways) > 0,
		transports:  make(map[transportKey]*http.Transport),
	}
	if path := network.CertificateAuthorityFile; path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("certificate_authority_file: %w", err)
		}
		selector.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !selector.tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("certificate_authority_file %q holds no PEM certificate", path)
		}
	}
	return selector, nil
}

// connectionSet tracks the connections of one Client. http.Transport alone cannot close them all: one whose
// request was just canceled is not yet idle, and would stay open forever.
type connectionSet struct {
	httpClient *http.Client
	// callClient carries the SDK's own calls. It differs from httpClient so that a caller who takes that one
	// gets HTTP/2 at once, whose single connection identifies a relayer.
	callClient *http.Client
	// transport is nil if the caller owns httpClient.
	transport *callTransport

	mutex sync.Mutex
	open  map[net.Conn]struct{}
	// closeCount lets a dial notice that closeAll ran meanwhile.
	closeCount int
}

func newConnectionSet(network *Network, settings options) (*connectionSet, error) {
	if settings.httpClient != nil {
		return &connectionSet{httpClient: settings.httpClient, callClient: settings.httpClient}, nil
	}
	selector, err := newProtocolSelector(network)
	if err != nil {
		return nil, err
	}
	set := &connectionSet{transport: &callTransport{selector: selector}, open: make(map[net.Conn]struct{})}
	if settings.dial != nil {
		selector.dial = settings.dial
	}
	selector.dial = set.trackDialer(selector.dial)
	set.httpClient = &http.Client{Transport: selector, CheckRedirect: refuseRedirect}
	set.callClient = &http.Client{Transport: set, CheckRedirect: refuseRedirect}
	if settings.wrapTransport != nil {
		set.httpClient.Transport = settings.wrapTransport(set.transport)
	}
	return set, nil
}

// RoundTrip implements http.RoundTripper. A transport that the caller has installed gets every request.
func (s *connectionSet) RoundTrip(request *http.Request) (*http.Response, error) {
	if own, _ := s.httpClient.Transport.(*protocolSelector); own == s.transport.selector {
		return s.transport.RoundTrip(request)
	}
	return s.httpClient.Transport.RoundTrip(request)
}

func (s *connectionSet) trackDialer(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		s.mutex.Lock()
		closeCount := s.closeCount
		s.mutex.Unlock()
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.closeCount != closeCount {
			_ = connection.Close()
			return nil, net.ErrClosed
		}
		s.open[connection] = struct{}{}
		return &trackedConnection{Conn: connection, set: s}, nil
	}
}

func (s *connectionSet) closeIdle(keptHost string) {
	if s.transport != nil {
		s.transport.selector.closeIdle(keptHost)
	}
}

func (s *connectionSet) closeAll() {
	s.closeIdle("")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeCount++
	for connection := range s.open {
		_ = connection.Close()
	}
	clear(s.open)
}

type trackedConnection struct {
	net.Conn
	set *connectionSet
}

func (c *trackedConnection) Close() error {
	c.set.mutex.Lock()
	defer c.set.mutex.Unlock()
	if _, isOpen := c.set.open[c.Conn]; !isOpen {
		return nil
	}
	delete(c.set.open, c.Conn)
	return c.Conn.Close()
}
