package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// This file detects two processes with one key. Each process has a random ID. A peer that is connected
// to one process of a key refuses another for as long as the first one answers. The second process
// thus never meets a quorum, and never signs.

const (
	// incumbentPingTimeout is how long a restarted process waits if its predecessor's host vanished
	// without closing its connections.
	incumbentPingTimeout = time.Second
	// refusalLifetime exceeds the time between two attempts to connect.
	refusalLifetime = 3 * time.Second
)

var (
	errRemoteKeyInUse = errors.New("another process with the peer's key is connected")
	errLocalKeyInUse  = errors.New("the peer is connected to another process with the local key")
)

// processID tells a restarted or second process from the one that a key had before.
type processID [16]byte

// exchangeProcessIDs is the last step of the handshake, and the same at both ends.
func (m *Mesh) exchangeProcessIDs(ctx context.Context, pending *session) error {
	if err := pending.exchangeBytes(m.process[:], pending.remoteProcess[:]); err != nil {
		return err
	}
	isDuplicate := m.hasActiveConnection(ctx, pending)
	isRefused := make([]byte, 1)
	err := pending.exchangeBytes(protocol.AppendBool(nil, isDuplicate), isRefused)
	switch {
	case isDuplicate:
		m.duplicateLogLimiter.Do(func() {
			m.config.Logger.Warn("refused a second process with a peer's key",
				"peer", pending.remoteID.String(), "address", pending.conn.RemoteAddr().String())
		})
		return errRemoteKeyInUse
	case err == nil && isRefused[0] != 0:
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.refusalTimes[pending.remoteID] = time.Now()
		return errLocalKeyInUse
	}
	return err
}

// hasActiveConnection reports whether another process with the key of pending answers a ping.
func (m *Mesh) hasActiveConnection(ctx context.Context, pending *session) bool {
	incumbent := m.findConnection(pending.remoteID, classControl)
	if incumbent == nil || incumbent.remoteProcess == pending.remoteProcess {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, incumbentPingTimeout)
	defer cancel()
	return incumbent.ping(ctx) == nil
}

// ListDuplicateReporters returns the peers that currently refuse this process, because they are
// connected to another one with the local key. Each of them may be lying.
func (m *Mesh) ListDuplicateReporters() []ID {
	connected := m.ConnectedPeers()
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	var reporters []ID
	for id, refusedAt := range m.refusalTimes {
		if time.Since(refusedAt) < refusalLifetime && !slices.Contains(connected, id) {
			reporters = append(reporters, id)
		}
	}
	return reporters
}
