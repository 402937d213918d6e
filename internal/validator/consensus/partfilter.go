package consensus

import (
	"errors"
	"fmt"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
)

// This file is the part of messageFilter that handles block parts.
//
// A part is passed on only if it belongs to the block that the state machine expects and still lacks
// it. A block's last part is passed on only once the whole block has been checked. The state machine
// can therefore complete no other block, not even with parts that it has replayed from its log, and the
// round of such a block ends as if it had no proposal.

// blockAssembly is the filter's copy of the block that the state machine expects.
type blockAssembly struct {
	height int64
	parts  *types.PartSet
	// isChecked is set once parts is complete, and isAccepted if its block passed.
	isChecked  bool
	isAccepted bool
}

func (f *messageFilter) receivePart(sender p2p.Peer, message *cmtcons.BlockPart) {
	part, err := types.PartFromProto(&message.Part)
	if err != nil {
		return
	}
	getPeerState(sender).SetHasProposalBlockPart(message.Height, message.Round, int(part.Index))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	round := f.getRoundState()
	header := f.findExpectedHeader(round)
	if message.Height != round.Height || part.Index >= header.Total || part.Proof.Total != int64(header.Total) ||
		hasPart(round, part.Index) || part.Proof.Verify(header.Hash, part.Bytes) != nil {
		return
	}
	if f.assembly == nil || f.assembly.height != round.Height || !f.assembly.parts.HasHeader(header) {
		f.assembly = &blockAssembly{height: round.Height, parts: types.NewPartSetFromHeader(header)}
	}
	assembly := f.assembly
	assembly.addParts(part, round.ProposalBlockParts)
	lastIndex := header.Total - 1
	if part.Index != lastIndex {
		f.passPart(sender, message, part)
	}
	if assembly.parts.IsComplete() && !assembly.isChecked {
		assembly.isChecked = true
		err := assembly.checkBlock(f.chainID, round.LastValidators)
		if assembly.isAccepted = err == nil; err != nil {
			f.logger.Warn("discarded malformed proposal", "height", round.Height, "round", round.Round, "reason", err)
		}
	}
	if assembly.isAccepted {
		f.passPart(sender, message, assembly.parts.GetPart(int(lastIndex)))
	}
}

// findExpectedHeader returns the zero header if no block is expected. The state machine takes a header
// from a quorum of votes or from the round's proposal, which may still be in its queue.
func (f *messageFilter) findExpectedHeader(round *cstypes.RoundState) types.PartSetHeader {
	if round.ProposalBlockParts == nil && isProposalOfRound(f.proposal, round) {
		return f.proposal.BlockID.PartSetHeader
	}
	return round.ProposalBlockParts.Header()
}

func hasPart(round *cstypes.RoundState, index uint32) bool {
	return round.ProposalBlockParts != nil && round.ProposalBlockParts.GetPart(int(index)) != nil
}

// passPart gives part to the reactor, with the height and round of received.
func (f *messageFilter) passPart(sender p2p.Peer, received *cmtcons.BlockPart, part *types.Part) {
	if encoded, err := part.ToProto(); err == nil {
		message := &cmtcons.BlockPart{Height: received.Height, Round: received.Round, Part: *encoded}
		f.Reactor.Receive(p2p.Envelope{Src: sender, ChannelID: cmtconsensus.DataChannel, Message: message})
	}
}

// addParts adds a verified part, and those that the state machine holds, which no peer sends again.
func (a *blockAssembly) addParts(received *types.Part, held *types.PartSet) {
	_, _ = a.parts.AddPart(received)
	for index := range int(held.Total()) {
		if part := held.GetPart(index); part != nil {
			_, _ = a.parts.AddPart(part)
		}
	}
}

func (a *blockAssembly) checkBlock(chainID string, lastValidators *types.ValidatorSet) (err error) {
	defer recoverError(&err)
	// CometBFT fixes the size of every part but the last, so this leaves one part set hash per encoding.
	if len(a.parts.GetPart(int(a.parts.Total())-1).Bytes) == 0 {
		return errors.New("last part is empty")
	}
	encoded := make([]byte, 0, a.parts.ByteSize())
	for index := range int(a.parts.Total()) {
		encoded = append(encoded, a.parts.GetPart(index).Bytes...)
	}
	block, err := decodeBlock(encoded)
	if err != nil {
		return err
	}
	if block.Height != a.height {
		return fmt.Errorf("block has height %d, expected %d", block.Height, a.height)
	}
	// Verification caches values in the set, which the state machine shares.
	return checkUnhashedFields(block, chainID, lastValidators.Copy())
}
