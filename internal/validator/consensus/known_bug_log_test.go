//go:build knownbugs

package consensus

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"os"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
)

// All validators precommit a block and restart. Each repeats its vote, but no peer has the block to send.
// See journal/lost-locked-block-halts-ledger.md.
func TestKnownBugLostLockedBlockHaltsTheLedger(t *testing.T) {
	for _, isLogLost := range []bool{false, true} {
		f := startVoter(t, 1)
		locked := f.buildBlock(1)
		blockID := f.sendProposal(0, locked, f.encodeBlock(locked))
		f.sendVotes(cmtproto.PrevoteType, blockID)
		require.EqualValues(t, locked.Hash(), f.waitForVote(0, cmtproto.PrecommitType))
		f.cancel()
		require.ErrorIs(t, <-f.result, context.Canceled)
		message := "the control with a whole log did not finalize the block"
		if isLogLost {
			require.NoError(t, os.Remove(f.chain.wal.path))
			message = "BUG: a block that every validator precommitted is not finalized after the loss of their consensus logs"
		}

		f.startVoterEngine()
		f.sendVotes(cmtproto.PrecommitType, blockID)
		require.Eventually(t, func() bool { return f.chain.LatestHeight() == 1 }, 20*time.Second, 50*time.Millisecond, message)
	}
}

// See journal/unverified-votes-are-logged.md.
func TestKnownBugUnverifiedVotesAreLogged(t *testing.T) {
	f := startVoter(t, 1)
	signature := bytes.Repeat([]byte{0xA5}, ed25519.SignatureSize)
	index, sender := f.state.Validators.GetByAddress(f.getProposer(0).Address)
	forged := &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: 1, Timestamp: time.Now(),
		ValidatorAddress: sender.Address, ValidatorIndex: index, Signature: signature,
	}
	for range 100 {
		require.True(t, f.connection.Send(p2p.Envelope{ChannelID: cmtconsensus.VoteChannel, Message: &cmtcons.Vote{Vote: forged}}))
	}
	// The vote channel is ordered, and the log is synced before the precommit.
	block := f.buildBlock(1)
	f.sendVotes(cmtproto.PrevoteType, f.sendProposal(0, block, f.encodeBlock(block)))
	f.waitForVote(0, cmtproto.PrecommitType)

	contents, err := os.ReadFile(f.chain.wal.path)
	require.NoError(t, err)
	loggedCount := bytes.Count(contents, signature)
	require.Zero(t, loggedCount, "BUG: the consensus log has %d votes with an invalid signature", loggedCount)
}
