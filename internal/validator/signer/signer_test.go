package signer

import (
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

const ledgerID = "kestrel"

func openSigner(t *testing.T, directory string) *Signer {
	t.Helper()
	signer, err := Open(filepath.Join(directory, StateFileName), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(func() { _ = signer.Close() })
	return signer
}

func openInitializedSigner(t *testing.T) *Signer {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, Initialize(directory))
	return openSigner(t, directory)
}

func newBlockID(seed byte) cmtproto.BlockID {
	hash := [32]byte{seed}
	return cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}}
}

func newPrevote(height int64, round int32, blockSeed byte) *cmtproto.Vote {
	return &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Round: round, BlockID: newBlockID(blockSeed), Timestamp: time.Now().UTC()}
}

func TestRestartedSignerRepeatsButNeverContradictsAVote(t *testing.T) {
	directory := t.TempDir()
	original := newPrevote(5, 1, 1)
	require.NoError(t, openSigner(t, directory).SignVote(ledgerID, original))

	signer := openSigner(t, directory)
	require.True(t, signer.privateKey.PubKey().VerifySignature(types.VoteSignBytes(ledgerID, original), original.Signature))
	require.Equal(t, original, signer.LatestVote())
	repeated := newPrevote(5, 1, 1)
	require.NoError(t, signer.SignVote(ledgerID, repeated))
	require.Equal(t, original, repeated)
	for _, refused := range []*cmtproto.Vote{newPrevote(5, 1, 2), newPrevote(5, 0, 1), newPrevote(4, 9, 1)} {
		require.Error(t, signer.SignVote(ledgerID, refused))
		require.Nil(t, refused.Signature)
	}
	require.Error(t, signer.SignProposal(ledgerID, &cmtproto.Proposal{Height: 5, Round: 1, BlockID: newBlockID(1)}))
	require.NoError(t, signer.SignVote(ledgerID, newPrevote(5, 2, 2)))
}

func TestSignerSignsOneProposalPerRound(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	original := &cmtproto.Proposal{Height: 5, BlockID: newBlockID(1), Timestamp: time.Unix(1, 0).UTC()}
	repeated := &cmtproto.Proposal{Height: 5, BlockID: newBlockID(1), Timestamp: time.Unix(2, 0).UTC()}
	require.NoError(t, signer.SignProposal(ledgerID, original))
	require.NoError(t, signer.SignProposal(ledgerID, repeated))
	require.Equal(t, original, repeated)
	require.Error(t, signer.SignProposal(ledgerID, &cmtproto.Proposal{Height: 5, BlockID: newBlockID(2)}))
	require.Nil(t, signer.LatestVote())
}

func TestTornWriteLeavesThePreviousState(t *testing.T) {
	directory := t.TempDir()
	signer := openSigner(t, directory)
	for height := range int64(4) {
		require.NoError(t, signer.SignVote(ledgerID, newPrevote(height+1, 0, 1)))
	}
	require.NoError(t, os.Truncate(filepath.Join(directory, StateFileName), slotBytes+20))
	require.Equal(t, Position{3, 0, StepPrevote}, openSigner(t, directory).Position())
}

func TestFailedWriteReleasesNoSignature(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	var failure error
	signer.onFailure = func(err error) { failure = err }
	require.NoError(t, signer.Close())
	vote := newPrevote(1, 0, 1)
	require.Error(t, signer.SignVote(ledgerID, vote))
	require.Nil(t, vote.Signature)
	require.ErrorIs(t, failure, os.ErrClosed)
}

func TestPolicySignsNothingThroughTipPlusTwo(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	policy := NewSigningPolicy(signer, 0)
	for index, expected := range []SigningDecision{DecisionFenced, DecisionFenced, DecisionFencePassed} {
		decision, err := policy.EvaluateObservation(Observation{Height: 10 + int64(index)})
		require.NoError(t, err)
		require.Equal(t, expected, decision)
	}
	require.Error(t, signer.SignVote(ledgerID, newPrevote(12, 100, 1)))
	require.NoError(t, signer.SignVote(ledgerID, newPrevote(13, 0, 1)))
}

func TestPolicyResumesOnlyANeededSignerWithUsableState(t *testing.T) {
	prevote := Position{11, 0, StepPrevote}
	precommit := Position{11, 0, StepPrecommit}
	for name, test := range map[string]struct {
		local          Position
		observation    Observation
		overrideHeight int64
		expected       SigningDecision
	}{
		"not needed":                        {prevote, Observation{LatestVote: prevote}, 11, DecisionFenced},
		"current state":                     {precommit, Observation{IsNeeded: true, LatestVote: prevote}, 0, DecisionResumed},
		"state older than a vote":           {prevote, Observation{IsNeeded: true, LatestVote: precommit}, 0, DecisionUnusable},
		"new state that no quorum recorded": {Position{}, Observation{IsNeeded: true}, 0, DecisionUnusable},
		"new state at the first height":     {Position{}, Observation{IsNeeded: true, IsFirstHeight: true, IsFirstState: true}, 0, DecisionResumed},
		"second state at the first height":  {Position{}, Observation{IsNeeded: true, IsFirstHeight: true}, 0, DecisionUnusable},
		"first state at a later height":     {Position{}, Observation{IsNeeded: true, IsFirstState: true}, 0, DecisionUnusable},
		"initialized again after a vote":    {Position{}, Observation{IsNeeded: true, IsFirstHeight: true, IsFirstState: true, LatestVote: prevote}, 0, DecisionUnusable},
		"override of another height":        {Position{}, Observation{IsNeeded: true}, 10, DecisionUnusable},
		"override":                          {Position{}, Observation{IsNeeded: true, LatestVote: prevote}, 11, DecisionOverridden},
	} {
		t.Run(name, func(t *testing.T) {
			signer := openInitializedSigner(t)
			require.NoError(t, signer.excludeThrough(test.local))
			test.observation.Height = 10
			decision, err := NewSigningPolicy(signer, test.overrideHeight).EvaluateObservation(test.observation)
			require.NoError(t, err)
			require.Equal(t, test.expected, decision)
			if decision.AllowsSigning() {
				require.False(t, test.observation.LatestVote.IsAfter(signer.Position()), "a vote that peers hold must not be signed again")
			}
		})
	}
}

func TestPolicyRemembersALaterVote(t *testing.T) {
	signer := openSigner(t, t.TempDir())
	require.NoError(t, signer.SignVote(ledgerID, newPrevote(3, 0, 1)))
	policy := NewSigningPolicy(signer, 0)
	for _, latestVote := range []Position{{11, 0, StepPrevote}, {}} {
		decision, err := policy.EvaluateObservation(Observation{Height: 10, IsNeeded: true, LatestVote: latestVote})
		require.NoError(t, err)
		require.Equal(t, DecisionUnusable, decision)
	}
}

func TestLockOutlivesLaterMessagesAndIsDerivedFromVersion1(t *testing.T) {
	directory := t.TempDir()
	precommit := newPrevote(5, 0, 1)
	precommit.Type = cmtproto.PrecommitType
	message, err := precommit.Marshal()
	require.NoError(t, err)
	slot := make([]byte, slotBytes)
	header := slotHeader{Version: 1, StateID: [32]byte{1}, Position: GetVotePosition(precommit), MessageLength: uint16(len(message))}
	messageStart, err := binary.Encode(slot, binary.BigEndian, header)
	require.NoError(t, err)
	copy(slot[messageStart:], message)
	binary.BigEndian.PutUint32(slot[checksumStart:], crc32.ChecksumIEEE(slot[:checksumStart]))
	require.NoError(t, os.WriteFile(filepath.Join(directory, StateFileName), slot, 0o600))

	signer := openSigner(t, directory)
	require.Equal(t, precommit, signer.LatestVote())
	require.NoError(t, signer.SignVote(ledgerID, newPrevote(5, 1, 1)))
	require.NoError(t, signer.SignVote(ledgerID, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 5, Round: 1}))
	require.Equal(t, precommit, openSigner(t, directory).LatestLock())
}

func TestPolicyResumesALateFirstStateUnlessAnyPeerHasContradictedIt(t *testing.T) {
	late := Observation{Height: 10, IsNeeded: true, IsFirstState: true, IsOnlyState: true}
	for expected, earlier := range map[SigningDecision]Observation{
		DecisionResumed:  {Height: 10, IsOnlyState: true},
		DecisionUnusable: {Height: 10},
	} {
		policy := NewSigningPolicy(openInitializedSigner(t), 0)
		_, err := policy.EvaluateObservation(earlier)
		require.NoError(t, err)
		decision, err := policy.EvaluateObservation(late)
		require.NoError(t, err)
		require.Equal(t, expected, decision)
	}
}

func TestVotesOfTwoRoundsOutliveAProposalAndARestart(t *testing.T) {
	directory := t.TempDir()
	signer := openSigner(t, directory)
	var expected []*cmtproto.Vote
	for round := range int32(3) {
		for _, voteType := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
			vote := newPrevote(5, round, 1)
			vote.Type = voteType
			require.NoError(t, signer.SignVote(ledgerID, vote))
			expected = append([]*cmtproto.Vote{vote}, expected...)
		}
	}
	require.NoError(t, signer.SignProposal(ledgerID, &cmtproto.Proposal{Height: 5, Round: 3, BlockID: newBlockID(1)}))
	require.Equal(t, expected[:4], openSigner(t, directory).ListRecentVotes())
}
