package consensus

import (
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestConnectionMissingFromThePeerSetIsReplaced(t *testing.T) {
	t.Parallel()
	f := newChainFixture(t)
	chain := f.openChain()
	state, err := chain.loadState()
	require.NoError(t, err)
	listener := state.Validators.Validators[0]
	member := state.Validators.Validators[1]
	options := f.buildNetworkOptions(listener)
	f.startEngine(chain, options)
	peers, connection := f.connectAs(member, chain, Endpoint{PublicKey: listener.PubKey.Bytes(), Address: options.ListenAddress})

	// This is what the switch does when a duplicate of connection fails.
	require.True(t, peers.(*p2p.PeerSet).Remove(connection))
	require.Eventually(t, func() bool { return !connection.IsRunning() && peers.Has(connection.ID()) }, time.Minute, 10*time.Millisecond)
}

func TestPrevotesThatPrecedeThePrevoteStepLeadToAPrecommit(t *testing.T) {
	t.Parallel()
	f := newChainFixture(t)
	chain := f.openChain()
	state, err := chain.loadState()
	require.NoError(t, err)
	// The proposer of round 1 is neither of these, so that round's propose step times out.
	voter := state.Validators.GetProposer()
	member := state.Validators.CopyIncrementProposerPriority(2).GetProposer()
	options := f.buildNetworkOptions(voter)
	f.startEngine(chain, options)
	_, connection := f.connectAs(member, chain, Endpoint{PublicKey: voter.PubKey.Bytes(), Address: options.ListenAddress})

	// One of these is the voter's own, as if from before it lost its disk.
	for index, signer := range state.Validators.Validators {
		vote, err := types.MakeVote(f.keys[string(signer.Address)], state.ChainID, int32(index), 1, 1, cmtproto.PrevoteType, types.BlockID{}, time.Now())
		require.NoError(t, err)
		require.True(t, connection.Send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()}}))
	}
	require.Eventually(t, func() bool {
		return chain.FindLatestVote(voter.PubKey.Bytes()).GetType() == cmtproto.PrecommitType
	}, time.Minute, 10*time.Millisecond)
}
