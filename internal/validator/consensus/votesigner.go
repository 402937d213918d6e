package consensus

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	cmttime "github.com/cometbft/cometbft/types/time"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/validator/signer"
)

// minBlockTimeStep keeps block times strictly increasing, as CometBFT requires.
const minBlockTimeStep = time.Millisecond

var errVoteReplaced = errors.New("a prevote for the locked block was signed instead")

// voteSigner is the signer as CometBFT sees it. The state machine calls it with its mutex held.
//
// A signed message leaves the validator only when three files are durable: the signing state, the log with every message
// that led to the signature, and for a precommit the block that it locks. One slow disk in a quorum delays the ledger by
// each sync that it performs in series, so a signature normally waits for one (journal/synced-writes.md):
//
//   - A block is saved beside the signature of its prevote. Its precommit then finds it durable.
//   - The log is synced beside the signing state. A power loss can thus leave the signing state one signature ahead of the
//     log. That is safe, because the signing state alone prevents a double signature and keeps the lock. requiresLogFirst
//     lists the cases in which it could stall the ledger. In those, the log is synced first.
type voteSigner struct {
	Signer
	engine *engine
}

// SignVote also replaces the timestamp, which CometBFT takes from the uncorrected local clock.
func (s voteSigner) SignVote(chainID string, vote *cmtproto.Vote) error {
	if lock := s.LatestLock(); s.contradictsLock(vote, lock) {
		return s.prevoteLockedBlock(chainID, *vote, lock)
	}
	signed := *vote
	signed.Timestamp = s.computeVoteTime(vote)
	err := s.signDurableVote(chainID, &signed)
	if err == nil {
		*vote = signed
	}
	return err
}

func (s voteSigner) signDurableVote(chainID string, vote *cmtproto.Vote) error {
	var blockWrite errgroup.Group
	if parts := s.findParts(vote.BlockID); parts != nil {
		lock := s.LatestLock()
		blockWrite.Go(func() error { return s.saveBlock(parts, lock) })
	}
	isLock := isBlockPrecommit(vote)
	err := s.signWithLog(s.requiresLogFirst(signer.GetVotePosition(vote), isLock), func() error {
		if isLock {
			if err := blockWrite.Wait(); err != nil {
				return err
			}
		}
		return s.Signer.SignVote(chainID, vote)
	})
	return cmp.Or(blockWrite.Wait(), err)
}

// findParts returns the state machine's parts of blockID, or nil if it names no block that the state machine has.
func (s voteSigner) findParts(blockID cmtproto.BlockID) *types.PartSet {
	machine := s.engine.machine
	switch {
	case machine.LockedBlock.HashesTo(blockID.Hash):
		return machine.LockedBlockParts
	case machine.ProposalBlock.HashesTo(blockID.Hash):
		return machine.ProposalBlockParts
	default:
		return nil
	}
}

func (s voteSigner) saveBlock(parts *types.PartSet, lock *cmtproto.Vote) error {
	lockedBlocks := s.engine.chain.lockedBlocks
	if err := lockedBlocks.saveBlock(parts, lock); err != nil {
		return s.engine.stopOnError(addLockedBlockRepair(fmt.Errorf("write locked block: %w", err), lockedBlocks.directory))
	}
	return nil
}

// signWithLog returns nil once sign has succeeded and the log is durable.
func (s voteSigner) signWithLog(isLogFirst bool, sign func() error) error {
	var logSync errgroup.Group
	logSync.Go(func() error { return s.engine.stopOnError(s.engine.log.syncWrites()) })
	if isLogFirst {
		if err := logSync.Wait(); err != nil {
			return err
		}
	}
	err := sign()
	return cmp.Or(logSync.Wait(), err)
}

// requiresLogFirst reports whether peers could need the votes that led to a signature at position, whose senders may be
// down after a power loss. isLock is set for a precommit for a block. There are two such cases:
//
//   - The validator has not voted in the preceding step, and never can after this signature. A peer that is still in that
//     step then needs the logged quorum in place of that vote.
//   - The validator locks a block, and a peer may be locked on another from an earlier round. Only the logged quorum of
//     prevotes releases that lock. A round with a quorum of nil prevotes has locked nobody.
func (s voteSigner) requiresLogFirst(position signer.Position, isLock bool) bool {
	preceding := signer.Position{Height: position.Height, Round: position.Round - 1, Step: signer.StepPrecommit}
	if position.Step == signer.StepPrecommit {
		preceding = signer.Position{Height: position.Height, Round: position.Round, Step: signer.StepPrevote}
	}
	isPreceding := func(vote *cmtproto.Vote) bool { return signer.GetVotePosition(vote) == preceding }
	if preceding.Round >= 0 && !slices.ContainsFunc(s.ListRecentVotes(), isPreceding) {
		return true
	}
	for round := int32(0); isLock && round < position.Round; round++ {
		if blockID, hasQuorum := s.engine.machine.Votes.Prevotes(round).TwoThirdsMajority(); !hasQuorum || !blockID.IsZero() {
			return true
		}
	}
	return false
}

// SignProposal queues a proposal that was signed before a crash. It has its original timestamp, but CometBFT takes
// only the signature from the signer. The state machine ignores its own invalid copy, which follows this one.
func (s voteSigner) SignProposal(chainID string, proposal *cmtproto.Proposal) error {
	requestedTime := proposal.Timestamp
	position := signer.Position{Height: proposal.Height, Round: proposal.Round, Step: signer.StepProposal}
	err := s.signWithLog(s.requiresLogFirst(position, false), func() error { return s.Signer.SignProposal(chainID, proposal) })
	if err != nil || proposal.Timestamp.Equal(requestedTime) {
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
	if err := s.signDurableVote(chainID, &prevote); err != nil {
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
