package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// pingInterval and pingTimeout close a connection whose server has silently gone.
	pingInterval = 15 * time.Second
	pingTimeout  = 10 * time.Second
	maxFrameSize = 1 << 20
	// maxResponseHeaderSize replaces the 10 MiB that net/http accepts.
	maxResponseHeaderSize = 64 << 10
)

// NewHTTPClient returns an HTTP/2 client for the endpoints of network, with its own connections.
func NewHTTPClient(network *Network) (*http.Client, error) {
	transport := &http.Transport{
		DialContext:            (&net.Dialer{Timeout: dialTimeout}).DialContext,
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
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	// A gateway may be behind a proxy without HTTP/2. TLS negotiates that, but allowing HTTP/1.1 also selects it
	// for every http URL.
	isUnencrypted := func(url string) bool { return !strings.HasPrefix(strings.ToLower(url), "https:") }
	transport.Protocols.SetHTTP1(len(network.Gateways) > 0 && !slices.ContainsFunc(network.Gateways, isUnencrypted))
	if path := network.CertificateAuthorityFile; path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("certificate_authority_file: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("certificate_authority_file %q holds no PEM certificate", path)
		}
	}
	// A redirect would let a server aim requests at hosts in the caller's private network.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: refuseRedirect}, nil
}

// connectionSet tracks the connections of one Client. http.Transport alone cannot close them all: one whose
// request was just canceled is not yet idle, and would stay open forever.
type connectionSet struct {
	httpClient *http.Client
	// callClient carries the SDK's own calls. It differs from httpClient so that a caller who takes that one
	// gets HTTP/2 at once, whose single connection identifies a relayer.
	callClient *http.Client
	// transport is nil if the caller owns httpClient.
	transport *protocolSelector

	mutex sync.Mutex
	open  map[net.Conn]struct{}
	// closeCount lets a dial notice that closeAll ran meanwhile.
	closeCount int
}

func newConnectionSet(network *Network, settings options) (*connectionSet, error) {
	if settings.httpClient != nil {
		return &connectionSet{httpClient: settings.httpClient, callClient: settings.httpClient}, nil
	}
	httpClient, err := NewHTTPClient(network)
	if err != nil {
		return nil, err
	}
	transport := httpClient.Transport.(*http.Transport)
	set := &connectionSet{httpClient: httpClient, open: make(map[net.Conn]struct{})}
	if settings.dial != nil {
		transport.DialContext = settings.dial
	}
	transport.DialContext = set.trackDialer(transport.DialContext)
	set.transport = newProtocolSelector(transport, len(network.Gateways) > 0)
	httpClient.Transport = &set.transport.longLived
	set.callClient = &http.Client{Transport: set, CheckRedirect: httpClient.CheckRedirect}
	if settings.wrapTransport != nil {
		httpClient.Transport = settings.wrapTransport(set.transport)
	}
	return set, nil
}

// RoundTrip implements http.RoundTripper. A transport that the caller has installed gets every request.
func (s *connectionSet) RoundTrip(request *http.Request) (*http.Response, error) {
	if own, _ := s.httpClient.Transport.(*fallbackTransport); own == &s.transport.longLived {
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
		s.transport.closeIdle(keptHost)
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
