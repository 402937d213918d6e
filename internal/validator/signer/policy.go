package signer

// fenceDistance bounds how far past a quorum's tip T this key may have signed before the start. A
// message at height H follows the commit of H-1, whose signers had all finalized H-2, and every
// quorum contains an honest one of them. Hence H <= T+2, if that one still has its data.
const fenceDistance = 2

// Observation summarizes fresh answers of more than two thirds of the voting power, the local
// validator included, none of which reports a height above Height.
type Observation struct {
	// Height is the latest height that the local validator has verified and finalized.
	Height int64
	// IsProvisional is set if the quorum depends on validators that may have lost their data. While they
	// download, they report heights far below the ledger's.
	IsProvisional bool
	// LatestVote is the latest correctly signed vote of the local key in any answer.
	LatestVote Position
	// IsNeeded is set if the ledger cannot finalize the next height without a returning signer.
	IsNeeded bool
	// IsFirstHeight is set if the key was not in the validator set at Height, as at genesis.
	IsFirstHeight bool
	// IsFirstState is set if a quorum has recorded the local signing state as the key's first.
	IsFirstState bool
	// IsOnlyState is set if no answer names another signing state of the key.
	IsOnlyState bool
}

// SigningDecision is the result of SigningPolicy.EvaluateObservation. Its text is meant for the operator's log.
type SigningDecision string

// The decisions of a SigningPolicy.
const (
	DecisionFenced      SigningDecision = "waiting for the ledger to pass the fence height"
	DecisionUnusable    SigningDecision = "the ledger needs this validator, but its signing state is missing or older than a vote that peers hold, or is a copy of a file in use"
	DecisionFencePassed SigningDecision = "the ledger has passed the fence height"
	DecisionResumed     SigningDecision = "resuming from the local signing state"
	DecisionOverridden  SigningDecision = "resuming on the operator's override"
)

// AllowsSigning reports whether the consensus engine may start.
func (v SigningDecision) AllowsSigning() bool {
	return v == DecisionFencePassed || v == DecisionResumed || v == DecisionOverridden
}

// SigningPolicy applies the rule for returning validators, once per process.
type SigningPolicy struct {
	signer         *Signer
	overrideHeight int64
	fenceHeight    int64    // 0 until the first observation
	isFenceFinal   bool     // from the first observation that is not provisional
	latestVote     Position // over all observations
	hasOtherState  bool     // in any observation
}

// NewSigningPolicy returns the policy of signer. A non-zero overrideHeight is the operator's permission to
// sign at exactly that height without a usable signing state.
func NewSigningPolicy(signer *Signer, overrideHeight int64) *SigningPolicy {
	return &SigningPolicy{signer: signer, overrideHeight: overrideHeight}
}

// FenceHeight returns the last height at which the key may have signed before the start.
func (p *SigningPolicy) FenceHeight() int64 { return p.fenceHeight }

// EvaluateObservation decides whether the signer may sign from observation.Height+1 on.
func (p *SigningPolicy) EvaluateObservation(observation Observation) (SigningDecision, error) {
	if !p.isFenceFinal {
		p.fenceHeight = max(p.fenceHeight, observation.Height+fenceDistance)
		p.isFenceFinal = !observation.IsProvisional
	}
	if observation.LatestVote.IsAfter(p.latestVote) {
		p.latestVote = observation.LatestVote
		p.fenceHeight = max(p.fenceHeight, p.latestVote.Height)
	}
	p.hasOtherState = p.hasOtherState || !observation.IsOnlyState
	decision := p.selectDecision(observation)
	if !decision.AllowsSigning() {
		return decision, nil
	}
	excluded := getEndPosition(observation.Height)
	if p.latestVote.IsAfter(excluded) {
		excluded = p.latestVote
	}
	return decision, p.signer.excludeThrough(excluded)
}

func (p *SigningPolicy) selectDecision(observation Observation) SigningDecision {
	local := p.signer.Position()
	// The operator may have initialized this state by mistake, after the loss of an earlier one. The peers' records of
	// the key's first state reveal that. After the key's first height, a single peer that names another state is enough
	// to refuse it, because the key has had more occasions to sign and other peers may have lost their records. At the
	// first height a quorum decides instead, since one Byzantine peer could otherwise prevent the ledger's start.
	isFirstState := observation.IsFirstState && (observation.IsFirstHeight || !p.hasOtherState)
	isUsable := !p.signer.IsMissing() && !p.signer.file.isCopy && (local != Position{} || isFirstState) && !p.latestVote.IsAfter(local)
	switch {
	case observation.Height >= p.fenceHeight:
		return DecisionFencePassed
	case !observation.IsNeeded:
		return DecisionFenced
	case isUsable:
		return DecisionResumed
	case p.overrideHeight == observation.Height+1:
		return DecisionOverridden
	default:
		return DecisionUnusable
	}
}
