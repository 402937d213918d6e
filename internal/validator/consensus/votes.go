package consensus

import (
	"crypto/ed25519"
	"slices"
	"sync"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// maxIndexedCommits bounds the reads of a start while a member is absent.
const maxIndexedCommits = 4096

// voteIndex holds the latest verified vote of each key that has been a validator since the start.
// A returning validator compares it with its own signing state.
type voteIndex struct {
	mutex     sync.Mutex
	byAddress map[string]*cmtproto.Vote
}

func (i *voteIndex) addVote(vote *cmtproto.Vote) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.byAddress == nil {
		i.byAddress = make(map[string]*cmtproto.Vote)
	}
	latest := i.byAddress[string(vote.ValidatorAddress)]
	if latest == nil || signer.GetVotePosition(vote).IsAfter(signer.GetVotePosition(latest)) {
		i.byAddress[string(vote.ValidatorAddress)] = vote
	}
}

func (i *voteIndex) addCommit(commit *types.Commit) {
	for index, signature := range commit.Signatures {
		if signature.BlockIDFlag != types.BlockIDFlagAbsent {
			i.addVote(commit.GetVote(int32(index)).ToProto())
		}
	}
}

// FindLatestVote returns the latest vote of publicKey that this validator has seen, or nil.
func (c *Chain) FindLatestVote(publicKey ed25519.PublicKey) *cmtproto.Vote {
	c.votes.mutex.Lock()
	defer c.votes.mutex.Unlock()
	return c.votes.byAddress[string(cmted25519.PubKey(publicKey).Address())]
}

// indexStoredCommits adds stored commits, newest first, until each of members has a vote. A commit needs only a
// quorum, so the latest one may lack a validator that has voted at every height.
func (c *Chain) indexStoredCommits(members *types.ValidatorSet) {
	lacksVote := func(member *types.Validator) bool { return c.FindLatestVote(member.PubKey.Bytes()) == nil }
	for depth := range min(c.LatestHeight(), maxIndexedCommits) {
		commit := c.blocks.Load().LoadSeenCommit(int64(c.LatestHeight() - depth))
		if commit == nil {
			return
		}
		c.votes.addCommit(commit)
		if !slices.ContainsFunc(members.Validators, lacksVote) {
			return
		}
	}
}

// indexLoggedVotes adds the votes for the undecided height that were received before the start.
// The log holds them unverified.
func (c *Chain) indexLoggedVotes(state sm.State) error {
	return c.wal.visitMessagesAfter(state.LastBlockHeight, func(logged *cmtconsensus.TimedWALMessage) error {
		message, err := cmtconsensus.WALToProto(logged.Msg)
		if err != nil || message.GetMsgInfo() == nil {
			return err
		}
		vote := message.GetMsgInfo().Msg.GetVote().GetVote()
		_, voter := state.Validators.GetByAddress(vote.GetValidatorAddress())
		if voter != nil && IsVoteSignedBy(vote, state.ChainID, voter.PubKey.Bytes()) {
			c.votes.addVote(vote)
		}
		return nil
	})
}

// IsVoteSignedBy reports whether vote is well formed and signed by publicKey for chainID.
func IsVoteSignedBy(vote *cmtproto.Vote, chainID string, publicKey ed25519.PublicKey) bool {
	if vote == nil {
		return false
	}
	decoded, err := types.VoteFromProto(vote)
	return err == nil && decoded.ValidateBasic() == nil && decoded.Verify(chainID, cmted25519.PubKey(publicKey)) == nil
}
