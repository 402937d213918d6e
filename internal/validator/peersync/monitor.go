package peersync

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// ResponseLifetime is how long after its request an answer counts as fresh. A suspension of the host counts.
const ResponseLifetime = 2500 * time.Millisecond

// StatusResponse is a peer's Status.
type StatusResponse struct {
	Status
	PublicKey protocol.PublicKey
	// ClockOffset is the peer's clock minus the local clock.
	ClockOffset time.Duration

	requestedAt bootclock.Time
}

// StatusResponses holds at most one StatusResponse per peer.
type StatusResponses []StatusResponse

// SumPower returns the voting power in validators of the answers that satisfy isCounted.
func (a StatusResponses) SumPower(validators protocol.ValidatorSet, isCounted func(StatusResponse) bool) (power uint64) {
	for _, response := range a {
		if isCounted(response) {
			power += validators.GetPower(response.PublicKey)
		}
	}
	return power
}

// Monitor keeps the latest StatusResponse of every peer. It is safe for concurrent use.
type Monitor struct {
	mesh  *peer.Mesh
	clock *ledgerclock.Clock

	mutex     sync.Mutex
	responses map[peer.ID]StatusResponse
	// emptyAt has the time of the latest query of each peer that answered it with errNoBlocks.
	emptyAt   map[peer.ID]bootclock.Time
	isQueried map[peer.ID]bool
	stateID   protocol.Hash
}

// NewMonitor returns a monitor without answers.
func NewMonitor(mesh *peer.Mesh, clock *ledgerclock.Clock) *Monitor {
	return &Monitor{
		mesh: mesh, clock: clock,
		responses: make(map[peer.ID]StatusResponse), emptyAt: make(map[peer.ID]bootclock.Time), isQueried: make(map[peer.ID]bool),
	}
}

// AnnounceSigningState makes all later queries carry stateID, which a peer records if it is the
// first that it gets from this key.
func (m *Monitor) AnnounceSigningState(stateID protocol.Hash) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.stateID = stateID
}

// QueryPeers sends a tip query to every connected peer that has none outstanding. It returns when
// they have answered or after maxWait; a later answer is still recorded.
func (m *Monitor) QueryPeers(ctx context.Context, maxWait time.Duration) {
	peers := m.mesh.ConnectedPeers()
	finished := make(chan struct{}, len(peers))
	for _, id := range peers {
		go func() {
			m.queryPeer(ctx, id)
			finished <- struct{}{}
		}()
	}
	deadline := time.After(maxWait)
	for range peers {
		select {
		case <-finished:
		case <-deadline:
			return
		}
	}
}

func (m *Monitor) queryPeer(ctx context.Context, id peer.ID) {
	m.mutex.Lock()
	isQueried := m.isQueried[id]
	stateID := m.stateID
	m.isQueried[id] = true
	m.mutex.Unlock()
	if isQueried {
		return
	}
	response, err := m.requestStatus(ctx, id, stateID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.isQueried, id)
	if err == nil {
		m.responses[id] = response
		delete(m.emptyAt, id)
	} else if remote := (*peer.RemoteError)(nil); errors.As(err, &remote) && remote.Message == errNoBlocks.Error() {
		m.emptyAt[id] = response.requestedAt
	}
}

func (m *Monitor) requestStatus(ctx context.Context, id peer.ID, stateID protocol.Hash) (StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, ResponseLifetime)
	defer cancel()
	response := StatusResponse{PublicKey: protocol.PublicKey(id), requestedAt: bootclock.Now()}
	sentAt := m.clock.LocalTime()
	encoded, err := m.mesh.Request(ctx, id, peer.TypeTipQuery, stateID[:])
	if err != nil {
		return response, err
	}
	response.Status, err = decodeStatus(encoded)
	response.ClockOffset = ledgerclock.EstimateOffset(sentAt, response.LocalTime, m.clock.LocalTime())
	return response, err
}

// ListResponses returns the fresh answers, in no particular order.
func (m *Monitor) ListResponses() StatusResponses {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var fresh StatusResponses
	for id, response := range m.responses {
		if bootclock.Since(response.requestedAt) < ResponseLifetime {
			fresh = append(fresh, response)
		} else {
			delete(m.responses, id)
		}
	}
	return fresh
}

// ListEmptyPeers returns the peers whose fresh answer is that they have no block, and may have lost their data. That
// says nothing about the ledger's height, so ListResponses omits them.
func (m *Monitor) ListEmptyPeers() (keys []protocol.PublicKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, requestedAt := range m.emptyAt {
		if bootclock.Since(requestedAt) < ResponseLifetime {
			keys = append(keys, protocol.PublicKey(id))
		}
	}
	return keys
}

// IsResponsive reports whether the peer has a fresh answer.
func (m *Monitor) IsResponsive(id peer.ID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return bootclock.Since(m.responses[id].requestedAt) < ResponseLifetime
}
