package catchup

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peersync"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	ledgerID       = "kestrel"
	localHeight    = 100
	validatorCount = 7
)

func getKey(index int) protocol.PrivateKey {
	return protocol.NewPrivateKey([protocol.SeedSize]byte{byte(index)})
}

// buildResponses attributes statuses to the keys from index 1 on. Index 0 is the local key.
func buildResponses(statuses ...peersync.Status) (responses peersync.StatusResponses) {
	for index, status := range statuses {
		responses = append(responses, peersync.StatusResponse{Status: status, PublicKey: getKey(index + 1).PublicKey()})
	}
	return responses
}

func buildQuorumStatus(statuses ...peersync.Status) QuorumStatus {
	var set protocol.ValidatorSet
	for index := range validatorCount {
		set = append(set, protocol.Validator{PublicKey: getKey(index).PublicKey(), Power: 1})
	}
	progress := consensus.Progress{Height: localHeight, LastValidators: set, Validators: set, NextValidators: set}
	return NewQuorumStatus(ledgerID, getKey(0).PublicKey(), localStateID, progress, buildResponses(statuses...))
}

var (
	localStateID = protocol.Hash{1}

	progressing = peersync.Status{Height: localHeight, IsProgressing: true}
	idle        = peersync.Status{Height: localHeight}
	farAhead    = peersync.Status{Height: 1 << 40, IsProgressing: true}
)

func TestTipNeedsAQuorumThatIncludesTheAsker(t *testing.T) {
	require.False(t, buildQuorumStatus(idle, idle, idle).IsAtTip())
	require.True(t, buildQuorumStatus(idle, idle, idle, idle).IsAtTip())
	require.False(t, buildQuorumStatus(idle, idle, idle, farAhead, farAhead, farAhead, idle).IsAtTip(), "the last key is not a validator")

	beforeChange := buildQuorumStatus(idle, idle, idle, idle)
	beforeChange.NextValidators = beforeChange.Validators[4:]
	require.False(t, beforeChange.IsAtTip())
}

func TestByzantineMinorityCannotClaimAHigherTip(t *testing.T) {
	quorum := buildQuorumStatus(idle, idle, idle, idle, farAhead, farAhead)
	require.True(t, quorum.IsAtTip())
	require.False(t, quorum.IsBehind())
	require.True(t, buildQuorumStatus(farAhead, farAhead, farAhead).IsBehind())
}

func TestSignerIsNeededOnlyWithoutAProgressingQuorum(t *testing.T) {
	require.False(t, buildQuorumStatus(progressing, progressing, progressing, idle).BuildObservation().IsNeeded)
	require.True(t, buildQuorumStatus(progressing, progressing, idle, idle).BuildObservation().IsNeeded)
}

func TestSigningStateIsTheFirstOnlyIfAQuorumRecordedIt(t *testing.T) {
	current := peersync.Status{RequesterStateID: localStateID}
	earlier := peersync.Status{RequesterStateID: protocol.Hash{2}}
	for name, test := range map[string]struct {
		quorum                      QuorumStatus
		expectRecorded, expectFirst bool
	}{
		"not yet recorded":             {buildQuorumStatus(current, current, current, idle, idle, idle), false, false},
		"two absent peers":             {buildQuorumStatus(current, current, current, current), true, true},
		"two peers deny a first start": {buildQuorumStatus(current, current, current, current, earlier, earlier), true, true},
		"one peer reveals a wipe":      {buildQuorumStatus(current, current, current, earlier), true, false},
	} {
		require.Equal(t, test.expectRecorded, test.quorum.IsKeyRecorded(), name)
		require.Equal(t, test.expectFirst, test.quorum.BuildObservation().IsFirstState, name)
	}
}

func TestOnlyVotesSignedByTheLocalKeyCount(t *testing.T) {
	buildStatus := func(height int64, key protocol.PrivateKey, signedLedgerID string) peersync.Status {
		address := getKey(0).Address()
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, ValidatorAddress: address[:]}
		signature := key.Sign(types.VoteSignBytes(signedLedgerID, vote))
		vote.Signature = signature[:]
		return peersync.Status{Height: localHeight, RequesterVote: vote}
	}
	quorum := buildQuorumStatus(buildStatus(101, getKey(0), ledgerID), buildStatus(99, getKey(0), ledgerID),
		buildStatus(500, getKey(1), ledgerID), buildStatus(600, getKey(0), "osprey"))
	require.Equal(t, signer.Position{Height: 101, Step: signer.StepPrevote}, quorum.BuildObservation().LatestVote)
}

func newTestSyncer() *Syncer {
	return NewSyncer(Options{Peers: make([]protocol.PublicKey, validatorCount), Genesis: genesis.View{Schedule: protocol.Schedule{BlockInterval: 2 * time.Second}}})
}

func TestSnapshotIsUsedOnlyWhereBlockSyncIsWorse(t *testing.T) {
	for name, test := range map[string]struct {
		status                       peersync.Status
		height                       uint64
		isMismatched                 bool
		expectSource, expectSnapshot bool
	}{
		"at the tip":          {status: peersync.Status{Height: 100, SnapshotHeight: 90}, height: 100},
		"slightly behind":     {status: peersync.Status{Height: 120, FirstHeight: 101, SnapshotHeight: 110}, height: 100, expectSource: true},
		"next block pruned":   {status: peersync.Status{Height: 120, FirstHeight: 102, SnapshotHeight: 110}, height: 100, expectSource: true, expectSnapshot: true},
		"far behind":          {status: peersync.Status{Height: 900, SnapshotHeight: 800}, height: 100, expectSource: true, expectSnapshot: true},
		"empty disk":          {status: peersync.Status{Height: 20, SnapshotHeight: 10}, expectSource: true, expectSnapshot: true},
		"interrupted restore": {status: peersync.Status{Height: 120, SnapshotHeight: 110}, height: 100, isMismatched: true, expectSource: true, expectSnapshot: true},
	} {
		_, useSnapshot, isFound := newTestSyncer().selectSource(buildResponses(test.status, test.status, test.status), nil, test.height, !test.isMismatched)
		require.Equal(t, test.expectSource, isFound, name)
		require.Equal(t, test.expectSnapshot, useSnapshot, name)
	}
}

func TestEmptyValidatorUsesASnapshotAlthoughItsPeersAnswerOneByOne(t *testing.T) {
	syncer := newTestSyncer()
	status := peersync.Status{Height: 120, SnapshotHeight: 110}
	responses := buildResponses(status, status, status)
	_, useSnapshot, isFound := syncer.selectSource(responses[:1], nil, 0, true)
	require.True(t, isFound)
	require.False(t, useSnapshot, "one peer justifies no snapshot")
	_, useSnapshot, _ = syncer.selectSource(responses, nil, 4, true)
	require.True(t, useSnapshot)

	behind := peersync.Status{Height: localHeight - 1}
	syncer.confirmer = &confirmer{Options: &syncer.options, tracker: trust.NewTracker(protocol.LedgerIdentity{}, nil, trust.Roster{})}
	syncer.ConfirmTip(t.Context(), buildQuorumStatus(behind, behind, behind, behind))
	_, useSnapshot, _ = syncer.selectSource(responses, nil, localHeight, true)
	require.False(t, useSnapshot, "a validator that has reached the tip is only slightly behind")
}

func TestFailedSourceRanksBelowTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		syncer := newTestSyncer()
		responses := buildResponses(peersync.Status{Height: 9000, SnapshotHeight: 9000}, peersync.Status{Height: 20})
		syncer.recordFailure(responses[0].PublicKey, 0)
		_, _, isFound := syncer.selectSource(responses[:1], nil, 0, true)
		require.False(t, isFound)

		time.Sleep(2 * minBackoff)
		source, _, _ := syncer.selectSource(responses, nil, 0, true)
		require.Equal(t, responses[1], source)
		source, _, _ = syncer.selectSource(responses, nil, 20, true)
		require.Equal(t, responses[0].PublicKey, source.PublicKey)
	})
}

func TestMinorityCannotCauseASnapshot(t *testing.T) {
	honest := peersync.Status{Height: 120, SnapshotHeight: 110}
	pruned := peersync.Status{Height: 120, FirstHeight: 111, SnapshotHeight: 110}
	distant := peersync.Status{Height: 9000, SnapshotHeight: 9000}
	oversized := peersync.Status{Height: 9000, FirstHeight: 8000, SnapshotHeight: 9000, SnapshotBytes: 1 << 40}
	for name, test := range map[string]struct {
		responses      peersync.StatusResponses
		expectSnapshot bool
	}{
		"two liars respond first":            {responses: buildResponses(pruned, pruned)},
		"two liars claim a distant snapshot": {responses: buildResponses(distant, distant, honest, honest, honest)},
		"implausible size":                   {responses: buildResponses(oversized, idle, idle, idle)},
		"three of seven have pruned":         {buildResponses(pruned, pruned, pruned), true},
		"only one peer kept its data":        {buildResponses(pruned, idle, idle), true},
	} {
		_, useSnapshot, _ := newTestSyncer().selectSource(test.responses, buildQuorumStatus().Validators, localHeight, true)
		require.Equal(t, test.expectSnapshot, useSnapshot, name)
	}
}

func TestMinorityCannotRaiseTheSnapshotLimit(t *testing.T) {
	honest := peersync.Status{SnapshotBytes: 1 << 20}
	inflated := peersync.Status{SnapshotBytes: 200 << 20}
	responses := buildResponses(inflated, inflated, honest, honest, honest)
	require.EqualValues(t, 18<<20, computeSnapshotLimit(responses, validatorCount))
}

// Anyone with the leaked keys of the local set can connect, and claim that the local height is the tip.
func TestUnconfiguredPeersAloneDoNotConfirmTheTip(t *testing.T) {
	behind := peersync.Status{Height: localHeight - 1}
	quorum := buildQuorumStatus(behind, behind, behind, behind)
	require.True(t, quorum.IsAtTip())
	for firstPeerIndex, expected := range map[int]bool{1: true, 2: false} {
		syncer := newTestSyncer()
		for index := range syncer.options.Peers {
			syncer.options.Peers[index] = getKey(firstPeerIndex + index).PublicKey()
		}
		syncer.confirmer = &confirmer{Options: &syncer.options, tracker: trust.NewTracker(protocol.LedgerIdentity{}, nil, trust.Roster{})}
		require.Equal(t, expected, syncer.ConfirmTip(t.Context(), quorum), "peers from index %d", firstPeerIndex)
	}
}

func TestPeersOutsideTheLocalSetRevealThatItWasReplaced(t *testing.T) {
	var peers []protocol.PublicKey
	for index := 1; index <= 9; index++ {
		peers = append(peers, getKey(index).PublicKey())
	}
	// The keys from index 7 on have no power in the local set.
	quorum := buildQuorumStatus(idle, idle, idle, idle, idle, farAhead, farAhead, farAhead, farAhead)
	quorum.Peers = peers
	require.False(t, quorum.IsBehind(), "a quorum of the local set is at the local height")
	quorum.responses = slices.Delete(quorum.responses, 1, 3)
	require.True(t, quorum.IsBehind())
	quorum.responses = quorum.responses[:len(quorum.responses)-1]
	require.False(t, quorum.IsBehind(), "three of nine peers may all be dishonest")
}
