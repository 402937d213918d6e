package catchup

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/poll"
)

const gatePollInterval = 10 * time.Millisecond

// VoteGate holds back received votes after a pause, a suspension or a partition in which the local validator set may
// have retired and leaked its keys. Only the answers of the configured peers open it again, never the passing of time.
// Without those answers the validator leaves consensus, and must confirm the tip as after a start.
type VoteGate struct {
	expiry atomic.Pointer[bootclock.Time]
}

// NewVoteGate returns a gate that is open by the evidence of confirmed, which Syncer.ConfirmTip has accepted.
func NewVoteGate(confirmed QuorumStatus) *VoteGate {
	gate := new(VoteGate)
	gate.renewAt(confirmed.ObservedAt)
	return gate
}

func (g *VoteGate) renewAt(observedAt bootclock.Time) {
	g.expiry.Store(new(observedAt.Add(leaseDuration)))
}

// IsOpen reports whether votes pass without a delay.
func (g *VoteGate) IsOpen() bool { return bootclock.Now().Before(*g.expiry.Load()) }

// WaitUntilOpen fails only if ctx ends. It is safe for concurrent use.
func (g *VoteGate) WaitUntilOpen(ctx context.Context) error {
	for !g.IsOpen() {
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
