package gateway

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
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

// startNginx serves the shipped configuration in front of gatewayURL. edits are pairs of a text and its replacement.
func startNginx(t *testing.T, gatewayURL string, edits ...string) *testGateway {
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
	).Replace(strings.NewReplacer(edits...).Replace(string(shipped)))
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

// The gateway cannot tell whose request a connection carries before it accepts that, so it would shed all clients alike.
func TestNginxLimitsTheRequestsThatOneClientAbandons(t *testing.T) {
	t.Parallel()
	const requestCount, burst, rate = 150, 40, 20
	var forwardedCount atomic.Int64
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { forwardedCount.Add(1) }))
	defer upstream.Close()
	// The shipped limits are divided by 100, so that a slow machine exceeds them too.
	proxied := startNginx(t, upstream.URL, "rate=2000r/s", fmt.Sprintf("rate=%dr/s", rate), "burst=4000 delay=500", fmt.Sprintf("burst=%d delay=5", burst))
	sendRequest := func(source net.IP, timeout time.Duration) (statusCode int, header http.Header) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
		sender := http.Client{Timeout: timeout, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
		response, err := sender.Get(proxied.url)
		if err != nil {
			return 0, nil
		}
		_ = response.Body.Close()
		return response.StatusCode, response.Header
	}
	flooder, wallet := net.IPv4(127, 66, 0, 1), net.IPv4(127, 66, 0, 2)
	isWalletServed := func() bool {
		statusCode, _ := sendRequest(wallet, time.Minute)
		return statusCode == http.StatusOK
	}
	require.NoError(t, poll.WaitUntil(newTestContext(t), 20*time.Millisecond, isWalletServed))

	startTime := time.Now()
	var refusal atomic.Pointer[http.Header]
	for refusal.Load() == nil {
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if statusCode, header := sendRequest(flooder, time.Second); statusCode == http.StatusTooManyRequests {
					refusal.Store(&header)
				}
			})
		}
		requests.Wait()
		require.LessOrEqual(t, float64(forwardedCount.Load()), burst+rate*time.Since(startTime).Seconds())
	}
	require.Equal(t, "1", refusal.Load().Get("Retry-After"))
	require.Equal(t, "*", refusal.Load().Get("Access-Control-Allow-Origin"))
	require.True(t, isWalletServed())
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
