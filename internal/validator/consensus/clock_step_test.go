package consensus

import (
	"testing"
	"time"
	_ "unsafe" // for go:linkname

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// rateLimiterEpoch is what CometBFT's rate limiter subtracts from the wall clock.
//
//go:linkname rateLimiterEpoch github.com/cometbft/cometbft/libs/flowrate.czero
var rateLimiterEpoch time.Time

// stepRateLimiterClock changes one word, which open connections read without a lock.
//
//go:norace
func stepRateLimiterClock(step time.Duration) { rateLimiterEpoch = rateLimiterEpoch.Add(-step) }

// The step applies to the whole process, so this test is not parallel.
func TestConnectionCarriesBlocksAfterTheWallClockStepsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("sends 128 MiB")
	}
	require.False(t, rateLimiterEpoch.IsZero(), "the linked variable does not exist")
	f := newChainFixture(t)
	chain := f.openChain()
	state, err := chain.loadState()
	require.NoError(t, err)
	receiver, sender := state.Validators.Validators[0], state.Validators.Validators[1]
	options := f.buildNetworkOptions(receiver)
	f.startNetwork(options, chain)
	_, connection := f.connectAs(sender, chain, Endpoint{receiver.PubKey.Bytes(), options.ListenAddress})

	stepRateLimiterClock(-time.Hour)
	defer stepRateLimiterClock(time.Hour)
	part := &cmtcons.BlockPart{Part: cmtproto.Part{Bytes: make([]byte, types.BlockPartSizeBytes)}}
	for byteCount := 0; byteCount < 128<<20; byteCount += len(part.Part.Bytes) {
		require.True(t, connection.Send(p2p.Envelope{ChannelID: cmtconsensus.DataChannel, Message: part}), "after %d bytes", byteCount)
	}
}
