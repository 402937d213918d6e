package consensus

import (
	"context"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// absentProposerTimeout replaces the propose and precommit timeouts of a round whose proposer
	// is known not to take part.
	absentProposerTimeout = 20 * time.Millisecond
	// earlyProposalTolerance is how long before its slot a proposal may get a prevote.
	earlyProposalTolerance = 100 * time.Millisecond
	// minProposeTimeout covers a proposer's syncs and the network. The pending work adds to it.
	minProposeTimeout = time.Second
	// maxTimeoutDoublings bounds the cost of a proposer that withholds its block in a late round.
	maxTimeoutDoublings = 4
	// probeLead is how long before its slot a proposer is first pinged.
	probeLead = time.Second
	// maxEmptyRoundLead is how long before the slot the round of an absent proposer may start. It covers two
	// such rounds across continents. A longer one would more often pass over a proposer that returns in time.
	maxEmptyRoundLead = 750 * time.Millisecond
)

// pacer decides when a height starts and how long its rounds wait.
//
// A height starts at its slot. If its proposer is absent it starts earlier, so that the nil votes of that round, with their
// syncs and round trips, precede the slot. The last timeout of the empty rounds then lasts until the slot, so the first
// present proposer builds its block at the usual time.
type pacer struct {
	schedule protocol.Schedule
	clock    *ledgerclock.Clock
	// isPresent reports whether a validator may be taking part in consensus at height.
	isPresent             func(publicKey ed25519.PublicKey, height int64) bool
	estimateProposalTime  func() time.Duration
	getEarlyExecutionTime func() time.Duration
	current               atomic.Pointer[pacedHeight]

	// executionTimeAtStart is the result of getEarlyExecutionTime at the start of proposeTimeout. Only the
	// ticker's goroutine uses the two.
	proposeTimeout       timeout
	executionTimeAtStart time.Duration
}

type pacedHeight struct {
	height     int64
	begunAt    time.Time
	slot       time.Time
	validators *types.ValidatorSet
	// isFirst means that the engine started at this height, whose actual slot may be long past.
	isFirst bool
	// round is that of the latest scheduled timeout.
	round atomic.Int32
	// activeSince is the time of the height's first round or first vote, or nil before both.
	activeSince     atomic.Pointer[time.Time]
	getProposalTime func() time.Duration
}

// recordActivity notes that the voting on height has begun.
func (p *pacer) recordActivity(height int64) {
	if current := p.current.Load(); current.height == height && current.activeSince.Load() == nil {
		current.activeSince.Store(new(time.Now()))
	}
}

// findImminentProposer is findExpectedProposer from probeLead before the slot on, and nil earlier.
func (p *pacer) findImminentProposer() ed25519.PublicKey {
	if p.current.Load().slot.Sub(p.clock.Now()) > probeLead {
		return nil
	}
	return p.findExpectedProposer()
}

func (h *pacedHeight) getProposer(round int32) ed25519.PublicKey {
	validators := h.validators
	if round > 0 {
		validators = validators.CopyIncrementProposerPriority(round)
	}
	return validators.GetProposer().PubKey.Bytes()
}

// findExpectedProposer returns the first present proposer from the current round on, or nil.
func (p *pacer) findExpectedProposer() ed25519.PublicKey {
	current := p.current.Load()
	for skippedCount := range int32(current.validators.Size()) {
		if proposer := current.getProposer(current.round.Load() + skippedCount); p.isPresent(proposer, current.height) {
			return proposer
		}
	}
	return nil
}

// beginHeight schedules the next height, which validators decide, for the next slot.
func (p *pacer) beginHeight(height int64, validators *types.ValidatorSet) {
	now := p.clock.Now()
	previous := p.current.Load()
	// A height that was decided just before its slot has used that slot.
	if previous != nil && previous.slot.After(now) && previous.slot.Sub(now) <= earlyProposalTolerance {
		now = previous.slot
	}
	slot := p.schedule.GetNextSlotTime(now)
	// A clock that has stepped back to before the genesis has no slots.
	if height > 1 && now.Before(p.schedule.GenesisTime) {
		slot = now.Add(p.schedule.BlockInterval)
	}
	p.current.Store(&pacedHeight{
		height:          height,
		isFirst:         previous == nil,
		begunAt:         time.Now(),
		slot:            slot,
		validators:      validators.Copy(),
		getProposalTime: sync.OnceValue(p.estimateProposalTime),
	})
}

// getRemainingTime is the timeoutPolicy.
func (p *pacer) getRemainingTime(pending timeout, elapsed time.Duration) time.Duration {
	current := p.current.Load()
	if pending.Height == current.height {
		current.round.Store(pending.Round)
	}
	if pending.Step == cstypes.RoundStepNewHeight {
		// Peers that have voted are waiting for this validator, often on a proposal from the start of a stall.
		// Deciding that at the next slot would leave the whole backlog to the slot after it.
		if current.isFirst && current.activeSince.Load() != nil && p.schedule.GetSlot(p.clock.Now()) >= uint64(current.height) {
			return 0
		}
		// The second bound holds if the clock is set back.
		remaining := min(current.slot.Sub(p.clock.Now()), p.schedule.BlockInterval+earlyProposalTolerance-elapsed)
		if remaining <= p.getEmptyRoundLead() && !p.isPresent(current.getProposer(0), pending.Height) {
			return min(remaining, 0)
		}
		return remaining
	}
	p.recordActivity(pending.Height)
	// A timeout that starts long before the local slot belongs to peers that are still in an earlier slot.
	untilSlot := current.slot.Sub(p.clock.Now())
	if lead := untilSlot + elapsed; lead > 0 && lead <= p.getEmptyRoundLead()+earlyProposalTolerance {
		switch {
		case pending.Step == cstypes.RoundStepPropose && p.isPresent(current.getProposer(pending.Round), pending.Height):
			elapsed -= lead
		case pending.Step == cstypes.RoundStepPrecommitWait && p.isPresent(current.getProposer(pending.Round+1), pending.Height):
			return max(untilSlot, p.getRemainingStepTime(current, pending, elapsed))
		}
	}
	return p.getRemainingStepTime(current, pending, elapsed)
}

func (p *pacer) getEmptyRoundLead() time.Duration {
	return min(p.schedule.BlockInterval/2, maxEmptyRoundLead)
}

// getRemainingStepTime is getRemainingTime for a step of a round, regardless of the slot.
func (p *pacer) getRemainingStepTime(current *pacedHeight, pending timeout, elapsed time.Duration) time.Duration {
	if pending.Step == cstypes.RoundStepPrevoteWait {
		return pending.Duration - elapsed
	}
	isProposerPresent := p.isPresent(current.getProposer(pending.Round), pending.Height)
	if pending.Step == cstypes.RoundStepPropose && isProposerPresent {
		elapsed -= p.measureExecutionDuring(pending)
	}
	// After every validator has had a turn, full timeouts apply, so that a wrong opinion about
	// proposers cannot prevent progress.
	if extraRoundCount := int(pending.Round) - current.validators.Size(); extraRoundCount >= 0 {
		if pending.Step == cstypes.RoundStepPropose && isProposerPresent {
			// Each failed round adds to the pools, so a proposal's duration can outgrow a linear timeout forever.
			return pending.Duration<<min(extraRoundCount, maxTimeoutDoublings) - elapsed
		}
		return pending.Duration - elapsed
	}
	if !isProposerPresent {
		return absentProposerTimeout - elapsed
	}
	if pending.Step == cstypes.RoundStepPropose {
		// A proposer that answers pings but withholds its block costs only this much. Every second round
		// doubles it, so an estimate that is too low costs a few rounds.
		fitted := (minProposeTimeout + current.getProposalTime()) << min(pending.Round/2, maxTimeoutDoublings)
		return min(fitted, pending.Duration) - elapsed
	}
	return pending.Duration - elapsed
}

// measureExecutionDuring returns the time since the start of a propose timeout in which this validator has executed
// announced blocks. The timeout pauses meanwhile: the proposer has the same work, so when CPU time is short on all
// validators, the next round would only repeat it with a larger block (journal/withheld-cpu.md).
func (p *pacer) measureExecutionDuring(pending timeout) time.Duration {
	total := p.getEarlyExecutionTime()
	if p.proposeTimeout != pending {
		p.proposeTimeout = pending
		p.executionTimeAtStart = total
	}
	return total - p.executionTimeAtStart
}

// waitForSlot delays the prevote for a proposal that arrives before its slot, which would
// otherwise let a proposer shorten the interval. proposal.Time is the median time of the previous
// commit; it gives the right slot even if this validator learned of that commit late.
func (p *pacer) waitForSlot(ctx context.Context, proposal Proposal) {
	now := p.clock.Now()
	// Byzantine votes can lower proposal.Time, but block h never precedes slot h.
	slot := max(p.schedule.GetSlot(proposal.Time)+1, proposal.Height)
	delay := min(p.current.Load().slot.Sub(now), p.schedule.GetSlotTime(slot).Sub(now), p.schedule.BlockInterval)
	if delay <= earlyProposalTolerance {
		return
	}
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
}
