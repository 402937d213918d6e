package peer

import (
	"errors"
	"slices"

	"github.com/proofrelay/proofrelay/protocol"
)

var (
	errUnauthorized = errors.New("key is neither a configured peer nor a validator")
	errReplaced     = errors.New("connection was replaced by a newer one")
)

// link holds the connections to one peer, oldest first within each traffic class. A traffic class has at most one
// inbound and one outbound connection. When both ends dial at once, both connections stay open,
// which needs no agreement between the ends. The newest one is used for sending, because an older
// one may lead to a process that has lost power.
type link [classCount][]*connection

func (l *link) isComplete() bool {
	return !slices.ContainsFunc(l[:], func(connections []*connection) bool { return len(connections) == 0 })
}

// SetValidators replaces the keys that are accepted in addition to the configured peers, and closes
// the connections of keys that are no longer accepted.
func (m *Mesh) SetValidators(validators []ID) {
	authorized := make(map[ID]bool)
	for _, endpoint := range m.config.Peers {
		authorized[endpoint.ID] = true
	}
	for _, id := range validators {
		authorized[id] = true
	}
	delete(authorized, m.localID)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.authorized = authorized
	for id, peerLink := range m.links {
		if authorized[id] {
			continue
		}
		for _, revoked := range slices.Concat(peerLink[:]...) {
			revoked.cancel(errUnauthorized)
		}
		delete(m.links, id)
	}
}

// GetPeerVersion returns the version of the handshake with a peer, or 0 if it is not connected.
func (m *Mesh) GetPeerVersion(id ID) protocol.Version {
	if control := m.findConnection(id, classControl); control != nil {
		return control.version
	}
	return 0
}

// ConnectedPeers returns the peers that have a connection on every traffic class, in no particular order.
func (m *Mesh) ConnectedPeers() []ID {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	ids := make([]ID, 0, len(m.links))
	for id, peerLink := range m.links {
		if peerLink.isComplete() {
			ids = append(ids, id)
		}
	}
	return ids
}

func (m *Mesh) isAuthorized(id ID) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.authorized[id]
}

// findConnection returns the newest connection to id on the traffic class, or nil.
func (m *Mesh) findConnection(id ID, selected trafficClass) *connection {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	peerLink := m.links[id]
	if peerLink == nil || len(peerLink[selected]) == 0 {
		return nil
	}
	return peerLink[selected][len(peerLink[selected])-1]
}

// addConnection registers added and returns the OnConnect handlers that are due.
func (m *Mesh) addConnection(added *connection) []func(ID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.authorized[added.remoteID] {
		added.cancel(errUnauthorized)
		return nil
	}
	peerLink := m.links[added.remoteID]
	if peerLink == nil {
		peerLink = new(link)
		m.links[added.remoteID] = peerLink
	}
	for _, existing := range slices.Concat(peerLink[:]...) {
		hasSameRole := existing.class == added.class && existing.isOutbound == added.isOutbound
		if hasSameRole || existing.remoteProcess != added.remoteProcess {
			existing.cancel(errReplaced)
		}
	}
	peerLink[added.class] = append(peerLink[added.class], added)
	if !peerLink.isComplete() {
		return nil
	}
	return m.connectHandlers
}

func (m *Mesh) removeConnection(removed *connection) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peerLink := m.links[removed.remoteID]; peerLink != nil {
		peerLink[removed.class] = slices.DeleteFunc(peerLink[removed.class],
			func(existing *connection) bool { return existing == removed })
	}
}
