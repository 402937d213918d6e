package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cometbft/cometbft/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/internal/poll"
)

// This file gives the state machine what the signer had signed before the start. The log may lack it after a crash or
// damage, peers may never have received it, and the signer refuses to sign those steps again. After a loss of blocks, the
// signing state is ahead of the chain, so this is repeated at the start of each height.

// signedHeight is what the signing state and the locked blocks hold of one height.
type signedHeight struct {
	// votes has the newest first, because CometBFT accepts votes of only two future rounds from one sender.
	votes []*cmtproto.Vote
	// block and parts are those of the latest precommit for a block, or nil.
	block *types.Block
	parts *types.PartSet
}

// loadSignedHeights precedes every signature, which could overwrite a locked block that has not been loaded.
func (e *engine) loadSignedHeights() (err error) {
	e.signedHeights = make(map[int64]*signedHeight)
	votes := e.options.Signer.ListRecentVotes()
	for index, vote := range slices.Concat([]*cmtproto.Vote{e.options.Signer.LatestLock()}, votes) {
		if vote.GetHeight() < e.machine.Height {
			continue
		}
		signed := e.signedHeights[vote.Height]
		if signed == nil {
			signed = new(signedHeight)
			e.signedHeights[vote.Height] = signed
		}
		isLock := index == 0
		if !isLock {
			signed.votes = append(signed.votes, vote)
		}
		if signed.parts == nil && (isLock || vote.Height < e.options.Signer.LatestLock().GetHeight()) && isBlockPrecommit(vote) {
			if signed.block, signed.parts, err = e.chain.lockedBlocks.loadBlock(vote); err != nil {
				return addLockedBlockRepair(fmt.Errorf("read locked block: %w", err), e.chain.lockedBlocks.directory)
			}
		}
	}
	return nil
}

func isBlockPrecommit(vote *cmtproto.Vote) bool {
	return vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0
}

// resumeSignedHeight queues the earlier votes of the state machine's height, and makes it propose the locked block until a
// quorum prevotes another. The state machine must not have started, or must hold its mutex.
func (e *engine) resumeSignedHeight() error {
	signed := e.signedHeights[e.machine.Height]
	if signed == nil {
		return nil
	}
	e.machine.ValidBlock = signed.block
	e.machine.ValidBlockParts = signed.parts
	for _, vote := range signed.votes {
		if err := e.queueLocalVote(vote); err != nil {
			return err
		}
	}
	return nil
}

// GetPubKey also resumes the new height. It is the only call that the state machine makes between entering a height and
// handling its first message.
func (s voteSigner) GetPubKey() (crypto.PubKey, error) {
	if err := s.engine.stopOnError(s.engine.resumeSignedHeight()); err != nil {
		return nil, err
	}
	return s.Signer.GetPubKey()
}

// supplyLockedBlocks gives the state machine the parts of a locked block whenever it waits for them, until it has left all
// signed heights or ctx ends.
func (e *engine) supplyLockedBlocks(ctx context.Context) {
	lastHeight := slices.Max(append(slices.Collect(maps.Keys(e.signedHeights)), 0))
	for poll.Sleep(ctx, poll.GetTimeToNextTick(livenessCheckInterval)) == nil {
		round := e.machine.GetRoundState()
		if round.Height > lastHeight {
			return
		}
		signed := e.signedHeights[round.Height]
		if signed == nil || signed.parts == nil {
			continue
		}
		for index := range signed.parts.Total() {
			if ctx.Err() == nil && round.ProposalBlockParts.HasHeader(signed.parts.Header()) && !hasPart(round, index) {
				_ = e.machine.AddProposalBlockPart(round.Height, round.Round, signed.parts.GetPart(int(index)), "") // It never fails.
			}
		}
	}
}
