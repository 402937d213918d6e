package catchup

import (
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxLag is the number of heights that a validator may trail its peers before it stops answering
// queries and switches from consensus to block sync.
const maxLag = 3

// Survey compares the local progress with the fresh answers of peers.
type Survey struct {
	consensus.Progress
	chainID  string
	localKey protocol.PublicKey
	stateID  protocol.Hash
	answers  peersync.Answers
}

// NewSurvey returns the survey of peerAnswers and of the local validator, which counts as having
// answered with its own height and the ID of its signing state, and as not progressing.
func NewSurvey(chainID string, localKey protocol.PublicKey, stateID protocol.Hash, progress consensus.Progress, peerAnswers peersync.Answers) Survey {
	local := peersync.Answer{PublicKey: localKey, Status: peersync.Status{Height: progress.Height, RequesterStateID: stateID}}
	return Survey{Progress: progress, chainID: chainID, localKey: localKey, stateID: stateID, answers: append(peersync.Answers{local}, peerAnswers...)}
}

// IsAtTip reports whether quorums of the next two heights' validators are not ahead of Height.
func (s Survey) IsAtTip() bool {
	return s.hasQuorums(func(answer peersync.Answer) bool { return answer.Height <= s.Height })
}

// IsKeyRecorded reports whether those quorums have recorded a signing state of the local key. No
// state that is created later can then pass as its first.
func (s Survey) IsKeyRecorded() bool {
	return s.hasQuorums(func(answer peersync.Answer) bool { return answer.RequesterStateID != protocol.Hash{} })
}

func (s Survey) hasQuorums(isCounted func(peersync.Answer) bool) bool {
	return s.Validators.ExceedsTwoThirds(s.answers.SumPower(s.Validators, isCounted)) &&
		s.NextValidators.ExceedsTwoThirds(s.answers.SumPower(s.NextValidators, isCounted))
}

// IsBehind reports whether some honest validator is more than maxLag heights ahead.
func (s Survey) IsBehind() bool {
	isFarAhead := func(answer peersync.Answer) bool { return answer.Height > s.Height+maxLag }
	return s.Validators.ExceedsOneThird(s.answers.SumPower(s.Validators, isFarAhead))
}

// BuildObservation returns the input of the signer's gate. The survey must satisfy IsAtTip.
func (s Survey) BuildObservation() signer.Observation {
	// Returning validators and those that see a stall both report no progress. If the others are
	// not a quorum, waiting for the fence height would halt the ledger.
	idlePower := s.answers.SumPower(s.Validators, func(answer peersync.Answer) bool { return !answer.IsProgressing })
	observation := signer.Observation{
		Height:        int64(s.Height),
		IsNeeded:      s.Height == 0 || !s.Validators.ExceedsTwoThirds(s.Validators.TotalPower()-idlePower),
		IsFirstHeight: s.LastValidators.GetPower(s.localKey) == 0,
		IsFirstState:  s.hasQuorums(func(answer peersync.Answer) bool { return answer.RequesterStateID == s.stateID }),
	}
	for _, answer := range s.answers {
		if vote := answer.RequesterVote; vote != nil && signer.GetVotePosition(vote).IsAfter(observation.LatestVote) &&
			consensus.IsVoteSignedBy(vote, s.chainID, s.localKey[:]) {
			observation.LatestVote = signer.GetVotePosition(vote)
		}
	}
	return observation
}

// CorrectClock applies the validators' clock offsets to clock, if a quorum has answered.
func (s Survey) CorrectClock(clock *ledgerclock.Clock) {
	var samples []ledgerclock.Sample
	var totalPower uint64
	for _, answer := range s.answers {
		power := s.Validators.GetPower(answer.PublicKey)
		samples = append(samples, ledgerclock.Sample{Offset: answer.ClockOffset, VotingPower: power})
		totalPower += power
	}
	if s.Validators.ExceedsTwoThirds(totalPower) {
		clock.ApplySamples(samples)
	}
}
