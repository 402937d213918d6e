package gateway

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const upgradeRequest = "GET /v1/wallet HTTP/1.1\r\nHost: gateway\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

func startTLSGateway(t *testing.T) *testGateway {
	var options Options
	options.TLSCertificateFile, options.TLSKeyFile = writeCertificate(t)
	g, _ := startCurrentGateway(t, options)
	return g
}

func newTipsRequest(requestID uint32) *proofrelayv1.WalletRequest {
	query := &proofrelayv1.GetTipsRequest{OmitProofs: true}
	return &proofrelayv1.WalletRequest{RequestId: requestID, Request: &proofrelayv1.WalletRequest_GetTips{GetTips: query}}
}

// The test is not parallel, because it inspects all goroutines.
func TestIdleSocketsHaveNoGoroutine(t *testing.T) {
	g := startTLSGateway(t)
	for range 10 {
		socket := g.openSocket(t, "")
		socket.sendRequest(newTipsRequest(1))
		require.NotNil(t, socket.readResponse().GetTips())
	}
	var stacks bytes.Buffer
	require.NoError(t, poll.WaitUntil(newTestContext(t), 10*time.Millisecond, func() bool {
		stacks.Reset()
		require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		return !strings.Contains(stacks.String(), "walletsocket.(*connection)") && !strings.Contains(stacks.String(), "serveConnection")
	}), stacks.String())
}

func TestUpgradeThatTheEventLoopLeavesToNetHTTPStillOpensASocket(t *testing.T) {
	t.Parallel()
	g := startTLSGateway(t)
	for name, writes := range map[string][]string{
		"in two records":        {upgradeRequest[:20], upgradeRequest[20:]},
		"after another request": {"GET /readyz HTTP/1.1\r\nHost: gateway\r\n\r\n", upgradeRequest},
		"with a long header":    {strings.Replace(upgradeRequest, "Host:", "Cookie: "+strings.Repeat("a", 5000)+"\r\nHost:", 1)},
	} {
		connection, err := (&tls.Dialer{Config: g.tlsConfig}).DialContext(t.Context(), "tcp", strings.TrimPrefix(g.url, "https://"))
		require.NoError(t, err, name)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		reader := bufio.NewReader(connection)
		statusCode := 0
		for _, text := range writes {
			_, err = io.WriteString(connection, text)
			require.NoError(t, err, name)
			if strings.HasSuffix(text, "\r\n\r\n") {
				response, err := http.ReadResponse(reader, nil)
				require.NoError(t, err, name)
				require.NoError(t, response.Body.Close())
				statusCode = response.StatusCode
			}
		}
		require.Equal(t, http.StatusSwitchingProtocols, statusCode, name)
		socket := &testSocket{Conn: connection, t: t, reader: reader}
		socket.sendRequest(newTipsRequest(1))
		require.NotNil(t, socket.readResponse().GetTips(), name)
	}
}

func TestPlainRequestToTheTLSPortGetsAnExplanation(t *testing.T) {
	t.Parallel()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(startTLSGateway(t).url, "https://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, upgradeRequest)
	require.NoError(t, err)
	response, _ := io.ReadAll(connection)
	require.Contains(t, string(response), "HTTP request to an HTTPS server")
}

// slowConnection writes one byte at a time once isSlow is set, so the gateway parks it within each TLS record.
type slowConnection struct {
	net.Conn
	isSlow bool
}

func (c *slowConnection) Write(data []byte) (int, error) {
	if !c.isSlow {
		return c.Conn.Write(data)
	}
	for index := range data {
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
		time.Sleep(time.Millisecond)
	}
	return len(data), nil
}

func TestSocketThatIsParkedWithinATLSRecordLosesNoInput(t *testing.T) {
	t.Parallel()
	g := startTLSGateway(t)
	var slow *slowConnection
	dialer := ws.Dialer{TLSConfig: g.tlsConfig, NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		slow = &slowConnection{Conn: connection}
		return slow, err
	}}
	connection, _, _, err := dialer.Dial(newTestContext(t), "ws"+strings.TrimPrefix(g.url, "http")+"/v1/wallet")
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	slow.isSlow = true
	socket := &testSocket{Conn: connection, t: t, reader: connection}
	for requestID := range uint32(3) {
		socket.sendRequest(newTipsRequest(requestID))
		require.Equal(t, requestID, socket.readResponse().GetRequestId())
	}
}
