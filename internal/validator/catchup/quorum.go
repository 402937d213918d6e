package catchup

import (
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/proofrelay/proofrelay/internal/bootclock"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxLag is the number of heights that a validator may trail its peers before it stops answering
// queries and switches from consensus to block sync.
const maxLag = 3

// QuorumStatus compares the local progress with the fresh answers of peers.
type QuorumStatus struct {
	consensus.Progress
	// Peers has the keys of the configured peers, without the local one. Unlike the validator sets in Progress, it does
	// not depend on the age of the local data.
	Peers     []protocol.PublicKey
	chainID   string
	localKey  protocol.PublicKey
	stateID   protocol.Hash
	responses peersync.StatusResponses
	// ObservedAt is a time at which all answers were fresh, or an earlier one.
	ObservedAt bootclock.Time
}

// NewQuorumStatus returns the status of peerResponses and of the local validator, which counts as having
// answered with its own height and the ID of its signing state, and as not progressing.
func NewQuorumStatus(chainID string, localKey protocol.PublicKey, stateID protocol.Hash, progress consensus.Progress, peerResponses peersync.StatusResponses) QuorumStatus {
	local := peersync.StatusResponse{PublicKey: localKey, Status: peersync.Status{Height: progress.Height, RequesterStateID: stateID}}
	return QuorumStatus{Progress: progress, chainID: chainID, localKey: localKey, stateID: stateID, responses: append(peersync.StatusResponses{local}, peerResponses...)}
}

// IsAtTip reports whether quorums of the next two heights' validators are not ahead of Height.
func (s QuorumStatus) IsAtTip() bool { return s.hasQuorums(s.isNotAhead) }

func (s QuorumStatus) isNotAhead(response peersync.StatusResponse) bool {
	return response.Height <= s.Height
}

func (s QuorumStatus) isFarAhead(response peersync.StatusResponse) bool {
	return response.Height > s.Height+maxLag
}

// isSynchronized is isNotAhead, but excludes validators with empty or old disks.
func (s QuorumStatus) isSynchronized(response peersync.StatusResponse) bool {
	return s.isNotAhead(response) && response.Height > 0 && response.Height+maxLag >= s.Height
}

// isTipProvisional reports whether IsAtTip depends on a validator that may have lost its data. Only progressing peers are
// known to have their data, because each has passed its own signing policy. The local validator counts too, since one
// Byzantine peer could otherwise keep it fenced. The exception is a local validator with more than a third of the
// voting power: it can be the only common member of two quorums, so its tip is always provisional.
func (s QuorumStatus) isTipProvisional() bool {
	isCounted := func(response peersync.StatusResponse) bool {
		return response.PublicKey == s.localKey || (response.IsProgressing && s.isNotAhead(response))
	}
	return !s.hasQuorums(isCounted) || s.NextValidators.ExceedsOneThird(s.NextValidators.GetPower(s.localKey))
}

// SetLocalVote adds vote, the latest one of the local key in the local chain or nil, to the local validator's answer.
func (s QuorumStatus) SetLocalVote(vote *cmtproto.Vote) { s.responses[0].RequesterVote = vote }

// includesHonestPeer reports whether the answers of more than a third of Peers satisfy isCounted.
func (s QuorumStatus) includesHonestPeer(isCounted func(peersync.StatusResponse) bool) bool {
	var peerCount int
	for _, response := range s.responses {
		if isCounted(response) && slices.Contains(s.Peers, response.PublicKey) {
			peerCount++
		}
	}
	return 3*peerCount > len(s.Peers)
}

// IsKeyRecorded reports whether quorums of the next two heights' validators have recorded a signing state of the local
// key. A signing state that is created later can then not pass as the first one of that key.
func (s QuorumStatus) IsKeyRecorded() bool {
	return s.hasQuorums(func(response peersync.StatusResponse) bool { return response.RequesterStateID != protocol.Hash{} })
}

func (s QuorumStatus) hasQuorums(isCounted func(peersync.StatusResponse) bool) bool {
	return s.Validators.ExceedsTwoThirds(s.responses.SumPower(s.Validators, isCounted)) &&
		s.NextValidators.ExceedsTwoThirds(s.responses.SumPower(s.NextValidators, isCounted))
}

// IsBehind reports whether some honest validator is more than maxLag heights ahead.
func (s QuorumStatus) IsBehind() bool {
	if s.Validators.ExceedsOneThird(s.responses.SumPower(s.Validators, s.isFarAhead)) {
		return true
	}
	// The local set may have been replaced, and its successors have no power in it. While a quorum of it is near the
	// local height, peers with little or no power must not be able to stop the engine.
	isNear := func(response peersync.StatusResponse) bool { return !s.isFarAhead(response) }
	return !s.hasQuorums(isNear) && s.includesHonestPeer(s.isFarAhead)
}

// BuildObservation returns the input of the signer's gate. s must satisfy IsAtTip.
func (s QuorumStatus) BuildObservation() signer.Observation {
	// Returning validators and those that see a stall both report no progress. If the others are
	// not a quorum, waiting for the fence height would halt the ledger.
	idlePower := s.responses.SumPower(s.Validators, func(response peersync.StatusResponse) bool { return !response.IsProgressing })
	observation := signer.Observation{
		Height:        int64(s.Height),
		IsProvisional: s.isTipProvisional(),
		IsNeeded:      s.Height == 0 || !s.Validators.ExceedsTwoThirds(s.Validators.TotalPower()-idlePower),
		IsFirstHeight: s.LastValidators.GetPower(s.localKey) == 0,
		IsFirstState:  s.hasQuorums(func(response peersync.StatusResponse) bool { return response.RequesterStateID == s.stateID }),
		IsOnlyState: !slices.ContainsFunc(s.responses, func(response peersync.StatusResponse) bool {
			return !response.RequesterStateID.IsZero() && response.RequesterStateID != s.stateID
		}),
	}
	for _, response := range s.responses {
		if vote := response.RequesterVote; vote != nil && signer.GetVotePosition(vote).IsAfter(observation.LatestVote) &&
			consensus.IsVoteSignedBy(vote, s.chainID, s.localKey[:]) {
			observation.LatestVote = signer.GetVotePosition(vote)
		}
	}
	return observation
}

// CorrectClock applies the validators' clock offsets to clock, if a quorum has answered.
func (s QuorumStatus) CorrectClock(clock *ledgerclock.Clock) {
	var samples []ledgerclock.Sample
	var totalPower uint64
	for _, response := range s.responses {
		power := s.Validators.GetPower(response.PublicKey)
		samples = append(samples, ledgerclock.Sample{Offset: response.ClockOffset, VotingPower: power})
		totalPower += power
	}
	if s.Validators.ExceedsTwoThirds(totalPower) {
		clock.ApplySamples(samples)
	}
}
