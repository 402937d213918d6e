package validator

import (
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// maxFirstBlockDelay covers a peer's connections to the others and a tip query.
const maxFirstBlockDelay = 5 * time.Second

// signerAdmission is the state of admitSigner.
type signerAdmission struct {
	policy *signer.SigningPolicy
	// firstTipTime is when this process first confirmed a tip.
	firstTipTime time.Time
	// decision has held at height since decidedAt.
	decision  signer.SigningDecision
	height    uint64
	decidedAt time.Time
	logged    signer.SigningDecision
}

// admitSigner consults the signing policy until it allows signing. From then on the signing state is
// known to be current.
func (n *node) admitSigner(quorum catchup.QuorumStatus) (bool, error) {
	admission := &n.admission
	if admission.decision.AllowsSigning() {
		return true, nil
	}
	if admission.firstTipTime.IsZero() {
		admission.firstTipTime = time.Now()
	}
	if quorum.Height == 0 && n.clock.Now().Before(n.genesis.Schedule.GenesisTime) {
		return false, nil
	}
	// The announcement is this late so that a data directory that never met a quorum may be discarded.
	n.monitor.AnnounceSigningState(n.signer.StateID())
	if !quorum.IsKeyRecorded() || n.mustDelayFirstBlock(quorum) {
		return false, nil
	}
	// Peers that were wiped too know no vote of this key, but the downloaded blocks may have one.
	localKey := n.key.PublicKey()
	quorum.SetLocalVote(n.chain.FindLatestVote(localKey[:]))
	decision, err := admission.policy.EvaluateObservation(quorum.BuildObservation())
	if err != nil {
		return false, err
	}
	if decision == signer.DecisionUnusable && quorum.Validators.GetPower(n.key.PublicKey()) == 0 {
		decision = signer.DecisionFenced // No ledger needs a key that has no vote.
	}
	if decision != admission.decision || quorum.Height != admission.height {
		admission.decision = decision
		admission.height = quorum.Height
		admission.decidedAt = time.Now()
	}
	n.logSigningDecision()
	return decision.AllowsSigning(), nil
}

// mustDelayFirstBlock gives peers that have just started the time to confirm height 0 as the tip. Without that, they
// could not download blocks that at most a third of their peers have. A peer that has confirmed it announces its state.
func (n *node) mustDelayFirstBlock(quorum catchup.QuorumStatus) bool {
	if quorum.Height > 0 || len(quorum.Peers) == 0 || time.Since(n.admission.firstTipTime) >= maxFirstBlockDelay {
		return false
	}
	return 3*n.peerStates.CountRecordedKeys(quorum.Peers) <= len(quorum.Peers)
}

// logSigningDecision logs each change. DecisionUnusable invites an unsafe override, and also holds for
// a moment while the other validators start, so it is logged only once a block is overdue.
func (n *node) logSigningDecision() {
	admission := &n.admission
	decision := admission.decision
	if decision == signer.DecisionUnusable && time.Since(admission.decidedAt) < n.getStallTimeout() {
		decision = signer.DecisionFenced
	}
	if decision == admission.logged {
		return
	}
	admission.logged = decision
	writeLog := n.logger.Info
	if decision == signer.DecisionUnusable {
		writeLog = n.logger.Error
	}
	writeLog("signer: "+string(decision), "next_height", admission.height+1, "fence_height",
		admission.policy.FenceHeight())
}
