package peer_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/internal/validator/peer/peertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// dialWithProtocols opens the control connection with protocolNames and a zero process ID.
func dialWithProtocols(t *testing.T, dialer peer.Config, protocolNames ...string) (*tls.Conn, error) {
	template := new(x509.Certificate)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, dialer.PrivateKey.Public(),
		dialer.PrivateKey)
	require.NoError(t, err)
	conn, err := tls.Dial("tcp", dialer.Peers[0].Address, &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: dialer.PrivateKey}},
		NextProtos:         protocolNames,
		InsecureSkipVerify: true,
	})
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = conn.Close() })
	const handshakeSize = 1 + 16 + 1 // traffic class, process ID and refusal flag
	if _, err = conn.Write(make([]byte, handshakeSize)); err == nil {
		_, err = io.ReadFull(conn, make([]byte, handshakeSize))
	}
	return conn, err
}

func formatProtocolName(version protocol.Version, networkID protocol.Hash) string {
	return fmt.Sprintf("proofrelay-peer/%d/kestrel/%s", version, networkID)
}

func TestHandshakeSelectsTheHighestCommonVersionOfTheSameNetwork(t *testing.T) {
	dialer, listener := newConfigPair(t)
	defer dialer.Listener.Close()
	dialerID := peertest.GetEndpoint(dialer).ID
	mesh, _ := startMesh(t, listener, dialerID)

	_, err := dialWithProtocols(t, dialer, formatProtocolName(protocol.Version3, protocol.Hash{0xff}), formatProtocolName(protocol.Version2, dialer.NetworkID))
	require.ErrorContains(t, err, "no application protocol")

	var names []string
	for _, version := range []protocol.Version{protocol.Version3, protocol.Version4} {
		names = append(names, formatProtocolName(version, dialer.NetworkID))
		_, err = dialWithProtocols(t, dialer, names...)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return mesh.GetPeerVersion(dialerID) == version }, time.Minute, time.Millisecond)
	}
}

func TestRequestOnTheConnectionOfAnotherTrafficClassIsRefused(t *testing.T) {
	const kindKeepalive, kindRequest, kindError = 0, 2, 4
	dialer, listener := newConfigPair(t)
	defer dialer.Listener.Close()
	mesh, _ := startMesh(t, listener, peertest.GetEndpoint(dialer).ID)
	mesh.HandleRequest(peer.TypeSnapshotChunk, echoRequest)
	control, err := dialWithProtocols(t, dialer, formatProtocolName(protocol.Version3, dialer.NetworkID))
	require.NoError(t, err)
	header := [14]byte{kindRequest, byte(peer.TypeSnapshotChunk)}
	_, err = control.Write(header[:])
	require.NoError(t, err)
	for header[0] = kindKeepalive; header[0] == kindKeepalive; {
		_, err = io.ReadFull(control, header[:])
		require.NoError(t, err)
	}
	require.EqualValues(t, kindError, header[0])
}

func TestSecondProcessIsRefusedWhileTheFirstAnswers(t *testing.T) {
	firstConfig, listener := newConfigPair(t)
	observer, _ := startMesh(t, listener, peertest.GetEndpoint(firstConfig).ID)
	first, stopFirst := startMesh(t, firstConfig)
	peertest.WaitForPeerCount(t, observer, 1)

	secondConfig := firstConfig
	secondConfig.Listener = peertest.NewConfig(t).Listener
	second, _ := startMesh(t, secondConfig)
	require.Eventually(t, func() bool {
		return len(second.ListDuplicateReporters()) == 1
	}, time.Minute, time.Millisecond)
	require.Empty(t, second.ConnectedPeers())
	requireEcho(t, first, observer)

	stopFirst()
	peertest.WaitForPeerCount(t, second, 1)
	require.Empty(t, second.ListDuplicateReporters())
}

func TestFlushReturnsAfterPeersHaveHandledEveryMessage(t *testing.T) {
	const messageCount = 200
	meshes := peertest.StartMeshes(t, 2)
	var handledCount atomic.Int64
	meshes[1].HandleMessage(peer.TypeBundle, func(peer.ID, []byte) { handledCount.Add(1) })
	payload := make([]byte, 100_000)
	for range messageCount {
		meshes[0].Broadcast(peer.TypeBundle, payload)
	}
	meshes[0].Flush(t.Context(), peer.TypeBundle)
	require.EqualValues(t, messageCount, handledCount.Load())
}

// delayedConnection adds roundTripTime to the delivery of each write, without limiting the bandwidth.
type delayedConnection struct {
	net.Conn
	roundTripTime time.Duration
	// previousWrite is closed once that write is delivered.
	previousWrite chan struct{}
}

func (c *delayedConnection) Write(buffer []byte) (int, error) {
	contents, previous, delivered := bytes.Clone(buffer), c.previousWrite, make(chan struct{})
	c.previousWrite = delivered
	time.AfterFunc(c.roundTripTime, func() {
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(contents)
		close(delivered)
	})
	return len(buffer), nil
}

func TestHandshakeCompletesWithARoundTripOfOneSecond(t *testing.T) {
	t.Parallel()
	dialer, listener := newConfigPair(t)
	dialer.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return &delayedConnection{Conn: connection, roundTripTime: time.Second}, err
	}
	accepting, _ := startMesh(t, listener, peertest.GetEndpoint(dialer).ID)
	startMesh(t, dialer)
	peertest.WaitForPeerCount(t, accepting, 1)
}
