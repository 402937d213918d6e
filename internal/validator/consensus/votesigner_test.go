package consensus

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// statelessSigner signs whatever it is asked to.
type statelessSigner struct{ types.MockPV }

func (statelessSigner) ListRecentVotes() []*cmtproto.Vote { return nil }
func (statelessSigner) LatestLock() *cmtproto.Vote        { return nil }

func newVoteSigner(directory walDirectory, onFailure func(error)) voteSigner {
	return voteSigner{statelessSigner{types.NewMockPV()}, &engine{
		options: EngineOptions{Clock: ledgerclock.New(time.Now)}, machine: new(cmtconsensus.State), walDirectory: directory, stop: onFailure,
	}}
}

func TestMessagesBeforeAVoteSurviveAPowerLossAfterRotation(t *testing.T) {
	// durable has hard links to the files that the directory had at its latest sync.
	path := filepath.Join(t.TempDir(), "wal")
	durable := writeAheadLog{filepath.Join(t.TempDir(), "wal")}
	var syncCount int
	voter := newVoteSigner(walDirectory{headPath: path, syncParent: func(string) error {
		syncCount++
		durable.path = filepath.Join(t.TempDir(), "wal")
		filePaths, err := filepath.Glob(path + "*")
		for _, filePath := range filePaths {
			require.NoError(t, os.Link(filePath, durable.path+filepath.Ext(filePath)))
		}
		return err
	}}, func(err error) { t.Error(err) })
	log, err := cmtconsensus.NewWAL(path)
	require.NoError(t, err)
	defer log.Group().Head.Close()

	require.NoError(t, log.WriteSync(cmtconsensus.EndHeightMessage{Height: 4}))
	var expected []cmtconsensus.WALMessage
	for round := range int32(4) {
		if round == 2 {
			log.Group().RotateFile()
		}
		expected = append(expected, newStep(5, round))
		require.NoError(t, log.WriteSync(newStep(5, round)))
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
	require.Error(t, newVoteSigner(directory, func(err error) { failure = err }).SignVote("kestrel", vote))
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

func TestFailedFlushWithoutACauseReleasesNoVote(t *testing.T) {
	var failure error
	voter := newVoteSigner(walDirectory{}, func(err error) { failure = err })
	failureLogger{ctx: t.Context(), hasFlushFailed: &voter.engine.hasFlushFailed}.Error(flushFailedMessage)
	require.Error(t, voter.SignVote("kestrel", &cmtproto.Vote{Height: 1}))
	require.ErrorContains(t, failure, flushFailedMessage)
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
