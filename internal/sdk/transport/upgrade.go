package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"math"
	"net"
	"net/http"
)

const (
	// upgradeRequestSize fits the request that opens a socket, so that it takes one write.
	upgradeRequestSize = 512
	// A socket keeps its read buffer while it is idle. TLS has one of its own, so a small one costs no system call.
	plainReadSize     = 4096
	encryptedReadSize = 256
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// upgradedConnection is the body of the response to an upgrade request.
type upgradedConnection struct {
	*bufio.Reader
	io.Writer
	// Closer is the TCP connection. Frames delimit themselves, so the closing alert of TLS is saved.
	io.Closer
}

// sendUpgrade bypasses http.Transport, which starts three goroutines for a connection that it then hands over, and
// completes the TLS handshake even if the request is canceled.
func (t *HTTP) sendUpgrade(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	address := net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), defaultPorts[request.URL.Scheme]))
	connection, err := t.connections.openConnection(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	stopWatching := context.AfterFunc(ctx, func() { _ = connection.Close() })
	response, err := t.exchangeUpgrade(connection, request)
	if !stopWatching() || err != nil {
		_ = connection.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return response, nil
}

func (t *HTTP) exchangeUpgrade(connection net.Conn, request *http.Request) (*http.Response, error) {
	stream, readSize := connection, plainReadSize
	if request.URL.Scheme == "https" {
		config := cmp.Or(t.tlsConfig.Clone(), new(tls.Config))
		config.ServerName = cmp.Or(config.ServerName, request.URL.Hostname())
		config.NextProtos = []string{"http/1.1"}
		stream, readSize = tls.Client(connection, config), encryptedReadSize
	}
	writer := bufio.NewWriterSize(stream, upgradeRequestSize)
	if err := cmp.Or(request.Write(writer), writer.Flush()); err != nil {
		return nil, err
	}
	limited := &io.LimitedReader{R: stream, N: maxResponseHeaderSize}
	reader := bufio.NewReaderSize(limited, readSize)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, err
	}
	limited.N = math.MaxInt64
	response.Body = &upgradedConnection{Reader: reader, Writer: stream, Closer: connection}
	return response, nil
}
