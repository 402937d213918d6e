package consensus

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/protocol"
)

// chainFixture signs blocks for a set of four validators. As an Application, it raises the first
// validator's power at every height.
type chainFixture struct {
	Application
	t           testing.TB
	genesis     protocol.ValidatorSet
	keys        map[string]types.PrivValidator
	finalizeErr error
	padding     []byte // of each block
	log         *os.File
	// unavailableCount is the number of further calls of FinalizeBlock that lack a body.
	unavailableCount int
	// waitForSetConfirmation is the option of the next engine.
	waitForSetConfirmation func(context.Context) error
}

func newChainFixture(t testing.TB) *chainFixture {
	set, keys := types.RandValidatorSet(4, 10)
	f := &chainFixture{t: t, genesis: convertValidatorSet(set), keys: make(map[string]types.PrivValidator)}
	for index, member := range set.Validators {
		f.keys[string(member.Address)] = keys[index]
	}
	var err error
	f.log, err = os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.log.Close()) })
	return f
}

func (f *chainFixture) getMembers(height uint64) protocol.ValidatorSet {
	members := append(protocol.ValidatorSet(nil), f.genesis...)
	members[0].Power += height
	return members
}

func (f *chainFixture) FinalizeBlock(_ context.Context, decision Decision) (Outcome, error) {
	if f.unavailableCount > 0 {
		f.unavailableCount--
		return Outcome{}, bodies.ErrUnavailable
	}
	return Outcome{Validators: f.getMembers(decision.Height), RetainHeight: decision.Height - 1}, f.finalizeErr
}

func (f *chainFixture) openChain() *Chain {
	chain, err := OpenChain(ChainOptions{
		Directory: f.t.TempDir(), ChainID: "kestrel", GenesisTime: time.Unix(1000, 0), GenesisValidators: f.genesis,
		LockedBlockDirectory: f.t.TempDir(), OnFailure: func(err error) { f.t.Error(err) }, Logger: slog.New(slog.NewTextHandler(f.log, nil)),
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, chain.Close()) })
	return chain
}

func (f *chainFixture) buildNextBlock(chain *Chain) *CommittedBlock {
	state, err := chain.loadState()
	require.NoError(f.t, err)
	lastCommit := new(types.Commit)
	if state.LastBlockHeight > 0 {
		lastCommit = chain.blocks.Load().LoadSeenCommit(state.LastBlockHeight)
	}
	items := types.Txs{{1}, append([]byte{2}, f.padding...)}
	block, err := state.MakeBlock(state.LastBlockHeight+1, items, lastCommit, nil, state.Validators.GetProposer().Address)
	require.NoError(f.t, err)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(f.t, err)
	var signers []types.PrivValidator
	for _, member := range state.Validators.Validators {
		signers = append(signers, f.keys[string(member.Address)])
	}
	votes := types.NewVoteSet(state.ChainID, block.Height, 0, cmtproto.PrecommitType, state.Validators)
	commit, err := types.MakeExtCommit(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, block.Height, 0, votes, signers, block.Time.Add(time.Second), false)
	require.NoError(f.t, err)
	return &CommittedBlock{block: block, parts: parts, commit: commit.ToCommit()}
}

func (f *chainFixture) appendBlocks(chain *Chain, count int) *Chain {
	for range count {
		require.NoError(f.t, chain.ApplyBlock(f.t.Context(), f, f.buildNextBlock(chain)))
	}
	return chain
}

func (f *chainFixture) transferBlock(chain *Chain, height uint64) *CommittedBlock {
	encoded, err := chain.encodeCommittedBlock(height)
	require.NoError(f.t, err)
	decoded, err := DecodeCommittedBlock(encoded)
	require.NoError(f.t, err)
	return decoded
}

func TestRangeOfAStoredBlockIsReadWithoutTheRest(t *testing.T) {
	f := newChainFixture(t)
	f.padding = make([]byte, 4<<20)
	_, _ = rand.Read(f.padding)
	chain := f.appendBlocks(f.openChain(), 1)
	require.True(t, bytes.Equal(f.padding, f.transferBlock(chain, 1).block.Txs[1][1:]))
	encoded, err := chain.encodeCommittedBlock(1)
	require.NoError(t, err)
	buffer := make([]byte, 100_000)
	for _, offset := range []int{0, 7, 1 << 20, len(encoded) - len(buffer)} {
		alloctest.RequireAtMost(t, 1<<20, func() {
			reader, err := chain.OpenCommittedBlock(1)
			require.NoError(t, err)
			_, err = reader.ReadAt(buffer, int64(offset))
			require.NoError(t, err)
		})
		require.True(t, bytes.HasPrefix(encoded[offset:], buffer), "offset %d", offset)
	}
}

func TestDataOfAnotherChainIDIsRefused(t *testing.T) {
	options := newChainFixture(t).openChain().options
	options.Directory = t.TempDir()
	chain, err := OpenChain(options)
	require.NoError(t, err)
	require.NoError(t, chain.Close())
	options.ChainID = "kestre.other"
	_, err = OpenChain(options)
	require.ErrorContains(t, err, "not created from the genesis")
}

func TestAnchorReproducesTheProposerSchedule(t *testing.T) {
	f := newChainFixture(t)
	source := f.appendBlocks(f.openChain(), 8)
	restored := f.appendBlocks(f.openChain(), 1)
	anchor := f.transferBlock(source, 5)
	decision, err := restored.VerifyAnchor(anchor, f.getMembers(3))
	require.NoError(t, err)
	require.NoError(t, restored.ResetToAnchor(anchor, f.getMembers(decision.Height)))
	require.EqualValues(t, 5, restored.EarliestHeight())
	// Each later header commits to the priorities, so it applies only if they are exact.
	for height := uint64(6); height <= 8; height++ {
		require.NoError(t, restored.ApplyBlock(t.Context(), f, f.transferBlock(source, height)))
	}
	f.appendBlocks(restored, 2*pruneInterval)
	require.EqualValues(t, 2*pruneInterval-1, restored.EarliestHeight())
	_, err = restored.encodeCommittedBlock(restored.EarliestHeight() - 1)
	require.Error(t, err)
}

func TestAlteredAnchorIsRejected(t *testing.T) {
	f := newChainFixture(t)
	source := f.appendBlocks(f.openChain(), 5)
	other := newChainFixture(t)
	foreign := other.transferBlock(other.appendBlocks(other.openChain(), 5), 5)
	for name, alter := range map[string]func(*CommittedBlock){
		"proposer priority": func(b *CommittedBlock) { b.nextValidators.Validators[0].ProposerPriority++ },
		"next validators":   func(b *CommittedBlock) { b.nextValidators.Validators[0].VotingPower++ },
		"last signature":    func(b *CommittedBlock) { b.commit.Signatures[3].Signature[0] ^= 1 },
		"no quorum": func(b *CommittedBlock) {
			copy(b.commit.Signatures, []types.CommitSig{types.NewCommitSigAbsent(), types.NewCommitSigAbsent()})
		},
		"commit of a parent": func(b *CommittedBlock) { b.commit = b.block.LastCommit },
		"untrusted set":      func(b *CommittedBlock) { *b = *foreign },
	} {
		anchor := f.transferBlock(source, 5)
		alter(anchor)
		_, err := source.VerifyAnchor(anchor, f.getMembers(3))
		require.ErrorIs(t, err, ErrInvalidBlock, name)
	}
}

func TestUnverifiedBlockIsNotStored(t *testing.T) {
	f := newChainFixture(t)
	source := f.appendBlocks(f.openChain(), 2)
	target := f.openChain()
	forged := f.transferBlock(source, 1)
	forged.commit.Signatures[0].Signature[0] ^= 1
	for _, block := range []*CommittedBlock{forged, f.transferBlock(source, 2)} {
		require.ErrorIs(t, target.ApplyBlock(t.Context(), f, block), ErrInvalidBlock)
		require.Zero(t, target.LatestHeight())
	}
}

func TestInterruptedBlockStaysPending(t *testing.T) {
	f := newChainFixture(t)
	chain := f.appendBlocks(f.openChain(), 1)
	f.finalizeErr = errors.New("interrupted")
	require.ErrorIs(t, chain.ApplyBlock(t.Context(), f, f.buildNextBlock(chain)), f.finalizeErr)
	require.EqualValues(t, 2, chain.FindLatestVote(f.genesis[0].PublicKey[:]).Height)

	f.finalizeErr = nil
	for _, expectedHeight := range []uint64{1, 2, 2} {
		progress, err := chain.LoadProgress()
		require.NoError(t, err)
		require.Equal(t, expectedHeight, progress.Height)
		require.NoError(t, chain.ApplyPendingBlock(t.Context(), f))
	}
}

func TestConflictIsCountedOnce(t *testing.T) {
	conflicts := newConflictCounter(slog.New(slog.DiscardHandler), nil)
	for _, height := range []int64{7, 7, 8} {
		vote := &types.Vote{Type: cmtproto.PrevoteType, Height: height, ValidatorAddress: []byte{1}}
		conflicts.ReportConflictingVotes(vote, vote)
	}
	require.EqualValues(t, 2, testutil.ToFloat64(conflicts.counter))
}

func FuzzCommittedBlock(fuzzer *testing.F) {
	f := newChainFixture(fuzzer)
	chain := f.appendBlocks(f.openChain(), 3)
	valid, err := chain.encodeCommittedBlock(3)
	require.NoError(fuzzer, err)
	expected := f.transferBlock(chain, 3)
	fuzzer.Add(valid)
	fuzzer.Add(protocol.AppendBytes(nil, bytes.Repeat([]byte{1<<3 | 2, 0}, 1<<18))) // empty validators
	fuzzer.Add(valid[:len(valid)/2])
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded *CommittedBlock
		var err error
		alloctest.RequireBounded(t, len(encoded), func() { decoded, err = DecodeCommittedBlock(encoded) })
		if err != nil {
			return
		}
		if _, err := chain.VerifyAnchor(decoded, f.getMembers(1)); err == nil {
			require.Equal(t, expected.block.Hash(), decoded.block.Hash())
			require.Equal(t, expected.nextValidators.Validators, decoded.nextValidators.Validators)
		}
	})
}

// failingStateStore ends the application of a block after the application's commit, and before the pruning of blocks.
type failingStateStore struct{ sm.Store }

func (failingStateStore) Save(sm.State) error { return os.ErrClosed }

func TestInterruptedPruningLeavesEveryAdvertisedBlock(t *testing.T) {
	f := newChainFixture(t)
	chain := f.appendBlocks(f.openChain(), pruneInterval-1)
	states := chain.states
	chain.states = failingStateStore{states}
	require.ErrorIs(t, chain.ApplyBlock(t.Context(), f, f.buildNextBlock(chain)), os.ErrClosed)
	f.transferBlock(chain, chain.EarliestHeight())

	chain.states = states
	require.NoError(t, chain.ApplyPendingBlock(t.Context(), f))
	require.EqualValues(t, pruneInterval-1, chain.EarliestHeight())
	f.transferBlock(chain, chain.EarliestHeight())
	prunedSets, err := chain.database.Get(getValidatorSetsKey(pruneInterval - 2))
	require.NoError(t, err)
	require.Nil(t, prunedSets)
}
