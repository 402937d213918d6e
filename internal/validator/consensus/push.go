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

// subscribeToEvents indexes every vote and pushes the local validator's votes until events stops.
// The state machine waits for this subscriber, which therefore never blocks.
func (e *engine) subscribeToEvents(events *types.EventBus, group *sync.WaitGroup) error {
	votes, err := events.SubscribeUnbuffered(context.Background(), "engine", types.EventQueryVote)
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

// pushLocalProposal sends the round's complete proposal if the local validator has signed it. The state machine calls it
// with its mutex held, which it does not release before its prevote is durable.
func (e *engine) pushLocalProposal() {
	round := new(e.machine.RoundState)
	if round.Proposal == nil || !e.isLocalKey(round.Validators.GetProposer().PubKey.Bytes()) {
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
