package consensus

import (
	"context"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestLockSurvivesTheLossOfTheLog(t *testing.T) {
	t.Parallel()
	for name, damageLog := range map[string]func(path string) error{
		"whole":     func(string) error { return nil },
		"deleted":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 300) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startVoter(t, 1)
			locked := f.buildBlock(1)
			f.sendVotes(cmtproto.PrevoteType, f.sendProposal(0, locked, f.encodeBlock(locked)))
			require.EqualValues(t, locked.Hash(), f.waitForVote(0, cmtproto.PrecommitType))
			f.cancel()
			require.ErrorIs(t, <-f.result, context.Canceled)
			require.NoError(t, damageLog(f.chain.wal.path))

			f.startVoterEngine()
			f.sendVotes(cmtproto.PrecommitType, types.BlockID{})
			other := f.buildBlock(2)
			require.Eventually(t, func() bool {
				f.sendProposal(1, other, f.encodeBlock(other))
				return f.chain.FindLatestVote(f.voter.PubKey.Bytes()).Round == 1
			}, time.Minute, 50*time.Millisecond)
			require.EqualValues(t, locked.Hash(), f.waitForVote(1, cmtproto.PrevoteType))
			require.Equal(t, name != "whole", f.hasLogged("lost the lock"))
			require.False(t, f.hasLogged("failed signing vote"))
		})
	}
}

func TestLaterQuorumOfPrevotesReleasesTheLock(t *testing.T) {
	validators, keys := types.RandValidatorSet(4, 1)
	voter := newVoteSigner(nil, walDirectory{}, nil)
	voter.engine.machine.Votes = cstypes.NewHeightVoteSet("kestrel", 1, validators)
	lock := &cmtproto.Vote{Height: 1, Round: 1, BlockID: cmtproto.BlockID{Hash: []byte("locked")}}
	prevote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, Round: 3}
	for _, quorumRound := range []int32{0, 2} {
		for index, key := range keys[:3] {
			require.True(t, voter.contradictsLock(prevote, lock))
			vote, err := types.MakeVote(key, "kestrel", int32(index), 1, quorumRound, cmtproto.PrevoteType,
				types.BlockID{}, time.Now())
			require.NoError(t, err)
			_, err = voter.engine.machine.Votes.AddVote(vote, "peer", false)
			require.NoError(t, err)
		}
	}
	require.False(t, voter.contradictsLock(prevote, lock))
}

func TestFailedWriteToTheLogStopsTheEngine(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	// CometBFT reopens the head every second, which now fails.
	link := filepath.Join(f.chain.options.Directory, "link")
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "missing", "wal"), link))
	require.NoError(t, os.Rename(link, f.chain.wal.path))
	vote, err := types.MakeVote(f.keys[string(f.voter.Address)], f.state.ChainID, 0, 9, 0, cmtproto.PrevoteType,
		types.BlockID{}, time.Now())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		f.connection.TrySend(p2p.Envelope{
			ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote.ToProto()},
		})
		return len(f.result) > 0
	}, time.Minute, 5*time.Millisecond)
	require.ErrorIs(t, <-f.result, fs.ErrNotExist)
}

func TestErrorOfTheApplicationIsNotLoggedAsAConsensusFailure(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	f.finalizeErr = errors.New("body is unavailable")
	f.startVoterEngine()
	block := f.buildBlock(1)
	blockID := f.sendProposal(0, block, f.encodeBlock(block))
	f.waitForVote(0, cmtproto.PrevoteType)
	f.sendVotes(cmtproto.PrecommitType, blockID)
	require.ErrorIs(t, <-f.result, f.finalizeErr)
	require.False(t, f.hasLogged("CONSENSUS FAILURE"))
}

func TestPanicOfTheStateMachineIsReturned(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	invalid := f.buildBlock(1)
	invalid.AppHash = nil
	blockID := f.sendProposal(0, invalid, f.encodeBlock(invalid))
	f.waitForVote(0, cmtproto.PrevoteType)
	f.sendVotes(cmtproto.PrevoteType, blockID)
	require.ErrorContains(t, <-f.result, "prevoted for an invalid block")
}

func TestHostWithAddressesOfBothFamiliesIsReached(t *testing.T) {
	t.Parallel()
	f := newChainFixture(t)
	chain := f.openChain()
	members := chain.genesisState.Validators.Validators
	listener := f.startNetwork(f.buildNetworkOptions(members[0]), chain)
	dialer := f.startNetwork(f.buildNetworkOptions(members[1]), chain)
	dialer.lookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("::ffff:127.0.0.1")}, nil
	}
	address := strings.Replace(listener.options.ListenAddress, "127.0.0.1", "kestrel-0.test", 1)
	require.NoError(t, dialer.dialPeer(t.Context(), getPeerID(members[0].PubKey.Bytes()), address))
}

func TestPrevoteBeforeAPrecommitSurvivesTheLossOfTheLog(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	block := f.buildBlock(1)
	f.sendVotes(cmtproto.PrevoteType, f.sendProposal(0, block, f.encodeBlock(block)))
	f.waitForVote(0, cmtproto.PrecommitType)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	findLoggedPrevote := func() (prevote *cmtproto.Vote) {
		require.NoError(t, f.chain.wal.visitMessagesAfter(0, func(logged *cmtconsensus.TimedWALMessage) error {
			message, err := cmtconsensus.WALToProto(logged.Msg)
			if info := message.GetMsgInfo(); info != nil && info.PeerID == "" &&
				info.Msg.GetVote().GetVote().GetType() == cmtproto.PrevoteType {
				prevote = info.Msg.GetVote().GetVote()
			}
			return err
		}))
		return prevote
	}
	expected := findLoggedPrevote()
	require.NotNil(t, expected)
	require.NoError(t, os.Remove(f.chain.wal.path))

	f.startVoterEngine()
	require.Eventually(t, func() bool { return findLoggedPrevote() != nil }, time.Minute, 50*time.Millisecond)
	require.Equal(t, expected, findLoggedPrevote())
}

// The log has a block with its commit, and a crash came before the block store had it.
func TestReplayWaitsForAnUnavailableBody(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	next := f.buildNextBlock(f.chain)
	part, err := next.parts.GetPart(0).ToProto()
	require.NoError(t, err)
	logMessage := func(message p2p.Wrapper) {
		info := &cmtcons.MsgInfo{Msg: *message.Wrap().(*cmtcons.Message), PeerID: "peer"}
		logged, err := cmtconsensus.WALFromProto(&cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}})
		require.NoError(t, err)
		writeLogFile(t, f.chain.wal.path, 0, logged)
	}
	for index := range next.commit.Signatures {
		logMessage(&cmtcons.Vote{Vote: next.commit.GetVote(int32(index)).ToProto()})
	}
	logMessage(&cmtcons.BlockPart{Height: 1, Part: *part})

	f.unavailableCount = 2
	f.startVoterEngine()
	require.Eventually(t, func() bool {
		progress, err := f.chain.LoadProgress()
		return err == nil && progress.Height == 1
	}, time.Minute, 5*time.Millisecond)
}

func TestDelayedVotesDecideNothingOnceTheEngineStops(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	var isWaiting atomic.Bool
	f.waitForSetConfirmation = func(ctx context.Context) error {
		isWaiting.Store(true)
		<-ctx.Done()
		return ctx.Err()
	}
	f.startVoterEngine()
	block := f.buildBlock(1)
	blockID := f.sendProposal(0, block, f.encodeBlock(block))
	f.waitForVote(0, cmtproto.PrevoteType)
	f.sendVotes(cmtproto.PrecommitType, blockID)
	require.Eventually(t, func() bool { return isWaiting.Load() || f.chain.LatestHeight() > 0 }, time.Minute, 5*time.Millisecond)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	require.Zero(t, f.chain.LatestHeight())
}

// Renaming the directory makes both its listing and the check of the head's size fail.
func TestFailedMaintenanceOfTheLogStopsTheEngine(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	directory := t.TempDir()
	f.chain.wal.path = filepath.Join(directory, "wal")
	f.startVoterEngine()
	require.NoError(t, os.Rename(directory, directory+"-renamed"))
	require.Eventually(t, func() bool { return len(f.result) > 0 }, time.Minute, 5*time.Millisecond)
	require.ErrorIs(t, <-f.result, fs.ErrNotExist)
}
