package consensus

import (
	"cmp"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"
)

// minBlockTimeStep keeps block times strictly increasing, as CometBFT requires.
const minBlockTimeStep = time.Millisecond

// voteSigner is the signer as CometBFT sees it. The state machine calls it with its mutex held.
type voteSigner struct {
	types.PrivValidator
	engine *engine
}

// SignVote makes the logged messages that led to vote durable. It also replaces the timestamp, which
// CometBFT takes from the uncorrected local clock.
func (s voteSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if err := s.engine.walDirectory.syncIfChanged(); err != nil {
		return s.engine.stopOnError(fmt.Errorf("sync consensus log directory: %w", err))
	}
	vote.Timestamp = s.computeVoteTime(vote)
	return s.PrivValidator.SignVote(chainID, vote)
}

// computeVoteTime ignores the proposal for a nil vote, which sets no block time. That proposal may be
// invalid, with a time so late that encoding the vote would panic.
func (s voteSigner) computeVoteTime(vote *cmtproto.Vote) time.Time {
	now, machine := cmttime.Canonical(s.engine.options.Clock.Now()), s.engine.machine
	block := cmp.Or(machine.LockedBlock, machine.ProposalBlock)
	if len(vote.BlockID.Hash) > 0 && block != nil && now.Before(block.Time.Add(minBlockTimeStep)) {
		return block.Time.Add(minBlockTimeStep)
	}
	return now
}
