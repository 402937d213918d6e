package signer

// fenceDistance bounds how far past a quorum's tip T this key may have signed before the start. A
// message at height H follows the commit of H-1, whose signers had all finalized H-2, and every
// quorum contains an honest one of them. Hence H <= T+2.
const fenceDistance = 2

// Observation summarizes fresh answers of more than two thirds of the voting power, the local
// validator included, none of which reports a height above Height.
type Observation struct {
	// Height is the latest height that the local validator has verified and finalized.
	Height int64
	// LatestVote is the latest correctly signed vote of the local key in any answer.
	LatestVote Position
	// IsNeeded is set if the ledger cannot finalize the next height without a returning signer.
	IsNeeded bool
	// IsFirstHeight is set if the key was not in the validator set at Height, as at genesis.
	IsFirstHeight bool
	// IsFirstState is set if a quorum has recorded the local signing state as the key's first.
	IsFirstState bool
}

// Verdict is the result of Gate.EvaluateObservation. Its text is meant for the operator's log.
type Verdict string

// The verdicts of a Gate.
const (
	VerdictFenced      Verdict = "waiting for the ledger to pass the fence height"
	VerdictUnusable    Verdict = "the ledger needs this validator, but its signing state is missing or older than a vote that peers hold"
	VerdictFencePassed Verdict = "the ledger has passed the fence height"
	VerdictResumed     Verdict = "resuming from the local signing state"
	VerdictOverridden  Verdict = "resuming on the operator's override"
)

// AllowsSigning reports whether the consensus engine may start.
func (v Verdict) AllowsSigning() bool {
	return v == VerdictFencePassed || v == VerdictResumed || v == VerdictOverridden
}

// Gate applies the rule for returning validators, once per process.
type Gate struct {
	signer         *Signer
	overrideHeight int64
	fenceHeight    int64    // 0 until the first observation
	latestVote     Position // over all observations
}

// NewGate returns the gate of signer. A non-zero overrideHeight is the operator's permission to
// sign at exactly that height without a usable signing state.
func NewGate(signer *Signer, overrideHeight int64) *Gate {
	return &Gate{signer: signer, overrideHeight: overrideHeight}
}

// FenceHeight returns the last height at which the key may have signed before the start.
func (g *Gate) FenceHeight() int64 { return g.fenceHeight }

// EvaluateObservation decides whether the signer may sign from observation.Height+1 on.
func (g *Gate) EvaluateObservation(observation Observation) (Verdict, error) {
	if g.fenceHeight == 0 {
		g.fenceHeight = observation.Height + fenceDistance
	}
	if observation.LatestVote.IsAfter(g.latestVote) {
		g.latestVote = observation.LatestVote
		g.fenceHeight = max(g.fenceHeight, g.latestVote.Height)
	}
	verdict := g.selectVerdict(observation)
	if !verdict.AllowsSigning() {
		return verdict, nil
	}
	excluded := getEndPosition(observation.Height)
	if g.latestVote.IsAfter(excluded) {
		excluded = g.latestVote
	}
	return verdict, g.signer.excludeThrough(excluded)
}

func (g *Gate) selectVerdict(observation Observation) Verdict {
	local := g.signer.Position()
	isNewKey := observation.IsFirstHeight && observation.IsFirstState
	isUsable := (local != Position{} || isNewKey) && !g.latestVote.IsAfter(local)
	switch {
	case observation.Height >= g.fenceHeight:
		return VerdictFencePassed
	case !observation.IsNeeded:
		return VerdictFenced
	case isUsable:
		return VerdictResumed
	case g.overrideHeight == observation.Height+1:
		return VerdictOverridden
	default:
		return VerdictUnusable
	}
}
