package consensus

import (
	"context"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// This file ends two states that CometBFT never leaves by itself (journal/consensus-stalls.md).

// livenessCheckInterval is how often each state is looked for.
const livenessCheckInterval = 500 * time.Millisecond

// peerSetGuard closes a live connection that is missing from the switch's peer set.
//
// When two validators dial each other at once, the switch can start both connections. It then closes
// the duplicate and removes it by peer ID, which removes the other one instead. That connection gets no
// more broadcasts, and as long as it is open, the remote validator rejects every new one.
type peerSetGuard struct {
	p2p.Reactor
	network *network
}

// AddPeer implements p2p.Reactor. The switch calls it after adding peer to its set.
func (g peerSetGuard) AddPeer(peer p2p.Peer) {
	g.Reactor.AddPeer(peer)
	go g.closeWhenRemoved(peer)
}

func (g peerSetGuard) closeWhenRemoved(peer p2p.Peer) {
	for g.network.peers.Peers().Get(peer.ID()) == peer {
		select {
		case <-time.After(poll.GetTimeToNextTick(livenessCheckInterval)):
		case <-peer.Quit():
			return
		}
	}
	// Switch.StopPeerForError would again remove another connection by ID.
	if peer.IsRunning() && peer.Stop() == nil {
		g.network.transport.Cleanup(peer)
	}
}

// scheduleMissedPrevoteTimeouts starts the prevote timeout of a round that has prevotes from more
// than two thirds of the voting power, until ctx ends. The ticker ignores a repeated request.
//
// CometBFT tests that condition only when it adds a prevote during the prevote step, and relies on
// the local one to be such a prevote. A returning validator can instead get its own earlier prevote
// from peers, with all the others, before that step.
func (e *engine) scheduleMissedPrevoteTimeouts(ctx context.Context) {
	for poll.Sleep(ctx, poll.GetTimeToNextTick(livenessCheckInterval)) == nil {
		round := e.machine.GetRoundState()
		if round.Step == cstypes.RoundStepPrevote && round.Votes.Prevotes(round.Round).HasTwoThirdsAny() {
			e.timeouts.ScheduleTimeout(timeout{
				Duration: e.config.Prevote(round.Round), Height: round.Height, Round: round.Round,
				Step: cstypes.RoundStepPrevoteWait,
			})
		}
	}
}
