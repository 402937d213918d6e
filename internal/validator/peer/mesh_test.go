package peer_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startMesh runs a mesh that echoes tip queries, until stop is called or the test ends.
func startMesh(t *testing.T, config peer.Config, validators ...peer.ID) (mesh *peer.Mesh, stop func()) {
	t.Helper()
	mesh, err := peer.New(config)
	require.NoError(t, err)
	mesh.SetValidators(validators)
	mesh.HandleRequest(peer.TypeTipQuery, echoRequest)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { assert.NoError(t, mesh.Run(ctx)) })
	stop = func() { cancel(); group.Wait() }
	t.Cleanup(stop)
	return mesh, stop
}

func echoRequest(_ context.Context, _ peer.ID, payload []byte) ([]byte, error) { return payload, nil }

func requireEcho(t *testing.T, from, to *peer.Mesh) {
	t.Helper()
	response, err := from.Request(t.Context(), to.LocalID(), peer.TypeTipQuery, []byte("query"))
	require.NoError(t, err)
	require.Equal(t, []byte("query"), response)
}

// newConfigPair returns two configurations, of which only dialer lists the other.
func newConfigPair(t *testing.T) (dialer, listener peer.Config) {
	t.Helper()
	dialer, listener = peertest.NewConfig(t), peertest.NewConfig(t)
	dialer.Peers = []peer.Endpoint{peertest.GetEndpoint(listener)}
	return dialer, listener
}

func TestBroadcastArrivesInOrderAtEveryPeer(t *testing.T) {
	const messageCount = 200
	meshes := peertest.StartMeshes(t, 3)
	var inboxes []chan byte
	for _, mesh := range meshes[1:] {
		inbox := make(chan byte, messageCount)
		inboxes = append(inboxes, inbox)
		mesh.HandleMessage(peer.TypeBundle, func(from peer.ID, payload []byte) {
			assert.Equal(t, meshes[0].LocalID(), from)
			inbox <- payload[0]
		})
	}
	for index := range byte(messageCount) {
		meshes[0].Broadcast(peer.TypeBundle, []byte{index})
	}
	for _, inbox := range inboxes {
		for index := range byte(messageCount) {
			require.Equal(t, index, <-inbox)
		}
	}
}

func TestConcurrentRequestsGetTheirOwnResponses(t *testing.T) {
	meshes := peertest.StartMeshes(t, 2)
	meshes[1].HandleRequest(peer.TypeRelayFetch, echoRequest)
	var group sync.WaitGroup
	for index := range byte(200) {
		group.Go(func() {
			request := bytes.Repeat([]byte{index}, 50_000)
			response, err := meshes[0].Request(t.Context(), meshes[1].LocalID(), peer.TypeRelayFetch, request)
			assert.NoError(t, err)
			assert.Equal(t, request, response)
		})
	}
	group.Wait()
}

func TestRequestErrors(t *testing.T) {
	meshes := peertest.StartMeshes(t, 2)
	client := meshes[0]
	serverID := meshes[1].LocalID()
	meshes[1].HandleRequest(peer.TypeBodyFetch, func(context.Context, peer.ID, []byte) ([]byte, error) {
		return nil, errors.New("first\nsecond")
	})
	meshes[1].HandleRequest(peer.TypeTipQuery, func(context.Context, peer.ID, []byte) ([]byte, error) {
		return make([]byte, 2<<20), nil
	})
	for messageType, expected := range map[peer.MessageType]string{
		peer.TypeBodyFetch:  `"first\nsecond"`,
		peer.TypeTipQuery:   "size limit",
		peer.TypeBlockChunk: "no handler",
	} {
		_, err := client.Request(t.Context(), serverID, messageType, nil)
		require.ErrorAs(t, err, new(*peer.RemoteError))
		require.ErrorContains(t, err, expected)
	}
	_, err := client.Request(t.Context(), serverID, peer.TypeTipQuery, make([]byte, 1<<20))
	require.ErrorIs(t, err, peer.ErrTooLarge)
	_, err = client.Request(t.Context(), peer.ID{1}, peer.TypeTipQuery, nil)
	require.ErrorIs(t, err, peer.ErrNotConnected)
}

func TestPendingRequestEndsWithItsContextOrConnection(t *testing.T) {
	dialerConfig, listenerConfig := newConfigPair(t)
	client, _ := startMesh(t, dialerConfig)
	server, _ := startMesh(t, listenerConfig, client.LocalID())
	server.HandleRequest(peer.TypeBodyFetch, func(ctx context.Context, _ peer.ID, payload []byte) ([]byte, error) {
		if string(payload) == "disconnect" {
			server.SetValidators(nil)
		}
		<-t.Context().Done()
		return nil, ctx.Err()
	})
	peertest.WaitForPeerCount(t, client, 1)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := client.Request(ctx, server.LocalID(), peer.TypeBodyFetch, nil)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = client.Request(t.Context(), server.LocalID(), peer.TypeBodyFetch, []byte("disconnect"))
	require.ErrorIs(t, err, peer.ErrNotConnected)
}

func TestStalledReaderBlocksNeitherOtherPeersNorSmallMessages(t *testing.T) {
	meshes := peertest.StartMeshes(t, 3)
	sender := meshes[0]
	stalled := meshes[1]
	healthy := meshes[2]
	stalled.HandleMessage(peer.TypeBundle, func(peer.ID, []byte) { <-t.Context().Done() })
	stalled.HandleRequest(peer.TypeTipQuery, echoRequest)
	received := make(chan struct{}, 1)
	healthy.HandleMessage(peer.TypeBundle, func(peer.ID, []byte) { received <- struct{}{} })

	payload := make([]byte, 4<<20)
	for range 30 {
		sender.Broadcast(peer.TypeBundle, payload)
		<-received
	}
	require.ErrorIs(t, sender.Send(stalled.LocalID(), peer.TypeBundle, payload), peer.ErrQueueFull)
	requireEcho(t, sender, stalled)
}

func TestValidatorSetControlsUnconfiguredPeers(t *testing.T) {
	dialerConfig, listenerConfig := newConfigPair(t)
	added, _ := startMesh(t, dialerConfig)
	existing, _ := startMesh(t, listenerConfig)

	existing.SetValidators([]peer.ID{added.LocalID()})
	peertest.WaitForPeerCount(t, existing, 1)
	requireEcho(t, existing, added)

	existing.SetValidators(nil)
	require.Empty(t, existing.ConnectedPeers())
	peertest.WaitForPeerCount(t, added, 0)
}

func TestHandshakeIsRefused(t *testing.T) {
	for name, mutate := range map[string]func(dialer *peer.Config, accepted *peer.ID){
		"dialer key is not accepted": func(_ *peer.Config, accepted *peer.ID) { accepted[0]++ },
		"listener has another key":   func(dialer *peer.Config, _ *peer.ID) { dialer.Peers[0].ID[0]++ },
		"ledger IDs differ":          func(dialer *peer.Config, _ *peer.ID) { dialer.LedgerID = "osprey" },
	} {
		t.Run(name, func(t *testing.T) {
			dialerConfig, listenerConfig := newConfigPair(t)
			registry := prometheus.NewRegistry()
			listenerConfig.Registerer = registry
			accepted := peertest.GetEndpoint(dialerConfig).ID
			mutate(&dialerConfig, &accepted)
			listener, _ := startMesh(t, listenerConfig, accepted)
			dialer, _ := startMesh(t, dialerConfig)

			require.Eventually(t, func() bool { return countFailedHandshakes(registry) >= 6 }, 30*time.Second, 5*time.Millisecond)
			require.Empty(t, listener.ConnectedPeers())
			require.Empty(t, dialer.ConnectedPeers())
		})
	}
}

func countFailedHandshakes(registry *prometheus.Registry) float64 {
	families, _ := registry.Gather()
	for _, family := range families {
		if family.GetName() == "proofrelay_peer_failed_handshakes_total" {
			return family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	return 0
}

func TestRestartedPeerIsRedialed(t *testing.T) {
	dialerConfig, listenerConfig := newConfigPair(t)
	dialer, _ := startMesh(t, dialerConfig)
	_, stop := startMesh(t, listenerConfig, dialer.LocalID())
	peertest.WaitForPeerCount(t, dialer, 1)
	stop()
	peertest.WaitForPeerCount(t, dialer, 0)

	connected := make(chan peer.ID, 16)
	dialer.OnConnect(func(id peer.ID) { connected <- id })
	var err error
	listenerConfig.Listener, err = new(net.ListenConfig).Listen(t.Context(), "tcp", dialerConfig.Peers[0].Address)
	require.NoError(t, err)
	restarted, _ := startMesh(t, listenerConfig, dialer.LocalID())
	require.Equal(t, restarted.LocalID(), <-connected)
	requireEcho(t, dialer, restarted)
}

// lossyConn discards what is written once isLossy is closed, like a link that loses every packet.
type lossyConn struct {
	net.Conn
	isLossy <-chan struct{}
}

func (c lossyConn) Write(buffer []byte) (int, error) {
	select {
	case <-c.isLossy:
		return len(buffer), nil
	default:
		return c.Conn.Write(buffer)
	}
}

func TestIdleTimeoutClosesOnlyConnectionsWithoutKeepalives(t *testing.T) {
	healthy := peertest.StartMeshes(t, 2)
	timeoutElapsed := make(chan struct{})
	healthy[1].HandleRequest(peer.TypeTipQuery, func(context.Context, peer.ID, []byte) ([]byte, error) {
		<-timeoutElapsed
		return nil, nil
	})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(timeoutElapsed)
	group.Go(func() {
		_, err := healthy[0].Request(t.Context(), healthy[1].LocalID(), peer.TypeTipQuery, nil)
		assert.NoError(t, err, "a request that spans the idle timeout")
	})

	dialerConfig, listenerConfig := newConfigPair(t)
	isLossy := make(chan struct{})
	dialerConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return lossyConn{conn, isLossy}, err
	}
	dialer, _ := startMesh(t, dialerConfig)
	listener, _ := startMesh(t, listenerConfig, dialer.LocalID())
	peertest.WaitForPeerCount(t, listener, 1)
	close(isLossy)
	peertest.WaitForPeerCount(t, listener, 0)
}
