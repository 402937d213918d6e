package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
)

// startGateway serves handler with TLS and HTTP/2, and returns a socket that trusts it.
func startGateway(t *testing.T, handler http.HandlerFunc) *transport.Socket {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return newSocket(t, server.URL, server.Client().Transport.(*http.Transport).TLSClientConfig)
}

func newSocket(t *testing.T, gatewayURL string, tlsConfig *tls.Config) *transport.Socket {
	base := transport.NewHTTP(nil, tlsConfig, true)
	t.Cleanup(base.Close)
	return &transport.Socket{GatewayURL: gatewayURL, HTTPClient: &http.Client{Transport: base}}
}

// upgradeWith returns a handler that passes the socket to serve, and then waits until the client closes it.
func upgradeWith(serve func(connection net.Conn)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if connection, _, _, err := ws.UpgradeHTTP(request, writer); err == nil {
			defer connection.Close()
			serve(connection)
			_, _ = io.Copy(io.Discard, connection)
		}
	}
}

func newTipsRequest() *proofrelayv1.WalletRequest {
	return &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: new(proofrelayv1.GetTipsRequest)}}
}

func requestTips(ctx context.Context, socket *transport.Socket) error {
	return socket.Stream(ctx, newTipsRequest(), func(*proofrelayv1.WalletResponse) error { return nil })
}

func TestStatusOfTheUpgradeTellsAnOverloadFromAMissingSocket(t *testing.T) {
	for statusCode, expected := range map[int]error{
		http.StatusTooManyRequests: transport.ErrRefused,
		http.StatusOK:              transport.ErrNoSocket,
		http.StatusBadRequest:      transport.ErrNoSocket,
		http.StatusNotFound:        transport.ErrNoSocket,
	} {
		socket := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) })
		require.ErrorIs(t, requestTips(t.Context(), socket), expected, statusCode)
		require.Equal(t, errors.Is(expected, transport.ErrNoSocket), socket.IsUnsupported(), statusCode)
	}
}

func TestProxyOfAStoppedGatewayReportsNoOverload(t *testing.T) {
	for _, statusCode := range []int{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout} {
		for _, retryAfter := range []string{"", "1"} {
			socket := startGateway(t, func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Retry-After", retryAfter)
				writer.WriteHeader(statusCode)
			})
			err := requestTips(t.Context(), socket)
			require.ErrorContains(t, err, "HTTP status")
			require.Equal(t, retryAfter != "", errors.Is(err, transport.ErrRefused), statusCode)
			require.False(t, socket.IsUnsupported(), statusCode)
		}
	}
}

func TestOnlyAConnectionThatTheServerClosesIsAnOverload(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	for _, scheme := range []string{"http://", "https://"} {
		require.ErrorIs(t, requestTips(t.Context(), newSocket(t, scheme+listener.Addr().String(), nil)), transport.ErrRefused)
	}
	err = requestTips(t.Context(), newSocket(t, startGateway(t, http.NotFound).GatewayURL, nil))
	require.ErrorContains(t, err, "certificate")
	require.NotErrorIs(t, err, transport.ErrRefused)
}

func TestFragmentsAreJoinedAndPingsAnswered(t *testing.T) {
	failure := &proofrelayv1.WalletError{Code: "resource_exhausted", RetryDelayMs: 7}
	encoded, err := proto.Marshal(&proofrelayv1.WalletResponse{Response: &proofrelayv1.WalletResponse_Error{Error: failure}})
	require.NoError(t, err)
	socket := startGateway(t, upgradeWith(func(connection net.Conn) {
		_ = ws.WriteFrame(connection, ws.NewFrame(ws.OpBinary, false, encoded[:5]))
		_ = ws.WriteFrame(connection, ws.NewPingFrame([]byte("payload")))
		pong, err := wsutil.ReadClientMessage(connection, nil)
		assert.NoError(t, err)
		assert.Equal(t, []wsutil.Message{{OpCode: ws.OpPong, Payload: []byte("payload")}}, pong)
		_ = ws.WriteFrame(connection, ws.NewFrame(ws.OpContinuation, true, encoded[5:]))
	}))
	var connectErr *connect.Error
	require.ErrorAs(t, requestTips(t.Context(), socket), &connectErr)
	require.Equal(t, connect.CodeResourceExhausted, connectErr.Code())
	require.Len(t, connectErr.Details(), 1)
}

func TestOversizedMessageIsRefusedByItsHeader(t *testing.T) {
	socket := startGateway(t, upgradeWith(func(connection net.Conn) {
		_ = ws.WriteFrame(connection, ws.NewFrame(ws.OpBinary, false, []byte{0}))
		_ = ws.WriteHeader(connection, ws.Header{Fin: true, OpCode: ws.OpContinuation, Length: transport.MaxProofResponseSize})
	}))
	require.ErrorContains(t, requestTips(t.Context(), socket), "exceeds")
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	encoded, err := proto.Marshal(&proofrelayv1.WalletResponse{HasMore: true})
	require.NoError(t, err)
	closed := make(chan struct{})
	socket := startGateway(t, upgradeWith(func(connection net.Conn) {
		for err := error(nil); err == nil; {
			err = ws.WriteFrame(connection, ws.NewBinaryFrame(encoded))
		}
		close(closed)
	}))
	require.ErrorContains(t, socket.Stream(t.Context(), newTipsRequest(), func(*proofrelayv1.WalletResponse) error {
		<-closed
		return nil
	}), "unread responses")
}

func TestUnreadEvidenceDoesNotEndTheConnection(t *testing.T) {
	evidence := &proofrelayv1.WatchTransactionResponse{Evidence: new(proofrelayv1.WaitEvidence)}
	socket := startGateway(t, upgradeWith(func(connection net.Conn) {
		sendResponse := func(response *proofrelayv1.WalletResponse) {
			encoded, _ := proto.Marshal(response)
			_ = ws.WriteFrame(connection, ws.NewBinaryFrame(encoded))
		}
		for range 100 {
			sendResponse(&proofrelayv1.WalletResponse{HasMore: true, Response: &proofrelayv1.WalletResponse_Update{Update: evidence}})
		}
		sendResponse(new(proofrelayv1.WalletResponse))
		_, _ = wsutil.ReadClientMessage(connection, nil)
		sendResponse(&proofrelayv1.WalletResponse{RequestId: 1})
	}))
	// The first request reads nothing further until a second one, whose response follows all of its own, has finished.
	waitForSecondRequest := sync.OnceValue(func() error { return requestTips(t.Context(), socket) })
	require.NoError(t, socket.Stream(t.Context(), newTipsRequest(), func(*proofrelayv1.WalletResponse) error { return waitForSecondRequest() }))
}
