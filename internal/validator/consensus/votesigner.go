package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"
)

// minBlockTimeStep keeps block times strictly increasing, as CometBFT requires.
const minBlockTimeStep = time.Millisecond

var errVoteReplaced = errors.New("a prevote for the locked block was signed instead")

// voteSigner is the signer as CometBFT sees it. The state machine calls it with its mutex held.
type voteSigner struct {
	Signer
	engine *engine
}

// SignVote makes the logged messages that led to vote durable, and the block that it locks. It also replaces
// the timestamp, which CometBFT takes from the uncorrected local clock.
func (s voteSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if s.engine.hasFlushFailed.Load() {
		return s.engine.stopOnError(errors.New("write consensus log: " + flushFailedMessage))
	}
	if err := s.engine.walDirectory.syncIfChanged(); err != nil {
		return s.engine.stopOnError(fmt.Errorf("sync consensus log directory: %w", err))
	}
	if lock := s.LatestLock(); s.contradictsLock(vote, lock) {
		return s.prevoteLockedBlock(chainID, *vote, lock)
	}
	if vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		lockedBlocks := s.engine.chain.lockedBlocks
		if err := lockedBlocks.saveBlock(s.engine.machine.LockedBlockParts, s.LatestLock()); err != nil {
			return s.engine.stopOnError(addLockedBlockRepair(fmt.Errorf("write locked block: %w", err), lockedBlocks.directory))
		}
	}
	vote.Timestamp = s.computeVoteTime(vote)
	return s.Signer.SignVote(chainID, vote)
}

// SignProposal queues a proposal that was signed before a crash. It has its original timestamp, but CometBFT takes
// only the signature from the signer. The state machine ignores its own invalid copy, which follows this one.
func (s voteSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	requestedTime := proposal.Timestamp
	if err := s.Signer.SignProposal(chainID, proposal); err != nil || proposal.Timestamp.Equal(requestedTime) {
		return err
	}
	original, err := types.ProposalFromProto(proposal)
	if err != nil {
		return err
	}
	return s.engine.machine.SetProposal(original, "")
}

// contradictsLock applies the locking rule to the signing state: after a precommit for a block, every
// later prevote of that height is for the same block, until a later round has a quorum of prevotes for
// something else. Even a nil prevote breaks the rule, because a quorum of them unlocks the others.
//
// The state machine follows the rule by itself, but only its log restores its lock after a restart.
func (s voteSigner) contradictsLock(vote, lock *cmtproto.Vote) bool {
	if lock == nil || vote.Type != cmtproto.PrevoteType || vote.Height != lock.Height || vote.Round <= lock.Round ||
		bytes.Equal(vote.BlockID.Hash, lock.BlockID.Hash) {
		return false
	}
	for round := lock.Round + 1; round <= vote.Round; round++ {
		blockID, hasQuorum := s.engine.machine.Votes.Prevotes(round).TwoThirdsMajority()
		if hasQuorum && !bytes.Equal(blockID.Hash, lock.BlockID.Hash) {
			return false
		}
	}
	return true
}

// prevoteLockedBlock casts the prevote that the state machine would have asked for with its log whole.
func (s voteSigner) prevoteLockedBlock(chainID string, prevote cmtproto.Vote, lock *cmtproto.Vote) error {
	prevote.BlockID = lock.BlockID
	prevote.Timestamp = lock.Timestamp
	if err := s.Signer.SignVote(chainID, &prevote); err != nil {
		return err
	}
	s.engine.chain.options.Logger.Warn("consensus log has lost the lock; prevoting by the signing state",
		"height", prevote.Height, "round", prevote.Round, "locked_round", lock.Round)
	return cmp.Or(s.engine.queueLocalVote(&prevote), errVoteReplaced)
}

// computeVoteTime ignores the proposal for a nil vote, which sets no block time. That proposal may be
// invalid, with a time so late that encoding the vote would panic.
func (s voteSigner) computeVoteTime(vote *cmtproto.Vote) time.Time {
	now := cmttime.Canonical(s.engine.options.Clock.Now())
	machine := s.engine.machine
	block := cmp.Or(machine.LockedBlock, machine.ProposalBlock)
	if len(vote.BlockID.Hash) > 0 && block != nil && now.Before(block.Time.Add(minBlockTimeStep)) {
		return block.Time.Add(minBlockTimeStep)
	}
	return now
}
