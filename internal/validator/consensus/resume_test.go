package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// The voter has precommitted height 1, and stops in each step of height 2. It keeps only its signing state and its locked
// blocks. Two other validators do not form a quorum without its earlier votes, and they send no block.
func TestEarlierVotesCountAtEachHeightAfterTheLossOfTheChain(t *testing.T) {
	t.Parallel()
	for _, lastStep := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		t.Run(lastStep.String(), func(t *testing.T) {
			t.Parallel()
			f := startVoter(t, 1)
			waitForHeight := func(height uint64) {
				require.Eventually(t, func() bool {
					progress, err := f.chain.LoadProgress()
					return err == nil && progress.Height == height
				}, time.Minute, 10*time.Millisecond, "height %d", height)
			}
			// A vote for another height is dropped, so it is repeated.
			repeatUntil := func(send func(), isDone func() bool) {
				require.Eventually(t, func() bool { send(); return isDone() }, time.Minute, 100*time.Millisecond)
			}
			buildTwoVotes := func(voteType cmtproto.SignedMsgType, blockID types.BlockID) (send func()) {
				var votes []*cmtproto.Vote
				for _, member := range f.state.Validators.Validators {
					if !member.PubKey.Equals(f.voter.PubKey) && len(votes) < 2 {
						vote := f.buildVote(member, 0, voteType, blockID)
						// The next block gets this time, so its slot has passed.
						vote.Timestamp = f.state.LastBlockTime.Add(time.Second)
						require.NoError(t, f.keys[string(member.Address)].SignVote(f.state.ChainID, vote))
						vote.ExtensionSignature = nil
						votes = append(votes, vote)
					}
				}
				return func() {
					f.sendVote(votes[0])
					f.sendVote(votes[1])
				}
			}
			hasVoted := func(voteType cmtproto.SignedMsgType) func() bool {
				return func() bool {
					latest := f.chain.FindLatestVote(f.voter.PubKey.Bytes())
					return latest.GetHeight() == 2 && latest.GetType() == voteType
				}
			}

			genesisState := f.state
			sendFirstPrecommits := buildTwoVotes(cmtproto.PrecommitType, f.lockBlock())
			sendFirstPrecommits()
			waitForHeight(1)
			var err error
			f.state, err = f.chain.loadState()
			require.NoError(t, err)
			secondState := f.state
			second := f.buildBlock(1)
			var secondID types.BlockID
			repeatUntil(func() { secondID = f.sendProposal(0, second, f.encodeBlock(second)) }, hasVoted(cmtproto.PrevoteType))
			sendSecondPrevotes := buildTwoVotes(cmtproto.PrevoteType, secondID)
			if lastStep == cmtproto.PrecommitType {
				repeatUntil(sendSecondPrevotes, hasVoted(cmtproto.PrecommitType))
			}

			f.stopVoterEngine()
			lost := f.chain
			f.chain = f.openChain()
			f.chain.lockedBlocks, err = openLockedBlockStore(lost.lockedBlocks.directory)
			require.NoError(t, err)
			require.NoError(t, os.Rename(filepath.Join(lost.options.Directory, "signing-state"), filepath.Join(f.chain.options.Directory, "signing-state")))
			f.state = genesisState
			f.startVoterEngine()
			sendFirstPrecommits()
			waitForHeight(1)

			f.state = secondState
			if lastStep == cmtproto.PrevoteType {
				repeatUntil(sendSecondPrevotes, hasVoted(cmtproto.PrevoteType))
			} else {
				repeatUntil(buildTwoVotes(cmtproto.PrecommitType, secondID), func() bool { return f.chain.LatestHeight() == 2 })
			}
		})
	}
}
