package consensus

import (
	"sync"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"golang.org/x/time/rate"
)

const (
	// maxSmallMessageBytes bounds every message but a block part. CometBFT allows 1 MB for all.
	maxSmallMessageBytes = 4 << 10
	maxPartMessageBytes  = int(types.BlockPartSizeBytes) + maxSmallMessageBytes
	// Votes and proposals beyond this rate wait on their sender's connection. An honest peer sends
	// fewer than three per validator and round.
	loggedMessagesPerSecond = 500
	loggedMessageBurst      = 2000
)

// messageFilter stands between the connections and CometBFT's reactor, which writes every vote,
// proposal and block part to its log before it verifies any. The filter verifies proposals and parts
// first, and limits the size and rate of votes. It runs on the sender's connection, so a sender that
// causes work delays only itself.
type messageFilter struct {
	p2p.Reactor
	chainID string
	logger  cmtlog.Logger
	// getRoundState is at least as new as the state for which an honest peer selected its message.
	getRoundState    func() *cstypes.RoundState
	getMaxBlockBytes func() int

	// limiters maps p2p.ID to *rate.Limiter. It survives a reconnection, and only authorized keys connect.
	limiters sync.Map

	// mutex is held while a proposal or part is passed on, so the reactor sees them in the filter's order.
	mutex sync.Mutex
	// proposal is the first correctly signed one of the latest round that had any.
	proposal *types.Proposal
	assembly *blockAssembly
}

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
		if len(message.Vote.GetExtension()) == 0 && f.waitForQuota(envelope.Src) {
			f.Reactor.Receive(envelope)
		}
	case *cmtcons.Proposal:
		if proposal, err := types.ProposalFromProto(&message.Proposal); err == nil && f.waitForQuota(envelope.Src) {
			f.receiveProposal(envelope.Src, proposal)
		}
	case *cmtcons.BlockPart:
		f.receivePart(envelope.Src, message)
	default:
		f.Reactor.Receive(envelope)
	}
}

// waitForQuota returns false if the connection closes first.
func (f *messageFilter) waitForQuota(sender p2p.Peer) bool {
	limiter, _ := f.limiters.LoadOrStore(sender.ID(), rate.NewLimiter(loggedMessagesPerSecond, loggedMessageBurst))
	delay := limiter.(*rate.Limiter).Reserve().Delay()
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
