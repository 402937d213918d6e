package consensus

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/merkle"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestValidProposalGetsAVote(t *testing.T) {
	t.Parallel()
	for _, itemSize := range []uint32{1, 2 * types.BlockPartSizeBytes} {
		f := startVoter(t, 2)
		block := f.buildBlock(itemSize)
		f.sendProposal(0, block, f.encodeBlock(block))
		require.EqualValues(t, block.Hash(), f.waitForVote(0, cmtproto.PrevoteType))
	}
}

// A twin has the hash of the block that the other validators commit, but other bytes.
func TestValidatorThatIsSentATwinCommitsTheOriginal(t *testing.T) {
	t.Parallel()
	unknownField := []byte{15 << 3, 1}
	for name, test := range map[string]struct {
		height      int
		alterCommit func(*cmtproto.Commit)
		suffix      []byte
	}{
		"unknown field":            {2, func(*cmtproto.Commit) {}, unknownField},
		"last commit round":        {2, func(commit *cmtproto.Commit) { commit.Round++ }, nil},
		"last commit height":       {2, func(commit *cmtproto.Commit) { commit.Height++ }, nil},
		"last commit block ID":     {2, func(commit *cmtproto.Commit) { commit.BlockID.PartSetHeader.Total++ }, nil},
		"round at the first block": {1, func(commit *cmtproto.Commit) { commit.Round++ }, nil},
	} {
		for _, itemSize := range []uint32{1, 2 * types.BlockPartSizeBytes} {
			t.Run(fmt.Sprint(name, " with item size ", itemSize), func(t *testing.T) {
				t.Parallel()
				f := startVoter(t, test.height)
				block := f.buildBlock(itemSize)
				message, err := block.ToProto()
				require.NoError(t, err)
				test.alterCommit(message.LastCommit)
				twin, err := types.BlockFromProto(message)
				require.NoError(t, err)
				require.Equal(t, block.Hash(), twin.Hash())
				f.sendProposal(0, twin, append(f.encodeBlock(twin), test.suffix...))
				f.requireOriginalIsCommitted(block)
			})
		}
	}
}

// An empty last part gives the same bytes another part set hash. Block sync could not verify a commit of it.
func TestTwinWithAnEmptyLastPartIsDiscarded(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 2)
	const partSize = types.BlockPartSizeBytes
	block := f.buildBlock(2*partSize - uint32(len(f.encodeBlock(f.buildBlock(partSize)))))
	contents := [][]byte{f.encodeBlock(block), {}}
	require.Len(t, contents[0], int(partSize))
	root, proofs := merkle.ProofsFromByteSlices(contents)
	parts := types.NewPartSetFromHeader(types.PartSetHeader{Total: 2, Hash: root})
	for index, proof := range proofs {
		_, err := parts.AddPart(&types.Part{Index: uint32(index), Bytes: contents[index], Proof: *proof})
		require.NoError(t, err)
	}
	f.proposeParts(0, block, parts)
	f.requireOriginalIsCommitted(block)
}

// requireOriginalIsCommitted has the other validators commit block, after the voter was sent its twin.
func (f *voterFixture) requireOriginalIsCommitted(block *types.Block) {
	require.Eventually(f.t, func() bool {
		return f.hasLogged("discarded malformed proposal")
	}, time.Minute, 5*time.Millisecond)

	parts := types.NewPartSetFromData(f.encodeBlock(block), types.BlockPartSizeBytes)
	blockID := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	f.sendVotes(cmtproto.PrevoteType, blockID)
	f.sendVotes(cmtproto.PrecommitType, blockID)
	require.Empty(f.t, f.waitForVote(0, cmtproto.PrecommitType), "the voter must not hold a block with that hash")
	require.Eventually(f.t, func() bool {
		f.sendParts(0, parts)
		return f.chain.LatestHeight() == uint64(block.Height)
	}, time.Minute, 50*time.Millisecond)
}

func TestUnexpectedPartsAreNotLogged(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.sendParts(0, types.NewPartSetFromData(make([]byte, maxTestBlockBytes), types.BlockPartSizeBytes))
	oversized := f.buildBlock(maxTestBlockBytes)
	f.sendProposal(0, oversized, f.encodeBlock(oversized))
	// The channel is ordered, and the log is synced before the vote.
	block := f.buildBlock(1)
	f.sendProposal(0, block, f.encodeBlock(block))
	require.EqualValues(t, block.Hash(), f.waitForVote(0, cmtproto.PrevoteType))
	log, err := os.Stat(f.chain.wal.path)
	require.NoError(t, err)
	require.Less(t, log.Size(), int64(types.BlockPartSizeBytes))
}

func TestForgedAndRepeatedVotesAreNotLogged(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	block := f.buildBlock(1)
	blockID := f.sendProposal(0, block, f.encodeBlock(block))
	sender := f.getProposer(0)
	valid := f.buildVote(sender, 0, cmtproto.PrecommitType, blockID)
	f.sendVote(valid)
	require.Eventually(t, func() bool { return f.chain.FindLatestVote(sender.PubKey.Bytes()) != nil }, time.Minute, 5*time.Millisecond)
	for _, alterVote := range []func(*cmtproto.Vote){
		func(*cmtproto.Vote) {},
		func(vote *cmtproto.Vote) { vote.Type = cmtproto.PrevoteType },
		func(vote *cmtproto.Vote) { vote.Height++ },
		func(vote *cmtproto.Vote) { vote.Round = 9 },
		func(vote *cmtproto.Vote) { vote.ValidatorIndex = 99 },
		func(vote *cmtproto.Vote) { vote.BlockID = cmtproto.BlockID{} },
		func(vote *cmtproto.Vote) { vote.ExtensionSignature = []byte{1} },
	} {
		altered := *valid
		alterVote(&altered)
		for range 100 {
			f.sendVote(&altered)
		}
	}
	// The vote channel is ordered, and the log is synced before the precommit.
	f.sendVotes(cmtproto.PrevoteType, blockID)
	f.waitForVote(0, cmtproto.PrecommitType)

	contents, err := os.ReadFile(f.chain.wal.path)
	require.NoError(t, err)
	require.Equal(t, 1, bytes.Count(contents, valid.Signature))
}

func TestValidVotesOfDistantRoundsAreRateLimited(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	block := f.buildBlock(1)
	blockID := f.sendProposal(0, block, f.encodeBlock(block))
	startedAt := time.Now()
	for round := range int32(unexpectedVoteBurst + 2*unexpectedVotesPerSecond) {
		f.sendVote(f.buildVote(f.getProposer(0), 10+round, cmtproto.PrevoteType, blockID))
	}
	f.sendVotes(cmtproto.PrevoteType, blockID)
	f.waitForVote(0, cmtproto.PrecommitType)
	require.Greater(t, time.Since(startedAt), 1900*time.Millisecond)
}
