// Package peertest starts fully connected meshes on loopback for tests.
package peertest

import (
	"crypto/ed25519"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// StartMeshes returns count running meshes, once each is connected to all others. They stop when
// the test ends. The first ones use keys, and the others new keys.
func StartMeshes(t testing.TB, count int, keys ...ed25519.PrivateKey) []*peer.Mesh {
	t.Helper()
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	meshes := make([]*peer.Mesh, count)
	var endpoints []peer.Endpoint
	var ids []peer.ID
	for index := range meshes {
		config := NewConfig(t)
		if index < len(keys) {
			config.PrivateKey = keys[index]
		}
		config.Peers = endpoints
		mesh, err := peer.New(config)
		require.NoError(t, err)
		meshes[index] = mesh
		endpoints = append(endpoints, GetEndpoint(config))
		ids = append(ids, mesh.LocalID())
	}
	for _, mesh := range meshes {
		mesh.SetValidators(ids)
		group.Go(func() { assert.NoError(t, mesh.Run(t.Context())) })
	}
	for _, mesh := range meshes {
		WaitForPeerCount(t, mesh, count-1)
	}
	return meshes
}

// NewConfig returns a configuration with a new key, a listener on a free loopback port and no peers.
func NewConfig(t testing.TB) peer.Config {
	t.Helper()
	_, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return peer.Config{LedgerID: "kestrel", PrivateKey: privateKey, Listener: listener}
}

// GetEndpoint returns the endpoint at which a mesh with config is reachable.
func GetEndpoint(config peer.Config) peer.Endpoint {
	return peer.Endpoint{ID: peer.ID(config.PrivateKey[ed25519.SeedSize:]), Address: config.Listener.Addr().String()}
}

// WaitForPeerCount waits until exactly expected peers are connected to mesh.
func WaitForPeerCount(t testing.TB, mesh *peer.Mesh, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return len(mesh.ConnectedPeers()) == expected },
		30*time.Second, 2*time.Millisecond, "connected peer count did not reach %d", expected)
}
