package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/protocol"
)

// newHTTP2Client returns a client with a connection of its own.
func newHTTP2Client(t *testing.T) *http.Client {
	httpTransport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	httpTransport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(httpTransport.CloseIdleConnections)
	return &http.Client{Transport: httpTransport}
}

func TestFloodOfOneAddressRefusesNoWebSocketOfAnother(t *testing.T) {
	t.Setenv("GOMAXPROCS", "1") // It applies to the devnet's processes.
	d := startGatewayDevnet(t, protocol.LatestVersion)
	d.gateway.openSocket(t, "")
	ctx, cancel := context.WithCancel(newTestContext(t))
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	for range 100 {
		httpClient := newHTTP2Client(t)
		httpClient.Transport.(*http.Transport).DialContext = dialer.DialContext
		service := proofrelayv1connect.NewGatewayServiceClient(httpClient, d.gateway.url)
		for range 200 {
			flood.Go(func() {
				for ctx.Err() == nil {
					_, _ = service.GetTips(ctx, connect.NewRequest(new(proofrelayv1.GetTipsRequest)))
				}
			})
		}
	}
	// The 12 s of probes outlast the 7 s of backlog after which a gateway may refuse every address.
	for range 60 {
		time.Sleep(200 * time.Millisecond)
		_, err := d.gateway.dialSocket(t, "", nil)
		require.NoError(t, err, "a WebSocket was refused for a flood from another address")
	}
}
