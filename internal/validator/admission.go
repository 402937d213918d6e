package validator

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/validator/catchup"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// signerAdmission is the state of admitSigner.
type signerAdmission struct {
	policy *signer.SigningPolicy
	// decision has held at height since decidedAt.
	decision  signer.SigningDecision
	height    uint64
	decidedAt time.Time
	logged    signer.SigningDecision

	missingStateWarning rate.Sometimes
}

// admitSigner consults the signing policy until it allows signing. From then on the signing state is
// known to be current.
func (n *node) admitSigner(quorum catchup.QuorumStatus) (bool, error) {
	admission := &n.admission
	if admission.decision.AllowsSigning() {
		return true, nil
	}
	if quorum.Height == 0 && n.clock.Now().Before(n.genesis.Schedule.GenesisTime) {
		return false, nil
	}
	// Peers record the first state that a key announces. Announcing it only now, when a quorum has answered, lets the
	// operator discard a data directory that never reached one.
	n.monitor.AnnounceSigningState(n.signer.StateID())
	if !quorum.IsKeyRecorded() {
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

// isAtGenesis reports whether the validator has no block because it has never received one, and not because it has lost
// its data. Only its signing state, or the operator's override for the first height, can show that. It is safe for
// concurrent use.
func (n *node) isAtGenesis() bool {
	return n.signer.IsAtGenesis() || n.options.ResumeSigningHeight == 1
}

// isHeightKnown is false while the validator has no block and may have lost its data. It then neither reports height 0
// to its peers nor accepts that height as the tip, because retired genesis keys could start a second chain there.
func (n *node) isHeightKnown() bool { return n.chain.LatestHeight() > 0 || n.isAtGenesis() }

// warnOfMissingState names the operator's step while the validator has neither a block nor a signing state. It waits
// for a peer's blocks, which do not come if the ledger needs its vote for the first one.
func (n *node) warnOfMissingState() {
	if !n.signer.IsMissing() || n.isHeightKnown() {
		return
	}
	n.admission.missingStateWarning.Do(func() {
		n.logger.Warn("no signing state: this validator follows its peers, and votes only after their blocks pass its fence; "+
			"if its key has never signed, as in a new network, stop it, run init_command as its user, and start it again",
			"init_command", "proofrelay validator init --config "+cmp.Or(n.config.Path, "FILE"))
	})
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
