package consensus

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// syncDelay is the duration of each sync of a slowSigner and a slowLog.
const syncDelay = 200 * time.Millisecond

// slowLog counts messages, and makes them durable after syncDelay.
type slowLog struct {
	cmtconsensus.WAL
	writtenCount, durableCount atomic.Int64
	syncErr                    error
}

func (l *slowLog) Write(cmtconsensus.WALMessage) error {
	l.writtenCount.Add(1)
	return nil
}

func (l *slowLog) FlushAndSync() error {
	coveredCount := l.writtenCount.Load()
	time.Sleep(syncDelay)
	l.durableCount.Store(coveredCount)
	return l.syncErr
}

// slowSigner signs whatever it is asked to, after syncDelay.
type slowSigner struct {
	types.MockPV
	votes []*cmtproto.Vote
	// onWrite runs at the first moment at which a power loss could leave the signature in the signing state.
	onWrite func()
}

func (s *slowSigner) ListRecentVotes() []*cmtproto.Vote { return s.votes }
func (*slowSigner) LatestLock() *cmtproto.Vote          { return nil }

func (s *slowSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	s.onWrite()
	time.Sleep(syncDelay)
	s.votes = append(s.votes, vote)
	return s.MockPV.SignVote(chainID, vote)
}

func newVoteSigner(log cmtconsensus.WAL, directory walDirectory, onFailure func(error)) voteSigner {
	return voteSigner{&slowSigner{MockPV: types.NewMockPV(), onWrite: func() {}}, &engine{
		options: EngineOptions{Clock: ledgerclock.New(time.Now)}, machine: new(cmtconsensus.State),
		log: &deferredLog{WAL: log, directory: directory}, stop: onFailure,
	}}
}

func TestSignatureWaitsForOneSyncUnlessPeersCouldNeedTheLog(t *testing.T) {
	type request struct {
		round      int32
		voteType   cmtproto.SignedMsgType
		isForBlock bool
		isLogFirst bool
	}
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
	afterNilRound := func(isLockLogFirst bool) []request {
		return []request{{0, prevote, false, false}, {0, precommit, false, false}, {1, prevote, true, false}, {1, precommit, true, isLockLogFirst}}
	}
	for name, test := range map[string]struct {
		nilPrevoteCount int
		requests        []request
	}{
		"first round":             {0, []request{{0, prevote, true, false}, {0, precommit, true, false}}},
		"after an empty round":    {3, afterNilRound(false)},
		"after a contested round": {2, afterNilRound(true)},
		"skipped prevote":         {0, []request{{0, precommit, false, true}}},
		"skipped precommit":       {3, []request{{0, prevote, false, false}, {1, prevote, false, true}, {1, precommit, false, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := &voterFixture{chainFixture: newChainFixture(t)}
			f.chain = f.openChain()
			f.state = f.chain.genesisState
			block := f.buildBlock(1)
			parts := types.NewPartSetFromData(f.encodeBlock(block), types.BlockPartSizeBytes)
			blockID := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
			votes := cstypes.NewHeightVoteSet(f.state.ChainID, 1, f.state.Validators)
			for _, member := range f.state.Validators.Validators[:test.nilPrevoteCount] {
				vote, err := types.VoteFromProto(f.buildVote(member, 0, prevote, types.BlockID{}))
				require.NoError(t, err)
				_, err = votes.AddVote(vote, "peer", false)
				require.NoError(t, err)
			}
			synctest.Test(t, func(t *testing.T) {
				log := new(slowLog)
				directory := walDirectory{headPath: f.chain.wal.path, syncParent: func(string) error { return nil }}
				voter := newVoteSigner(log, directory, func(err error) { t.Error(err) })
				voter.engine.chain = f.chain
				machine := voter.engine.machine
				machine.Votes, machine.ProposalBlock, machine.ProposalBlockParts = votes, block, parts
				isLogDurable := func() bool { return log.durableCount.Load() == log.writtenCount.Load() }
				for _, requested := range test.requests {
					vote := &cmtproto.Vote{Height: 1, Round: requested.round, Type: requested.voteType}
					if requested.isForBlock {
						vote.BlockID = blockID.ToProto()
					}
					voter.Signer.(*slowSigner).onWrite = func() { require.Equal(t, requested.isLogFirst, isLogDurable(), requested) }
					startedAt := time.Now()
					// These are the calls of CometBFT's state machine.
					require.NoError(t, voter.engine.log.WriteSync(newStep(1, requested.round)))
					require.NoError(t, voter.engine.log.FlushAndSync())
					require.NoError(t, voter.SignVote(f.state.ChainID, vote))
					require.True(t, isLogDurable())
					if !requested.isLogFirst {
						require.Equal(t, syncDelay, time.Since(startedAt))
					}
					if requested.isForBlock {
						require.Contains(t, f.chain.lockedBlocks.headers, parts.Header())
					}
				}
			})
		})
	}
}

func TestMessageWithoutALaterSignatureBecomesDurable(t *testing.T) {
	directory := walDirectory{headPath: filepath.Join(t.TempDir(), "wal")}
	synctest.Test(t, func(t *testing.T) {
		files := new(slowLog)
		log := &deferredLog{WAL: files, directory: directory}
		go func() { _ = log.syncOldWrites(t.Context()) }()
		require.NoError(t, log.Write(newStep(1, 0)))
		time.Sleep(maxUnsyncedAge)
		require.Zero(t, files.durableCount.Load())
		time.Sleep(livenessCheckInterval + syncDelay)
		require.EqualValues(t, 1, files.durableCount.Load())
	})
}

func TestMessagesBeforeAVoteSurviveAPowerLossAfterRotation(t *testing.T) {
	// durable has hard links to the files that the directory had at its latest sync.
	path := filepath.Join(t.TempDir(), "wal")
	durable := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	var syncCount int
	log, err := cmtconsensus.NewWAL(path)
	require.NoError(t, err)
	defer log.Group().Head.Close()
	voter := newVoteSigner(log, walDirectory{headPath: path, syncParent: func(string) error {
		syncCount++
		durable.path = filepath.Join(t.TempDir(), "wal")
		filePaths, err := filepath.Glob(path + "*")
		for _, filePath := range filePaths {
			require.NoError(t, os.Link(filePath, durable.path+filepath.Ext(filePath)))
		}
		return err
	}}, func(err error) { t.Error(err) })

	require.NoError(t, log.WriteSync(cmtconsensus.EndHeightMessage{Height: 4}))
	var expected []cmtconsensus.WALMessage
	for round := range int32(4) {
		if round == 2 {
			log.Group().RotateFile()
		}
		expected = append(expected, newStep(5, round))
		require.NoError(t, voter.engine.log.WriteSync(newStep(5, round)))
		require.NoError(t, voter.SignVote("kestrel", &cmtproto.Vote{Height: 5, Round: round}))
		require.Equal(t, expected, listMessages(t, durable, 4))
	}
	require.Equal(t, 2, syncCount, "one sync for each head")
}

func TestFailedDirectorySyncReleasesNoVote(t *testing.T) {
	var failure error
	directory := walDirectory{headPath: filepath.Join(t.TempDir(), "wal"), syncParent: func(string) error { return fs.ErrInvalid }}
	writeLogFile(t, directory.headPath, 0)
	vote := &cmtproto.Vote{Height: 1}
	require.Error(t, newVoteSigner(new(slowLog), directory, func(err error) { failure = err }).SignVote("kestrel", vote))
	require.Nil(t, vote.Signature)
	require.ErrorIs(t, failure, fs.ErrInvalid)
}

// No vote can encode a timestamp after the year 9999.
func TestProposalWithTheLatestEncodableTimeGetsANilVote(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	block := f.buildBlock(1)
	block.Time = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).Add(-time.Nanosecond)
	f.sendProposal(0, block, f.encodeBlock(block))
	require.Empty(t, f.waitForVote(0, cmtproto.PrevoteType))
	require.WithinDuration(t, time.Now(), f.chain.FindLatestVote(f.voter.PubKey.Bytes()).Timestamp, time.Hour)
}

func TestFailedSyncOfTheLogReleasesNoVote(t *testing.T) {
	var failure error
	voter := newVoteSigner(&slowLog{syncErr: fs.ErrInvalid}, walDirectory{}, func(err error) { failure = err })
	vote := &cmtproto.Vote{Height: 1, Type: cmtproto.PrevoteType}
	require.Error(t, voter.SignVote("kestrel", vote))
	require.Nil(t, vote.Signature)
	require.ErrorIs(t, failure, fs.ErrInvalid)
}

// A crash has followed the signature of a proposal, before the log had it.
func TestProposalThatIsSignedAgainIsValid(t *testing.T) {
	t.Parallel()
	f := startVoter(t, 1)
	f.cancel()
	require.ErrorIs(t, <-f.result, context.Canceled)
	block, err := f.state.MakeBlock(1, types.Txs{{1}}, new(types.Commit), nil, f.voter.Address)
	require.NoError(t, err)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	localSigner, err := signer.Open(filepath.Join(f.chain.options.Directory, "signing-state"),
		f.buildNetworkOptions(f.voter).PrivateKey, f.chain.options.OnFailure)
	require.NoError(t, err)
	proposal := types.NewProposal(1, 2, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	require.NoError(t, localSigner.SignProposal(f.state.ChainID, proposal.ToProto()))
	require.NoError(t, localSigner.Close())

	f.startVoterEngine()
	f.sendRoundVotes(1, cmtproto.PrecommitType, types.BlockID{})
	require.EqualValues(t, block.Hash(), f.waitForVote(2, cmtproto.PrevoteType))
	require.False(t, f.hasLogged("invalid proposal signature"))
}
