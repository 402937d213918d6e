package consensus

import (
	"slices"
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

const (
	// gossipInterval is the polling period of CometBFT's gossip goroutines while they run.
	gossipInterval = 50 * time.Millisecond
	// gossipDelay is the time that pushed messages get to decide a height without gossip.
	gossipDelay = 150 * time.Millisecond
	// gossipLoopCount is the number of those goroutines per peer.
	gossipLoopCount = 3
	// gossipPeerKey stores the *gossipPeer in its p2p.Peer.
	gossipPeerKey = "proofrelay/gossip"
)

// gossipScheduler suspends CometBFT's gossip while it has nothing to repair.
//
// A validator pushes its own proposal and votes to every peer at once, so gossip is needed only if a
// height is slow or a peer is behind. Its goroutines poll nevertheless, which was most of an idle
// validator's CPU time (journal/idle-cpu.md). Each iteration starts with Peer.IsRunning, where they
// now wait. Liveness is unaffected: gossip runs for as long as a height stays undecided.
type gossipScheduler struct {
	p2p.Reactor
	pacer         *pacer
	announcements voteAnnouncements
}

// voteAnnouncements is the switch as the reactor sees it. The reactor tells every peer about every vote
// that it adds, which is cubic in the validators and serves only gossip. So these messages wait too.
type voteAnnouncements struct {
	p2p.Switcher
	mutex   sync.Mutex
	pending []*cmtcons.HasVote
}

// SetSwitch implements p2p.Reactor.
func (s *gossipScheduler) SetSwitch(peers p2p.Switcher) {
	s.announcements.Switcher = peers
	s.Reactor.SetSwitch(&s.announcements)
}

// TryBroadcast implements p2p.Switcher.
func (a *voteAnnouncements) TryBroadcast(envelope p2p.Envelope) {
	announcement, isAnnouncement := envelope.Message.(*cmtcons.HasVote)
	if !isAnnouncement {
		a.Switcher.TryBroadcast(envelope)
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending = append(a.pending, announcement)
}

// takeDue drops the announcements of decided heights. It returns the others shortly before peers would
// start to gossip those votes.
func (a *voteAnnouncements) takeDue(current *pacedHeight) (due []*cmtcons.HasVote) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending = slices.DeleteFunc(a.pending, func(pending *cmtcons.HasVote) bool {
		return pending.Height < current.height
	})
	if current.isActiveFor(gossipDelay - gossipInterval) {
		due = a.pending
		a.pending = nil
	}
	return due
}

// gossipPeer is a peer as only its gossip goroutines see it.
type gossipPeer struct {
	p2p.Peer
	pacer   *pacer
	wakeups chan struct{}
}

// AddPeer implements p2p.Reactor.
func (s *gossipScheduler) AddPeer(peer p2p.Peer) {
	wrapped := &gossipPeer{Peer: peer, pacer: s.pacer, wakeups: make(chan struct{}, gossipLoopCount)}
	peer.Set(gossipPeerKey, wrapped)
	s.Reactor.AddPeer(wrapped)
}

// resumeDuePeers must be called every gossipInterval.
func (s *gossipScheduler) resumeDuePeers(peers p2p.IPeerSet) {
	announcements := s.announcements.takeDue(s.pacer.current.Load())
	for _, peer := range peers.Copy() {
		for _, announcement := range announcements {
			peer.TrySend(p2p.Envelope{ChannelID: cmtconsensus.StateChannel, Message: announcement})
		}
		if wrapped, isAdded := peer.Get(gossipPeerKey).(*gossipPeer); isAdded && wrapped.needsGossip() {
			// This is the only sender, so it never blocks.
			for range cap(wrapped.wakeups) - len(wrapped.wakeups) {
				wrapped.wakeups <- struct{}{}
			}
		}
	}
}

// IsRunning implements p2p.Peer. It returns once the peer needs gossip or has stopped.
func (p *gossipPeer) IsRunning() bool {
	for !p.needsGossip() {
		select {
		case <-p.wakeups:
		case <-p.Quit():
			return false
		}
	}
	return p.Peer.IsRunning()
}

func (p *gossipPeer) needsGossip() bool {
	current := p.pacer.current.Load()
	if getPeerState(p).GetHeight() < current.height {
		return time.Since(current.begunAt) > gossipDelay
	}
	return current.isActiveFor(gossipDelay)
}

// isActiveFor reports whether the voting has lasted for duration, or has needed a second round.
func (h *pacedHeight) isActiveFor(duration time.Duration) bool {
	activeSince := h.activeSince.Load()
	return activeSince != nil && (h.round.Load() > 0 || time.Since(*activeSince) > duration)
}
