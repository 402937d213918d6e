package consensus

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/validator/ledgerclock"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// unknownField is protobuf field 15 with the value 1, which a decoder of blocks skips.
var unknownField = []byte{15 << 3, 1}

func (*chainFixture) CheckProposal(context.Context, Proposal) (bool, error) { return true, nil }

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

// startEngine runs an engine whose next slot is years away, so that only a proposal makes it vote.
func (f *chainFixture) startEngine(chain *Chain, options NetworkOptions) {
	localSigner, err := signer.Open(filepath.Join(f.t.TempDir(), "signing-state"), options.PrivateKey, chain.options.OnFailure)
	require.NoError(f.t, err)
	genesisTime, result := chain.options.GenesisTime, make(chan error)
	go func() {
		result <- chain.RunEngine(f.t.Context(), EngineOptions{
			Application: f, Signer: localSigner, Network: options, Clock: ledgerclock.New(time.Now),
			Schedule:     protocol.Schedule{GenesisTime: genesisTime, BlockInterval: time.Since(genesisTime) - time.Hour},
			IsResponsive: func(ed25519.PublicKey) bool { return true },
		})
	}()
	f.t.Cleanup(func() {
		require.ErrorIs(f.t, <-result, context.Canceled)
		require.NoError(f.t, localSigner.Close())
	})
}

// connectAs returns a connection to target that is authenticated as member, and the set that holds it.
func (f *chainFixture) connectAs(member *types.Validator, chain *Chain, target Endpoint) (p2p.IPeerSet, p2p.Peer) {
	reactor := &mock.Reactor{Channels: new(cmtconsensus.Reactor).GetChannels()}
	reactor.BaseReactor = *p2p.NewBaseReactor("Proposer", reactor) // mock.NewReactor has a data race.
	options := f.buildNetworkOptions(member)
	options.Peers = []Endpoint{target}
	dialer := newNetwork(options, chain, reactor)
	require.NoError(f.t, dialer.start())
	f.t.Cleanup(func() { require.NoError(f.t, dialer.stop()) })
	go dialer.maintainConnections(f.t.Context())
	require.Eventually(f.t, func() bool { return dialer.peers.Peers().Size() > 0 }, time.Minute, 10*time.Millisecond)
	return dialer.peers.Peers(), dialer.peers.Peers().Get(getPeerID(target.PublicKey))
}

func TestOnlyACanonicallyEncodedProposalGetsAVote(t *testing.T) {
	for name, test := range map[string]struct {
		itemSize uint32
		suffix   []byte
	}{
		"one canonical part":     {1, nil},
		"three canonical parts":  {2 * types.BlockPartSizeBytes, nil},
		"one part with suffix":   {1, unknownField},
		"three parts and suffix": {2 * types.BlockPartSizeBytes, unknownField},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newChainFixture(t)
			chain := f.openChain()
			state, err := chain.loadState()
			require.NoError(t, err)
			proposer, voter := state.Validators.GetProposer(), state.NextValidators.GetProposer()
			options := f.buildNetworkOptions(voter)
			f.startEngine(chain, options)
			_, connection := f.connectAs(proposer, chain, Endpoint{PublicKey: voter.PubKey.Bytes(), Address: options.ListenAddress})

			block, err := state.MakeBlock(1, types.Txs{make([]byte, test.itemSize)}, new(types.Commit), nil, proposer.Address)
			require.NoError(t, err)
			f.sendProposal(connection, block, test.suffix)

			hasVoted := func() bool { return chain.FindLatestVote(voter.PubKey.Bytes()) != nil }
			if test.suffix != nil {
				require.Never(t, hasVoted, time.Second, 10*time.Millisecond)
				return
			}
			require.Eventually(t, hasVoted, time.Minute, 10*time.Millisecond)
			require.EqualValues(t, block.Hash(), chain.FindLatestVote(voter.PubKey.Bytes()).BlockID.Hash)
		})
	}
}

// sendProposal signs the encoding of block followed by suffix, and sends its parts in reverse order.
func (f *chainFixture) sendProposal(connection p2p.Peer, block *types.Block, suffix []byte) {
	message, err := block.ToProto()
	require.NoError(f.t, err)
	encoded, err := message.Marshal()
	require.NoError(f.t, err)
	parts := types.NewPartSetFromData(append(encoded, suffix...), types.BlockPartSizeBytes)
	proposal := types.NewProposal(block.Height, 0, -1, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}).ToProto()
	require.NoError(f.t, f.keys[string(block.ProposerAddress)].SignProposal(block.ChainID, proposal))
	require.True(f.t, connection.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *proposal}}))
	for index := int(parts.Total()) - 1; index >= 0; index-- {
		part, err := parts.GetPart(index).ToProto()
		require.NoError(f.t, err)
		require.True(f.t, connection.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: &cmtcons.BlockPart{Height: block.Height, Part: *part}}))
	}
}
