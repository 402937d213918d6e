package catchup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/poll"
)

const (
	// reconfirmationTimeout covers a new connection and a tip query. It is below the pong timeout of the consensus
	// connections, which a waiting vote blocks.
	reconfirmationTimeout = 4 * time.Second
	gatePollInterval      = 10 * time.Millisecond
)

// VoteGate delays received votes after a pause or a partition in which the local validator set may have retired and
// leaked its keys, so that the configured peers can report a higher tip first.
//
// The delay is bounded, because an honest quorum can be a third of the configured peers or less.
type VoteGate struct {
	// expiry is a value of readBootClock.
	expiry atomic.Int64
}

// NewVoteGate returns an open gate. Syncer.ConfirmTip must have just succeeded.
func NewVoteGate() *VoteGate {
	gate := new(VoteGate)
	gate.renewAt(time.Now())
	return gate
}

func (g *VoteGate) renewAt(observedAt time.Time) {
	if now, err := readBootClock(); err == nil {
		g.expiry.Store(int64(now - time.Since(observedAt) + leaseDuration))
	}
}

// IsOpen reports whether votes pass without a delay.
func (g *VoteGate) IsOpen() bool {
	now, err := readBootClock()
	return err == nil && int64(now) < g.expiry.Load()
}

// WaitUntilOpen fails only if ctx ends. It opens the gate itself after reconfirmationTimeout, and is safe for
// concurrent use.
func (g *VoteGate) WaitUntilOpen(ctx context.Context) error {
	// Unlike a timer, this sum excludes a pause of the process.
	for waited := time.Duration(0); !g.IsOpen(); waited += gatePollInterval {
		if waited >= reconfirmationTimeout {
			g.renewAt(time.Now())
			break
		}
		if err := poll.Sleep(ctx, gatePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// UpdateGate keeps gate open while the validator has contact with a quorum, and opens it again once the configured
// peers confirm the height. hasAdvanced means that the engine has decided a height since the last call.
func (s *Syncer) UpdateGate(gate *VoteGate, quorum QuorumStatus, hasAdvanced bool) {
	if (gate.IsOpen() && (hasAdvanced || quorum.IsAtTip())) || s.isSetCurrent(quorum, quorum.isNotAhead) {
		gate.renewAt(quorum.ObservedAt)
	}
}

// MustCatchUp reports whether a validator in consensus must return to block sync. Once the lease has expired, the
// voting power of the local set no longer overrules the configured peers.
func (s *Syncer) MustCatchUp(quorum QuorumStatus) bool {
	return quorum.IsBehind() || (!s.options.Lease.coversHeight(quorum.Height) && quorum.includesHonestPeer(quorum.isFarAhead))
}
