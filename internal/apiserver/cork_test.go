package apiserver

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
)

type writeCountingListener struct {
	net.Listener
	writeCount atomic.Int64
}

type writeCountingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (l *writeCountingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &writeCountingConnection{Conn: socket, writeCount: &l.writeCount}, err
}

func (c *writeCountingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestCorkedResponseArrivesWhole(t *testing.T) {
	for name, test := range map[string]struct {
		messageSize                          int
		closesConnection, usesTLS, usesHTTP2 bool
		expectedWriteCount                   int64
	}{
		"kept connection":   {messageSize: 7000, expectedWriteCount: 1},
		"closed connection": {messageSize: 7000, closesConnection: true, expectedWriteCount: 1},
		"TLS":               {messageSize: 7000, usesTLS: true, expectedWriteCount: 1},
		"HTTP/2":            {messageSize: 7000, usesTLS: true, usesHTTP2: true},
		"above the limit":   {messageSize: 3 * maxCorkedBytes},
	} {
		t.Run(name, func(t *testing.T) {
			message := strings.Repeat("0123456789", test.messageSize/10)
			firstReceived := make(chan struct{})
			server := httptest.NewUnstartedServer(nil)
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				sendMessage := func() {
					CorkResponse(request.Context())
					_, _ = io.WriteString(writer, message)
					assert.NoError(t, http.NewResponseController(writer).Flush())
				}
				sendMessage()
				assert.NoError(t, UncorkResponse(request.Context()))
				<-firstReceived
				sendMessage()
			})
			server.Config = admission.NewController(admission.DefaultLimits, nil).NewServer(handler)
			enableCorking(server.Config)
			counter := &writeCountingListener{Listener: server.Listener}
			server.Listener = corkingListener{counter}
			if server.EnableHTTP2 = test.usesHTTP2; test.usesTLS {
				server.StartTLS()
			} else {
				server.Start()
			}
			defer server.Close()

			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
			require.NoError(t, err)
			request.Close = test.closesConnection
			response, err := server.Client().Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.ReadFull(response.Body, make([]byte, len(message)))
			require.NoError(t, err)
			counter.writeCount.Store(0)
			close(firstReceived)
			second, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, message, string(second))
			if test.expectedWriteCount > 0 {
				require.Equal(t, test.expectedWriteCount, counter.writeCount.Load())
			}
		})
	}
}
