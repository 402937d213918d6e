package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/internal/testprogram"
	"github.com/proofrelay/proofrelay/protocol"
)

// nginxPaths keeps nginx inside its prefix directory.
const nginxPaths = "client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;"

// startNginx serves the shipped configuration in front of gatewayURL.
func startNginx(t *testing.T, gatewayURL string) *testGateway {
	executable := testprogram.FindExecutable(t, "nginx")
	port, releasePort, err := devnet.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(releasePort)
	shipped, err := os.ReadFile("../../deploy/nginx/nginx.conf")
	require.NoError(t, err)
	certificateFile, keyFile := writeCertificate(t)
	configuration := strings.NewReplacer(
		"user www-data;", "daemon off; master_process off;",
		"worker_processes auto", "worker_processes 1",
		"/run/nginx.pid", "nginx.pid",
		"/var/log/nginx/error.log", "stderr",
		"http {", "http {"+nginxPaths,
		"/etc/proofrelay/certificate.pem", certificateFile,
		"/etc/proofrelay/key.pem", keyFile,
		"127.0.0.1:7300", strings.TrimPrefix(gatewayURL, "http://"),
		"127.0.0.1:7302", strings.TrimPrefix(gatewayURL, "http://"),
		"listen 443 ssl http2", fmt.Sprint("listen 127.0.0.1:", port),
		"listen 8443", fmt.Sprint("listen 127.0.0.1:", port+1),
	).Replace(string(shipped))
	path := filepath.Join(t.TempDir(), "nginx.conf")
	require.NoError(t, os.WriteFile(path, []byte(configuration), 0o600))
	command := exec.CommandContext(t.Context(), executable, "-e", "stderr", "-p", filepath.Dir(path), "-c", path)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return connectGateway(fmt.Sprint("http://127.0.0.1:", port), nil)
}

func TestNginxHoldsManyWalletsAndKeepsAnEventSourceThroughARestart(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{})
	proxied := startNginx(t, g.url)
	proxied.waitForCoverage(newTestContext(t), t, hasAllHistory)
	// A worker with nginx's default limit holds 256.
	for range 450 {
		require.Equal(t, "UNKNOWN", describeResponse(proxied.openSocket(t, "").watchTransfer(99)))
	}
	getContentType := func(path string) string {
		response, err := http.Get(proxied.url + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Header.Get("Content-Type")
	}
	getContentType("/readyz")
	g.stop()
	require.Equal(t, "text/event-stream", getContentType("/v1/transactions/"+deriveTransferID(99).String()+"/events"))
}

func TestNginxDoesNotTakeAResponseFasterThanItsClient(t *testing.T) {
	t.Parallel()
	const responseBytes = 64 << 20
	writtenCounts := make(chan int, 1)
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(time.Second))
		writtenCount, _ := writer.Write(make([]byte, responseBytes))
		writtenCounts <- writtenCount
	}))
	defer upstream.Close()
	proxied := startNginx(t, upstream.URL)
	var response *http.Response
	require.NoError(t, poll.WaitUntil(newTestContext(t), 20*time.Millisecond, func() bool {
		var err error
		response, err = http.Get(proxied.url) //nolint:bodyclose // It is closed below.
		return err == nil
	}))
	defer response.Body.Close()
	require.Less(t, <-writtenCounts, responseBytes/2)
}

// testNginx reads each stream's first state before the transfer is submitted, which buffering would prevent.
func (d *gatewayDevnet) testNginx(t *testing.T) {
	ctx := newTestContext(t)
	proxied := startNginx(t, d.gateway.url)
	proxied.waitForCoverage(ctx, t, hasAllHistory)
	signed, _ := d.signTransfer(t, client.TransferRequest{})
	stream := proxied.openStream(ctx, t, &proofrelayv1.WatchTransactionRequest{Id: signed.ID().String()})
	requireNextState(t, stream, "UNKNOWN")
	rest := newRESTClient(t, proxied.url)
	readState := rest.openEvents(ctx, signed.ID())
	require.Equal(t, "unknown", readState()["state"])

	rest.submitTransaction(http.StatusAccepted, signed)
	require.Equal(t, "acknowledged", readFinalState(readState)["state"])
	var proof []byte
	for stream.Receive() {
		proof = stream.Msg().GetProof()
	}
	require.NoError(t, stream.Err())
	require.Equal(t, protocol.NewAmount(1000), verifyTransferProof(t, d.file, proof).Packet.Amount)

	d.completeSocketTransfer(t, proxied)

	// This proxy has no HTTP/2, which a relayer uses at once and the SDK after its first 16 requests.
	wallet := d.openWallet(t, proxied.url)
	_, err := wallet.Endpoints()[0].Service.GetStatus(ctx, connect.NewRequest(new(proofrelayv1.GetStatusRequest)))
	require.NoError(t, err)
	wallet = d.openWallet(t, proxied.url)
	for range 20 {
		_, err := wallet.GetBalances(ctx, d.alice.Address())
		require.NoError(t, err)
	}
	d.completeTransfer(ctx, t, wallet)
}

func TestPreflightAllowsTheConfiguredOrigins(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, smallBlocks, 1)
	getAllowedOrigin := func(g *testGateway, origin string) string {
		request, err := http.NewRequestWithContext(
			t.Context(),
			http.MethodOptions,
			g.url+proofrelayv1connect.GatewayServiceGetTipsProcedure,
			nil,
		)
		require.NoError(t, err)
		request.Header.Set("Origin", origin)
		request.Header.Set("Access-Control-Request-Method", http.MethodPost)
		request.Header.Set("Access-Control-Request-Headers", "connect-protocol-version,content-type")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Header.Get("Access-Control-Allow-Origin")
	}
	const origin = "https://wallet.example"
	require.Equal(t, "*", getAllowedOrigin(startGateway(t, Options{Network: network.file}), origin))
	restricted := startGateway(t, Options{Network: network.file, CORSOrigins: []string{origin}})
	require.Equal(t, origin, getAllowedOrigin(restricted, origin))
	require.Empty(t, getAllowedOrigin(restricted, "https://other.example"))

	request := connect.NewRequest(new(proofrelayv1.GetCoverageRequest))
	request.Header().Set("Origin", origin)
	response, err := restricted.GetCoverage(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, response.Header().Get("Access-Control-Expose-Headers"), "Retry-After")
}
