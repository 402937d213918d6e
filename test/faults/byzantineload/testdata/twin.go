package consensus

import (
	"crypto/ed25519"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// selectProposal gives one peer per height a twin: a block with the same hash and another last commit.
func (e *engine) selectProposal(round *cstypes.RoundState, peer p2p.Peer) *cstypes.RoundState {
	peers := e.network.peers.Peers().Copy()
	message, err := round.ProposalBlock.ToProto()
	if err != nil || len(peers) == 0 || peers[int(round.Height)%len(peers)] != peer {
		return round
	}
	message.LastCommit.Round++
	encoded, err := message.Marshal()
	if err != nil {
		return round
	}
	twin := *round
	twin.ProposalBlockParts = types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	proposal := *round.Proposal
	proposal.BlockID.PartSetHeader = twin.ProposalBlockParts.Header()
	signedBytes := types.ProposalSignBytes(e.chain.options.ChainID, proposal.ToProto())
	proposal.Signature = ed25519.Sign(e.options.Network.PrivateKey, signedBytes)
	twin.Proposal = &proposal
	return &twin
}
