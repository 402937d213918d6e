package walletsocket

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThisGoVersionHasTheExpectedTLSInputFields(t *testing.T) {
	require.NotNil(t, tlsInput)
}

func TestFieldOfAnotherTypeOrBehindAPointerHasNoOffset(t *testing.T) {
	type inner struct{ Buffer bytes.Buffer }
	type outer struct {
		Pointer *bytes.Buffer
		Nested  inner
		*inner
	}
	for _, fieldNames := range [][]string{{"Missing"}, {"Pointer"}, {"Buffer"}, {"inner", "Buffer"}} {
		_, isFound := findFieldOffset[bytes.Buffer](reflect.TypeFor[outer](), fieldNames...)
		require.False(t, isFound, "%v", fieldNames)
	}
	offset, isFound := findFieldOffset[bytes.Buffer](reflect.TypeFor[outer](), "Nested", "Buffer")
	require.True(t, isFound)
	require.Equal(t, reflect.TypeFor[*bytes.Buffer]().Size(), offset)
	require.Nil(t, findInputLayout(reflect.TypeFor[outer]()))
}

func TestReleaseDuringReadsLosesNoInputAndFreesTheRecordBuffer(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	clientConfig := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"
	clientSide, serverSide := net.Pipe()
	var background sync.WaitGroup
	defer background.Wait()
	defer serverSide.Close()
	reader := tls.Server(serverSide, &tls.Config{Certificates: server.TLS.Certificates, SessionTicketsDisabled: true})
	expected := bytes.Repeat([]byte("0123456789"), 10_000)
	background.Go(func() { _, _ = tls.Client(clientSide, clientConfig).Write(expected) })
	require.NoError(t, reader.HandshakeContext(t.Context()))

	var releases sync.WaitGroup
	received := make([]byte, len(expected))
	const readBytes = 1000
	for start := 0; start < len(received); start += readBytes {
		releases.Go(func() { releaseTLSBuffers(reader) })
		_, err := io.ReadFull(reader, received[start:start+readBytes])
		require.NoError(t, err)
	}
	releases.Wait()
	releaseTLSBuffers(reader)
	require.Equal(t, expected, received)
	require.Zero(t, reflect.ValueOf(reader).Elem().FieldByName("rawInput").FieldByName("buf").Cap())
}
