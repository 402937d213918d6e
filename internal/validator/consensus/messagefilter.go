package consensus

import (
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxSmallMessageBytes bounds every message but a block part. CometBFT allows 1 MB for all.
	maxSmallMessageBytes = 4 << 10
	maxPartMessageBytes  = int(types.BlockPartSizeBytes) + maxSmallMessageBytes
	// Votes and proposals beyond this rate wait on their sender's connection. An honest peer sends
	// fewer than three per validator and round.
	loggedMessagesPerSecond = 500
	loggedMessageBurst      = 2000
	// A validator can sign any number of votes that conflict or are of distant rounds, so those have a lower rate.
	// An honest peer sends at most a few per validator, to one that is rounds behind.
	unexpectedVotesPerSecond = 5
	unexpectedVoteBurst      = 2 * protocol.MaxValidators
)

// messageFilter stands between the connections and CometBFT's reactor, which writes every vote,
// proposal and block part to its log before it verifies any. The filter verifies them
// first, drops duplicates, and limits their size and rate. It runs on the sender's connection, so a sender that
// causes work delays only itself.
type messageFilter struct {
	p2p.Reactor
	chainID string
	logger  cmtlog.Logger
	// getRoundState is at least as new as the state for which an honest peer selected its message.
	getRoundState    func() *cstypes.RoundState
	getMaxBlockBytes func() int
	// confirmSet may block. It returns false if the engine stops first.
	confirmSet func() bool

	// limiters maps p2p.ID to *senderLimiters. It survives a reconnection, and only authorized keys connect.
	limiters sync.Map

	// mutex is held while a proposal or part is passed on, so the reactor sees them in the filter's order.
	mutex sync.Mutex
	// proposal is the first correctly signed one of the latest round that had any.
	proposal *types.Proposal
	assembly *blockAssembly
}

type senderLimiters struct{ messages, unexpectedVotes *rate.Limiter }

// GetChannels implements p2p.Reactor.
func (f *messageFilter) GetChannels() []*p2p.ChannelDescriptor {
	channels := f.Reactor.GetChannels()
	for _, channel := range channels {
		channel.RecvMessageCapacity = maxSmallMessageBytes
		if channel.ID == cmtconsensus.DataChannel {
			channel.RecvMessageCapacity = maxPartMessageBytes
		}
	}
	return channels
}

// Receive implements p2p.Reactor.
func (f *messageFilter) Receive(envelope p2p.Envelope) {
	switch message := envelope.Message.(type) {
	case *cmtcons.Vote:
		if message.Vote != nil && f.admitVote(envelope.Src, message.Vote) && f.confirmSet() {
			f.Reactor.Receive(envelope)
		}
	case *cmtcons.Proposal:
		proposal, err := types.ProposalFromProto(&message.Proposal)
		if err == nil && waitForQuota(envelope.Src, f.getLimiters(envelope.Src).messages) {
			f.receiveProposal(envelope.Src, proposal)
		}
	case *cmtcons.BlockPart:
		f.receivePart(envelope.Src, message)
	default:
		f.Reactor.Receive(envelope)
	}
}

func (f *messageFilter) getLimiters(sender p2p.Peer) *senderLimiters {
	limiters, _ := f.limiters.LoadOrStore(sender.ID(), &senderLimiters{
		messages:        rate.NewLimiter(loggedMessagesPerSecond, loggedMessageBurst),
		unexpectedVotes: rate.NewLimiter(unexpectedVotesPerSecond, unexpectedVoteBurst),
	})
	return limiters.(*senderLimiters)
}

// waitForQuota returns false if the connection closes first.
func waitForQuota(sender p2p.Peer, limiter *rate.Limiter) bool {
	delay := limiter.Reserve().Delay()
	if delay == 0 {
		return true
	}
	select {
	case <-time.After(delay):
		return true
	case <-sender.Quit():
		return false
	}
}

// admitVote reports whether the state machine may have a use for received. CometBFT sends each vote once, so one
// beyond a quota is delayed and not dropped.
func (f *messageFilter) admitVote(sender p2p.Peer, received *cmtproto.Vote) bool {
	limiters := f.getLimiters(sender)
	vote, err := types.VoteFromProto(received)
	if !waitForQuota(sender, limiters.messages) || err != nil || vote.ValidateBasic() != nil ||
		len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return false
	}
	round := f.getRoundState()
	getPeerState(sender).SetHasVoteFromPeer(vote, round.Height, round.Validators.Size(), round.LastCommit.Size())
	validators, votes := findVoteSet(vote, round)
	if validators == nil || int(vote.ValidatorIndex) >= validators.Size() {
		return false
	}
	existing := votes.GetByIndex(vote.ValidatorIndex)
	if (existing != nil && existing.BlockID.Equals(vote.BlockID)) ||
		vote.Verify(f.chainID, validators.Validators[vote.ValidatorIndex].PubKey) != nil {
		return false
	}
	return (votes != nil && existing == nil) || waitForQuota(sender, limiters.unexpectedVotes)
}

// findVoteSet returns nil validators if the state machine would ignore vote, and nil votes if it does not track its round.
func findVoteSet(vote *types.Vote, round *cstypes.RoundState) (validators *types.ValidatorSet, votes *types.VoteSet) {
	isPrecommit := vote.Type == cmtproto.PrecommitType
	switch {
	case vote.Height == round.Height && isPrecommit:
		return round.Validators, round.Votes.Precommits(vote.Round)
	case vote.Height == round.Height:
		return round.Validators, round.Votes.Prevotes(vote.Round)
	case vote.Height == round.Height-1 && isPrecommit && vote.Round == round.LastCommit.GetRound() &&
		round.Step == cstypes.RoundStepNewHeight:
		return round.LastValidators, round.LastCommit
	default:
		return nil, nil
	}
}

func (f *messageFilter) receiveProposal(sender p2p.Peer, proposal *types.Proposal) {
	maxPartCount := (f.getMaxBlockBytes()-1)/int(types.BlockPartSizeBytes) + 1
	if int(proposal.BlockID.PartSetHeader.Total) > maxPartCount {
		return
	}
	getPeerState(sender).SetHasProposal(proposal)
	round := f.getRoundState()
	if round.Proposal != nil || !isProposalOfRound(proposal, round) || proposal.POLRound >= proposal.Round {
		return
	}
	signedBytes := types.ProposalSignBytes(f.chainID, proposal.ToProto())
	if !round.Validators.GetProposer().PubKey.VerifySignature(signedBytes, proposal.Signature) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.proposal == nil || cmtconsensus.CompareHRS(proposal.Height, proposal.Round, 0, f.proposal.Height,
		f.proposal.Round, 0) > 0 {
		f.proposal = proposal
		message := &cmtcons.Proposal{Proposal: *proposal.ToProto()}
		f.Reactor.Receive(p2p.Envelope{Src: sender, ChannelID: cmtconsensus.DataChannel, Message: message})
	}
}

func isProposalOfRound(proposal *types.Proposal, round *cstypes.RoundState) bool {
	return proposal != nil && proposal.Height == round.Height && proposal.Round == round.Round
}
