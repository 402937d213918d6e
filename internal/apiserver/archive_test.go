package apiserver

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/archive"
)

type pipeListener struct {
	net.Listener
	sockets chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) {
	if socket, isOpen := <-l.sockets; isOpen {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.sockets)
	return nil
}

// downloadConcurrently requires that downloadCount HTTP/2 downloads of a file of fileBytes all complete.
func downloadConcurrently(t *testing.T, limits admission.Limits, class admission.Class, downloadCount, fileBytes int) {
	content := make([]byte, fileBytes)
	controller := admission.NewController(limits, nil)
	server := controller.NewServer(controller.WrapHandler(class, limitArchiveReads(http.HandlerFunc(
		func(writer http.ResponseWriter, request *http.Request) {
			http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
		}))))
	listener := pipeListener{sockets: make(chan net.Conn)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) {
		clientSide, serverSide := net.Pipe()
		listener.sockets <- serverSide
		return clientSide, nil
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connection, err := transport.NewClientConn(t.Context(), "http", "node:80")
	require.NoError(t, err)
	defer connection.Close()
	var downloads sync.WaitGroup
	for range downloadCount {
		downloads.Go(func() {
			response, err := (&http.Client{Transport: connection}).Get("http://node" + archive.EndpointPath + "/file")
			if assert.NoError(t, err) {
				defer response.Body.Close()
				byteCount, err := io.Copy(io.Discard, response.Body)
				assert.NoError(t, err)
				assert.EqualValues(t, fileBytes, byteCount)
			}
		})
	}
	downloads.Wait()
}

func TestDownloadsThatTogetherExceedTheMemoryBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downloadConcurrently(t, admission.DefaultLimits, admission.Class{MemoryBytes: 2 << 20}, 8, 2<<20)
	})
}

func TestDownloadThatWaitsForItsByteRateIsNotTakenForASlowClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := admission.DefaultLimits
		limits.AddressReadBytesPerSecond = 16 << 10
		downloadConcurrently(t, limits, DefaultClasses.History, 8, 128<<10)
	})
}
