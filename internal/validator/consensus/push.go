package consensus

import (
	"bytes"
	"context"
	"sync"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// subscribeToEvents indexes every vote and pushes the local validator's messages until events stops.
// The state machine waits for this subscriber, which therefore never blocks.
func (e *engine) subscribeToEvents(events *types.EventBus, group *sync.WaitGroup) error {
	votes, err := events.SubscribeUnbuffered(context.Background(), "engine", types.EventQueryVote)
	if err != nil {
		return err
	}
	proposals, err := events.SubscribeUnbuffered(context.Background(), "engine", types.EventQueryCompleteProposal)
	if err != nil {
		return err
	}
	localAddress := cmted25519.PrivKey(e.options.Network.PrivateKey).PubKey().Address()
	group.Go(func() {
		for {
			select {
			case message := <-votes.Out():
				event, _ := message.Data().(types.EventDataVote)
				e.pacer.recordActivity(event.Vote.Height)
				e.chain.votes.addVote(event.Vote.ToProto())
				if bytes.Equal(event.Vote.ValidatorAddress, localAddress) {
					e.pushVote(event.Vote)
				}
			case <-proposals.Out():
				go e.pushLocalProposal(localAddress)
			case <-votes.Canceled():
				return
			}
		}
	})
	return nil
}

func (e *engine) pushVote(vote *types.Vote) {
	envelope := p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}}
	for _, peer := range e.network.peers.Peers().Copy() {
		if state := getPeerState(peer); state != nil && state.GetHeight() == vote.Height && peer.TrySend(envelope) {
			state.SetHasVote(vote)
		}
	}
}

func (e *engine) pushLocalProposal(localAddress []byte) {
	round := e.machine.GetRoundState()
	if round.Proposal == nil || round.ProposalBlock == nil ||
		!bytes.Equal(round.ProposalBlock.ProposerAddress, localAddress) {
		return
	}
	for _, peer := range e.network.peers.Peers().Copy() {
		if state := getPeerState(peer); state != nil {
			go e.pushProposal(round, state)
		}
	}
}

func (e *engine) pushProposal(round *cstypes.RoundState, state *cmtconsensus.PeerState) {
	peerRound := state.GetRoundState()
	if peerRound.Height != round.Height || peerRound.Round != round.Round || peerRound.Proposal {
		return
	}
	state.SendProposalSetHasProposal(e.machine.Logger, round, peerRound)
	for index := range int(round.ProposalBlockParts.Total()) {
		if state.GetRoundState().ProposalBlockParts.GetIndex(index) {
			continue
		}
		if !state.SendPartSetHasPart(round.ProposalBlockParts.GetPart(index), peerRound) {
			return
		}
	}
}
