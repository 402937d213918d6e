package peersync

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

func TestPaymentDownloadGivesEachFaultyPeerOneTurn(t *testing.T) {
	t.Parallel()
	meshes := peertest.StartMeshes(t, 4)
	var faultyRequestCount atomic.Int64
	meshes[1].HandleRequest(peer.TypePaymentChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
		faultyRequestCount.Add(1)
		return []byte("false"), nil
	})
	meshes[2].HandleRequest(peer.TypePaymentChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
		faultyRequestCount.Add(1)
		return nil, errors.New("not stored")
	})
	meshes[3].HandleRequest(peer.TypePaymentChunk, func(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) { return payload, nil })

	downloader := NewPaymentDownloader(meshes[0], slog.New(slog.DiscardHandler))
	const chunkCount = 10
	for next := uint64(0); next < chunkCount && faultyRequestCount.Load() <= 2; {
		require.NoError(t, downloader.FetchChunks(t.Context(), []paymentlog.Range{{First: next, Count: 7}}, func(chunk paymentlog.Chunk) error {
			if string(chunk) != string(chunkRequest{next, 7}.encode()) {
				return errors.New("false chunk")
			}
			next++
			return nil
		}))
	}
	require.EqualValues(t, 2, faultyRequestCount.Load())
}

// throttledConn delays each read by the time that its bytes take at bytesPerSecond.
type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 4096)])
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(c.bytesPerSecond))
	return byteCount, err
}

// startThrottledMeshes returns two connected meshes, of which client receives at most bytesPerSecond on each connection.
func startThrottledMeshes(t *testing.T, bytesPerSecond int) (client, server *peer.Mesh) {
	clientConfig, serverConfig := peertest.NewConfig(t), peertest.NewConfig(t)
	clientConfig.Peers = []peer.Endpoint{peertest.GetEndpoint(serverConfig)}
	clientConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return throttledConn{conn, bytesPerSecond}, err
	}
	client, err := peer.New(clientConfig)
	require.NoError(t, err)
	server, err = peer.New(serverConfig)
	require.NoError(t, err)
	server.SetValidators([]peer.ID{client.LocalID()})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	for _, mesh := range []*peer.Mesh{client, server} {
		group.Go(func() { assert.NoError(t, mesh.Run(t.Context())) })
	}
	peertest.WaitForPeerCount(t, client, 1)
	return client, server
}

func TestPaymentDownloadOnASlowLinkRequestsEachChunkOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a timeout")
	}
	t.Parallel()
	const bytesPerSecond = 100_000
	for name, test := range map[string]struct {
		chunkCount    int
		chunkDuration time.Duration
	}{
		"turn ends during a prefetch": {8, paymentTurn * 2 / 5},
		"chunk outlasts the timeout":  {1, requestTimeout + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, server := startThrottledMeshes(t, bytesPerSecond)
			var requestCount atomic.Int64
			server.HandleRequest(peer.TypePaymentChunk, func(context.Context, peer.ID, []byte) ([]byte, error) {
				requestCount.Add(1)
				return make([]byte, test.chunkDuration*bytesPerSecond/time.Second), nil
			})
			downloader := NewPaymentDownloader(client, slog.New(slog.DiscardHandler))
			for missing := make([]paymentlog.Range, test.chunkCount); len(missing) > 0; {
				require.NoError(t, downloader.FetchChunks(t.Context(), missing, func(paymentlog.Chunk) error {
					missing = missing[1:]
					return nil
				}))
			}
			require.EqualValues(t, test.chunkCount, requestCount.Load())
		})
	}
}
