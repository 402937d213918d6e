package peersync

import (
	"context"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// answerLifetime is how long after its request an answer counts as fresh.
const answerLifetime = 2500 * time.Millisecond

// Answer is a peer's Status.
type Answer struct {
	Status
	PublicKey protocol.PublicKey
	// ClockOffset is the peer's clock minus the local clock.
	ClockOffset time.Duration
	// ServesHistory is false for a peer of release 0.1.0, which cannot fill the gap that a snapshot leaves.
	ServesHistory bool

	requestedAt time.Time
}

// Answers holds at most one Answer per peer.
type Answers []Answer

// SumPower returns the voting power in validators of the answers that satisfy isCounted.
func (a Answers) SumPower(validators protocol.ValidatorSet, isCounted func(Answer) bool) (power uint64) {
	for _, answer := range a {
		if isCounted(answer) {
			power += validators.GetPower(answer.PublicKey)
		}
	}
	return power
}

// Monitor keeps the latest Answer of every peer. It is safe for concurrent use.
type Monitor struct {
	mesh  *peer.Mesh
	clock *ledgerclock.Clock

	mutex     sync.Mutex
	answers   map[peer.ID]Answer
	isQueried map[peer.ID]bool
	stateID   protocol.Hash
}

// NewMonitor returns a monitor without answers.
func NewMonitor(mesh *peer.Mesh, clock *ledgerclock.Clock) *Monitor {
	return &Monitor{mesh: mesh, clock: clock, answers: make(map[peer.ID]Answer), isQueried: make(map[peer.ID]bool)}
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
	answer, err := m.requestAnswer(ctx, id, stateID)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.isQueried, id)
	if err == nil {
		m.answers[id] = answer
	}
}

func (m *Monitor) requestAnswer(ctx context.Context, id peer.ID, stateID protocol.Hash) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, answerLifetime)
	defer cancel()
	answer := Answer{PublicKey: protocol.PublicKey(id), requestedAt: time.Now()}
	sentAt := m.clock.LocalTime()
	response, err := m.mesh.Request(ctx, id, peer.TypeTipQuery, stateID[:])
	if err != nil {
		return answer, err
	}
	answer.ServesHistory = m.mesh.GetPeerVersion(id) >= protocol.Version2
	answer.Status, err = decodeStatus(response)
	answer.ClockOffset = ledgerclock.EstimateOffset(sentAt, answer.LocalTime, m.clock.LocalTime())
	return answer, err
}

// ListAnswers returns the fresh answers, in no particular order.
func (m *Monitor) ListAnswers() Answers {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var fresh Answers
	for id, answer := range m.answers {
		if time.Since(answer.requestedAt) < answerLifetime {
			fresh = append(fresh, answer)
		} else {
			delete(m.answers, id)
		}
	}
	return fresh
}

// IsResponsive reports whether the peer has a fresh answer.
func (m *Monitor) IsResponsive(id peer.ID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.answers[id].requestedAt) < answerLifetime
}
