package consensus

import (
	"context"
	"os"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func (f *voterFixture) stopVoterEngine() {
	f.cancel()
	require.ErrorIs(f.t, <-f.result, context.Canceled)
}

// restartWithoutLog restarts the voter with its signing state, but without its consensus log.
func (f *voterFixture) restartWithoutLog() {
	f.stopVoterEngine()
	require.NoError(f.t, os.Remove(f.chain.wal.path))
	f.startVoterEngine()
}

// lockBlock makes the voter precommit a block of three parts in round 0.
func (f *voterFixture) lockBlock() types.BlockID {
	locked := f.buildBlock(2 * types.BlockPartSizeBytes)
	blockID := f.sendProposal(0, locked, f.encodeBlock(locked))
	f.sendVotes(cmtproto.PrevoteType, blockID)
	require.EqualValues(f.t, locked.Hash(), f.waitForVote(0, cmtproto.PrecommitType))
	return blockID
}

// All validators precommit a block and restart. Each repeats its vote, but no peer has the block to send.
func TestPrecommittedBlockIsFinalizedAfterTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	blockID := f.lockBlock()
	f.restartWithoutLog()
	f.sendVotes(cmtproto.PrecommitType, blockID)
	require.Eventually(t, func() bool { return f.chain.LatestHeight() == 1 }, 20*time.Second, 50*time.Millisecond)
}

func TestPrecommittedBlockIsFinalizedAfterARestartWithTheLog(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	blockID := f.lockBlock()
	f.stopVoterEngine()
	f.startVoterEngine()
	f.sendVotes(cmtproto.PrecommitType, blockID)
	require.Eventually(t, func() bool { return f.chain.LatestHeight() == 1 }, 20*time.Second, 50*time.Millisecond)
}

func TestLockedBlockErrorsNameTheRepair(t *testing.T) {
	t.Parallel()
	// A directory in place of a slot fails every open and read.
	damageSlot := func(f *voterFixture) (expectedStep string) {
		path := f.chain.lockedBlocks.getSlotPath(0)
		require.NoError(f.t, os.Remove(path))
		require.NoError(f.t, os.Mkdir(path, 0o700))
		return "delete " + f.chain.lockedBlocks.directory + " and start again"
	}
	t.Run("write", func(t *testing.T) {
		f := startVoter(t, 1)
		expectedStep := damageSlot(f)
		block := f.buildBlock(1)
		f.sendVotes(cmtproto.PrevoteType, f.sendProposal(0, block, f.encodeBlock(block)))
		require.ErrorContains(t, <-f.result, expectedStep)
	})
	t.Run("read and open", func(t *testing.T) {
		f := startVoter(t, 1)
		f.lockBlock()
		f.stopVoterEngine()
		expectedStep := damageSlot(f)
		result, _ := f.startEngine(f.chain, f.buildNetworkOptions(f.voter))
		require.ErrorContains(t, <-result, expectedStep)
		_, err := OpenChain(f.chain.options)
		require.ErrorContains(t, err, expectedStep)
	})
}

// Validators without the lock prevote only a proposed block. The voter is the proposer of round 2.
func TestLockedBlockIsProposedAgainAfterTheLossOfEveryLog(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	blockID := f.lockBlock()
	f.restartWithoutLog()
	f.sendRoundVotes(1, cmtproto.PrecommitType, types.BlockID{})
	f.waitForVote(2, cmtproto.PrevoteType)
	var proposed []cmtproto.BlockID
	for _, message := range f.listLoggedMessages() {
		if proposal := message.GetProposal(); proposal != nil {
			proposed = append(proposed, proposal.Proposal.BlockID)
		}
	}
	require.Equal(t, []cmtproto.BlockID{blockID.ToProto()}, proposed)
}

func TestUnsignedBlocksDoNotReplaceTheLockedOne(t *testing.T) {
	f := &voterFixture{chainFixture: newChainFixture(t)}
	f.chain = f.openChain()
	f.state = f.chain.genesisState
	store := f.chain.lockedBlocks
	var lock *cmtproto.Vote
	for itemSize, isSigned := range []bool{true, false, false, true, false, true, true} {
		block := f.buildBlock(uint32(itemSize + 1))
		parts := types.NewPartSetFromData(f.encodeBlock(block), types.BlockPartSizeBytes)
		require.NoError(t, store.saveBlock(parts, lock))
		if blockID := (types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}); isSigned {
			lock = &cmtproto.Vote{BlockID: blockID.ToProto()}
		}
		var err error
		store, err = openLockedBlockStore(store.directory)
		require.NoError(t, err)
		loaded, _, err := store.loadBlock(lock)
		require.NoError(t, err)
		require.EqualValues(t, lock.BlockID.Hash, loaded.Hash())
	}
}
