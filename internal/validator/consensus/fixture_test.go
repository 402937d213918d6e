package consensus

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

const maxTestBlockBytes = 1 << 20

func (*chainFixture) CheckProposal(context.Context, Proposal) (bool, error) { return true, nil }

func (*chainFixture) BuildProposal(context.Context, Proposal) ([][]byte, error) {
	return [][]byte{{1}}, nil
}

func (f *chainFixture) buildNetworkOptions(member *types.Validator) NetworkOptions {
	port, releasePort, err := devnet.ReservePorts(1)
	require.NoError(f.t, err)
	f.t.Cleanup(releasePort)
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "bytes_total"})
	return NetworkOptions{
		PrivateKey:    f.keys[string(member.Address)].(types.MockPV).PrivKey.Bytes(),
		ListenAddress: fmt.Sprintf("127.0.0.1:%d", port), SentBytes: counter, ReceivedBytes: counter,
	}
}

// startEngine runs an engine whose next slot is years away, so that only a proposal makes it vote. The
// channel receives the result of the run, which cancel or the end of the test ends.
func (f *chainFixture) startEngine(chain *Chain, options NetworkOptions) (result <-chan error, cancel func()) {
	localSigner, err := signer.Open(filepath.Join(chain.options.Directory, "signing-state"), options.PrivateKey,
		chain.options.OnFailure)
	require.NoError(f.t, err)
	genesisTime := chain.options.GenesisTime
	results := make(chan error, 1)
	ctx, cancel := context.WithCancel(f.t.Context())
	go func() {
		defer close(results)
		results <- errors.Join(chain.RunEngine(ctx, EngineOptions{
			Application: f, Signer: localSigner, Network: options, Clock: ledgerclock.New(time.Now),
			Schedule: protocol.Schedule{
				GenesisTime: genesisTime, BlockInterval: time.Since(genesisTime)/4 - time.Hour,
			},
			IsResponsive:           func(ed25519.PublicKey) bool { return true },
			WaitForSetConfirmation: f.waitForSetConfirmation,
			GetMaxBlockBytes:       func() int { return maxTestBlockBytes },
			GetEarlyExecutionTime:  func() time.Duration { return 0 },
			EstimateProposalTime:   func() time.Duration { return time.Hour },
		}), localSigner.Close())
	}()
	f.t.Cleanup(func() {
		if err := <-results; err != nil {
			require.ErrorIs(f.t, err, context.Canceled)
		}
	})
	return results, cancel
}

// startNetwork starts a switch whose reactor ignores every message.
func (f *chainFixture) startNetwork(options NetworkOptions, chain *Chain) *network {
	reactor := &mock.Reactor{Channels: new(cmtconsensus.Reactor).GetChannels()}
	reactor.BaseReactor = *p2p.NewBaseReactor("Proposer", reactor) // mock.NewReactor has a data race.
	started := newNetwork(options, chain, reactor)
	require.NoError(f.t, started.start())
	f.t.Cleanup(func() { require.NoError(f.t, started.stop()) })
	return started
}

// connectAs returns a connection to target that is authenticated as member, and the set that holds it.
func (f *chainFixture) connectAs(member *types.Validator, chain *Chain, target Endpoint) (p2p.IPeerSet, p2p.Peer) {
	options := f.buildNetworkOptions(member)
	options.Peers = []Endpoint{target}
	dialer := f.startNetwork(options, chain)
	go dialer.maintainConnections(f.t.Context())
	require.Eventually(f.t, func() bool { return dialer.peers.Peers().Size() > 0 }, time.Minute, 10*time.Millisecond)
	return dialer.peers.Peers(), dialer.peers.Peers().Get(getPeerID(target.PublicKey))
}

func (f *chainFixture) encodeBlock(block *types.Block) []byte {
	message, err := block.ToProto()
	require.NoError(f.t, err)
	encoded, err := message.Marshal()
	require.NoError(f.t, err)
	return encoded
}

// voterFixture runs the engine of one validator, and plays the other three on one connection.
type voterFixture struct {
	*chainFixture
	chain      *Chain
	state      sm.State
	voter      *types.Validator
	connection p2p.Peer
	result     <-chan error
	cancel     func()
}

// startVoter starts a voter at height. It is the proposer of neither round 0 nor round 1.
func startVoter(t *testing.T, height int) *voterFixture {
	f := &voterFixture{chainFixture: newChainFixture(t)}
	f.chain = f.appendBlocks(f.openChain(), height-1)
	var err error
	f.state, err = f.chain.loadState()
	require.NoError(t, err)
	f.voter = f.getProposer(2)
	f.startVoterEngine()
	return f
}

func (f *voterFixture) startVoterEngine() {
	options := f.buildNetworkOptions(f.voter)
	f.result, f.cancel = f.startEngine(f.chain, options)
	_, f.connection = f.connectAs(f.getProposer(0), f.chain, Endpoint{f.voter.PubKey.Bytes(), options.ListenAddress})
	// Without a connected proposer, round 1 would end at once.
	_, second := f.connectAs(f.getProposer(1), f.chain, Endpoint{f.voter.PubKey.Bytes(), options.ListenAddress})
	step := &cmtcons.NewRoundStep{Height: 1, Step: 1, LastCommitRound: -1}
	require.True(f.t, second.Send(p2p.Envelope{ChannelID: cmtconsensus.StateChannel, Message: step}))
}

func (f *voterFixture) getProposer(round int32) *types.Validator {
	if round == 0 {
		return f.state.Validators.GetProposer()
	}
	return f.state.Validators.CopyIncrementProposerPriority(round).GetProposer()
}

func (f *voterFixture) buildBlock(itemSize uint32) *types.Block {
	next := f.buildNextBlock(f.chain).block
	block, err := f.state.MakeBlock(next.Height, types.Txs{make([]byte, itemSize)}, next.LastCommit, nil,
		next.ProposerAddress)
	require.NoError(f.t, err)
	return block
}

// sendProposal proposes encoded under the hash of block.
func (f *voterFixture) sendProposal(round int32, block *types.Block, encoded []byte) types.BlockID {
	return f.proposeParts(round, block, types.NewPartSetFromData(encoded, types.BlockPartSizeBytes))
}

func (f *voterFixture) proposeParts(round int32, block *types.Block, parts *types.PartSet) types.BlockID {
	blockID := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(block.Height, round, -1, blockID).ToProto()
	require.NoError(f.t, f.keys[string(f.getProposer(round).Address)].SignProposal(block.ChainID, proposal))
	require.True(f.t, f.connection.Send(p2p.Envelope{
		ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *proposal},
	}))
	f.sendParts(round, parts)
	return blockID
}

// sendParts sends the last part first.
func (f *voterFixture) sendParts(round int32, parts *types.PartSet) {
	for index := int(parts.Total()) - 1; index >= 0; index-- {
		part, err := parts.GetPart(index).ToProto()
		require.NoError(f.t, err)
		message := &cmtcons.BlockPart{Height: f.state.LastBlockHeight + 1, Round: round, Part: *part}
		require.True(f.t, f.connection.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: message}))
	}
}

// sendVotes sends a round 0 vote of each of the other validators, which are a quorum.
func (f *voterFixture) sendVotes(voteType cmtproto.SignedMsgType, blockID types.BlockID) {
	f.sendRoundVotes(0, voteType, blockID)
}

func (f *voterFixture) sendRoundVotes(round int32, voteType cmtproto.SignedMsgType, blockID types.BlockID) {
	for _, member := range f.state.Validators.Validators {
		if !member.PubKey.Equals(f.voter.PubKey) {
			f.sendVote(f.buildVote(member, round, voteType, blockID))
		}
	}
}

func (f *voterFixture) buildVote(
	member *types.Validator, round int32, voteType cmtproto.SignedMsgType, blockID types.BlockID,
) *cmtproto.Vote {
	index, _ := f.state.Validators.GetByAddress(member.Address)
	vote, err := types.MakeVote(f.keys[string(member.Address)], f.state.ChainID, index, f.state.LastBlockHeight+1, round,
		voteType, blockID, time.Now())
	require.NoError(f.t, err)
	vote.ExtensionSignature = nil
	return vote.ToProto()
}

func (f *voterFixture) sendVote(vote *cmtproto.Vote) {
	require.True(f.t, f.connection.Send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: vote}}))
}

// listLoggedMessages returns the votes, proposals and parts of the undecided height in the consensus log.
func (f *voterFixture) listLoggedMessages() (messages []*cmtcons.Message) {
	for _, logged := range listMessages(f.t.(*testing.T), f.chain.wal, f.state.LastBlockHeight) {
		message, err := cmtconsensus.WALToProto(logged)
		require.NoError(f.t, err)
		if info := message.GetMsgInfo(); info != nil {
			messages = append(messages, &info.Msg)
		}
	}
	return messages
}

// waitForVote returns the block hash in the voter's vote, which must be its latest.
func (f *voterFixture) waitForVote(round int32, voteType cmtproto.SignedMsgType) []byte {
	f.t.Helper()
	var latest *cmtproto.Vote
	require.Eventually(f.t, func() bool {
		latest = f.chain.FindLatestVote(f.voter.PubKey.Bytes())
		return latest.GetHeight() > f.state.LastBlockHeight && latest.GetRound() == round &&
			latest.GetType() == voteType
	}, time.Minute, 5*time.Millisecond)
	return latest.BlockID.Hash
}

func (f *chainFixture) hasLogged(text string) bool {
	contents, err := os.ReadFile(f.log.Name())
	return err == nil && bytes.Contains(contents, []byte(text))
}
