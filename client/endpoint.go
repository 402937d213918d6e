package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
)

const (
	dialTimeout = 5 * time.Second
	// pingInterval and pingTimeout close a connection whose validator has silently gone.
	pingInterval = 15 * time.Second
	pingTimeout  = 10 * time.Second
	maxFrameSize = 1 << 20
	// maxResponseSize bounds what a lying validator can make the client buffer for one query.
	maxResponseSize = 16 << 20
	// maxBlockResponseSize is that bound for GetBlockEvents and GetBlock, which return whole blocks.
	maxBlockResponseSize = 1 << 30
)

// Endpoint is one validator's API. Its answers are not verified.
type Endpoint struct {
	URL        string
	HTTPClient *http.Client
	Service    proofrelayv1connect.LedgerServiceClient
	// BlockService differs from Service only in its response size limit, which fits any block.
	BlockService proofrelayv1connect.LedgerServiceClient
}

func newEndpoint(httpClient *http.Client, url string) *Endpoint {
	newService := func(maxSize int) proofrelayv1connect.LedgerServiceClient {
		return proofrelayv1connect.NewLedgerServiceClient(httpClient, url,
			connect.WithReadMaxBytes(maxSize), connect.WithAcceptCompression("gzip", nil, nil))
	}
	return &Endpoint{URL: url, HTTPClient: httpClient, Service: newService(maxResponseSize), BlockService: newService(maxBlockResponseSize)}
}

// NewHTTPClient returns an HTTP/2 client for the endpoints of network, with its own connections.
func NewHTTPClient(network *Network) (*http.Client, error) {
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSHandshakeTimeout: dialTimeout,
		DisableCompression:  true,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout, MaxReadFrameSize: maxFrameSize},
	}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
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
	// A redirect would let a validator aim requests at hosts in the caller's private network.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, CheckRedirect: refuseRedirect}, nil
}

// GetRetryDelay returns the delay that an overloaded validator asked for. ok is false if err is
// not a `resource_exhausted` error with such a delay.
func GetRetryDelay(err error) (delay time.Duration, ok bool) {
	connectErr, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return 0, false
	}
	for _, detail := range connectErr.Details() {
		value, _ := detail.Value()
		if retryDelay, ok := value.(*proofrelayv1.RetryDelay); ok {
			return time.Duration(retryDelay.GetDelayMs()) * time.Millisecond, true
		}
	}
	return 0, false
}
