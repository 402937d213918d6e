package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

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
