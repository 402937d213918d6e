package gateway

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/protocol"
)

const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
    access_log off;
    client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    server {
        listen 127.0.0.1:%d;
        %s
    }
}`

// startNginx serves the shipped configuration in front of gatewayURL.
func startNginx(t *testing.T, gatewayURL string) *testGateway {
	executable, err := exec.LookPath("nginx")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("nginx is not installed")
	}
	require.NoError(t, err)
	port, releasePort, err := devnet.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(releasePort)
	shipped, err := os.ReadFile("../../deploy/nginx/proofrelay-gateway.conf")
	require.NoError(t, err)
	location := strings.Replace(string(shipped), "http://127.0.0.1:7300", gatewayURL, 1)
	require.Contains(t, location, gatewayURL)
	path := filepath.Join(t.TempDir(), "nginx.conf")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, nginxConfiguration, port, location), 0o600))
	command := exec.CommandContext(t.Context(), executable, "-e", "stderr", "-p", filepath.Dir(path), "-c", path)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	url := fmt.Sprintf("http://127.0.0.1:%d", port)
	return &testGateway{url: url, GatewayServiceClient: proofrelayv1connect.NewGatewayServiceClient(http.DefaultClient, url)}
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
}
