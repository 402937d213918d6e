package validator

import (
	"fmt"
	"time"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// confirmationLifetime is how long the peers' confirmation of the local height counts. It spans
	// several tip queries, so that a few late answers withdraw nothing.
	confirmationLifetime = 3 * time.Second
	// A validator that stays unhealthy says why after firstWarningDelay, and then every warningInterval.
	firstWarningDelay = 10 * time.Second
	warningInterval   = time.Minute
)

// healthTracker derives readiness and health from evidence, all of which expires. Silence thus ends
// in "unhealthy", never in "healthy".
type healthTracker struct {
	// stallTimeout is the time without a block after which the ledger counts as halted.
	stallTimeout time.Duration

	latest healthSample
	// advancedAt is when latest.height was first observed, or the genesis time if that is later.
	advancedAt bootclock.Time
	// quorumAt is the last time at which a quorum was not ahead.
	quorumAt bootclock.Time
	// blockingSetAt is the last time at which the validators that might be ahead were no quorum.
	blockingSetAt bootclock.Time
	// votingAt is the last time at which the validator could exchange votes with a quorum, or was not yet due to.
	votingAt bootclock.Time
	// decidedAt is the last time at which the engine, and not block sync, was seen to have advanced the height.
	decidedAt bootclock.Time
	// warnAt is when the next warning is due. It is zero while the validator is healthy.
	warnAt bootclock.Time
}

// healthSample summarizes one round of tip queries.
type healthSample struct {
	time       bootclock.Time
	height     uint64
	validators protocol.ValidatorSet
	// confirmingPower is the voting power, the local one included, that is not far ahead of height.
	confirmingPower uint64
	// connectedPower is the voting power, the local one included, with which the running engine has a connection.
	connectedPower uint64
	// blockAge is the time since the latest commit, or since the genesis, on the ledger's clock.
	blockAge         time.Duration
	isBeforeGenesis  bool
	isSignerAdmitted bool
	isEngineRunning  bool
}

func (h *healthTracker) addSample(sample healthSample) {
	hasQuorum := sample.validators.ExceedsTwoThirds(sample.confirmingPower)
	if sample.height != h.latest.height || sample.isBeforeGenesis || h.advancedAt.IsZero() {
		h.advancedAt = sample.time
	}
	if !sample.isSignerAdmitted || sample.validators.ExceedsTwoThirds(sample.connectedPower) {
		h.votingAt = sample.time
	}
	if sample.isEngineRunning && sample.height > h.latest.height {
		h.decidedAt = sample.time
	}
	if hasQuorum {
		h.quorumAt = sample.time
	}
	if !sample.validators.ExceedsTwoThirds(sample.validators.TotalPower() - sample.confirmingPower) {
		h.blockingSetAt = sample.time
	}
	h.latest = sample
}

// isCutOff reports whether the ledger may be advancing without this validator's knowledge.
func (h *healthTracker) isCutOff() bool {
	return h.latest.time.Sub(h.blockingSetAt) > confirmationLifetime
}

// computeStallTime returns when the ledger counts as halted, unless a later sample has a new block.
func (h *healthTracker) computeStallTime() bootclock.Time {
	return h.latest.time.Add(h.stallTimeout - h.computeBlockAge())
}

// computeBlockAge takes the larger of two ages. blockAge stays correct across a restart of this process. The time since
// advancedAt stays correct if the latest block was stamped by clocks that were ahead.
func (h *healthTracker) computeBlockAge() time.Duration {
	return max(h.latest.blockAge, h.latest.time.Sub(h.advancedAt))
}

// findFailure returns the reason for which the validator is unhealthy, or nil.
func (h *healthTracker) findFailure() error {
	if h.latest.time.Sub(h.quorumAt) > confirmationLifetime {
		return fmt.Errorf("voting power %d of %d confirms height %d as the tip, expected more than two thirds",
			h.latest.confirmingPower, h.latest.validators.TotalPower(), h.latest.height)
	}
	if age := h.computeBlockAge(); age > h.stallTimeout {
		return fmt.Errorf("the ledger is halted: no block has followed height %d for %s",
			h.latest.height, age.Round(time.Second))
	}
	// A current height does not show that the validator can vote, because block sync also advances it. Missing
	// connections do not show the opposite, because gossip can relay the votes. So both must fail.
	if h.latest.time.Sub(h.votingAt) > confirmationLifetime && h.latest.time.Sub(h.decidedAt) > h.stallTimeout {
		return fmt.Errorf("voting power %d of %d is connected by consensus_address, expected more than two thirds",
			h.latest.connectedPower, h.latest.validators.TotalPower())
	}
	return nil
}

// updateHealth publishes what the latest tip queries show.
func (n *node) updateHealth(progress consensus.Progress, answers peersync.StatusResponses) {
	// An answer may be newer than progress by a few blocks.
	isConfirming := func(answer peersync.StatusResponse) bool { return answer.Height <= progress.Height+3 }
	n.health.addSample(healthSample{
		time:       bootclock.Now(),
		height:     progress.Height,
		validators: progress.Validators,
		confirmingPower: progress.Validators.GetPower(n.key.PublicKey()) +
			answers.SumPower(progress.Validators, isConfirming),
		connectedPower:   n.chain.SumConnectedPower(progress.Validators),
		blockAge:         n.clock.Now().Sub(n.tip.Latest().Time),
		isSignerAdmitted: n.admission.decision.AllowsSigning(),
		isEngineRunning:  n.progress.Load() != nil,
		isBeforeGenesis:  n.clock.Now().Before(n.genesis.Schedule.GenesisTime),
	})
	n.tip.SetHealth(n.health.findFailure(), n.health.computeStallTime())
	if n.health.isCutOff() {
		n.tip.SetReady(false)
	}
	switch failure := n.tip.CheckHealth(); {
	case failure == nil:
		n.health.warnAt = bootclock.Time{}
	case n.health.warnAt.IsZero():
		n.health.warnAt = bootclock.Now().Add(firstWarningDelay)
	case bootclock.Now().After(n.health.warnAt):
		n.health.warnAt = bootclock.Now().Add(warningInterval)
		n.logger.Warn("validator is not ready", "reason", failure, "height", progress.Height,
			"answering_peers", len(answers))
	}
}

// checkKeyIsUnique fails if an honest validator is connected to another process with the local key.
func (n *node) checkKeyIsUnique(validators protocol.ValidatorSet) error {
	var reportingPower uint64
	for _, id := range n.mesh.ListDuplicateReporters() {
		reportingPower += validators.GetPower(protocol.PublicKey(id))
	}
	if validators.ExceedsOneThird(reportingPower) {
		return fmt.Errorf("key_file %q: the key is in use by another process, to which voting power %d of %d is connected; "+
			"run only one process per key", n.config.KeyFile, reportingPower, validators.TotalPower())
	}
	return nil
}
