// Package cometconvert converts between CometBFT's types and those of the public packages, which do not
// import CometBFT.
package cometconvert

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// BuildConsensusValidators converts a valid set to CometBFT's type.
func BuildConsensusValidators(set protocol.ValidatorSet) *types.ValidatorSet {
	validators := make([]*types.Validator, len(set))
	for index, validator := range set {
		validators[index] = types.NewValidator(ed25519.PubKey(validator.PublicKey[:]), int64(validator.Power))
	}
	return types.NewValidatorSet(validators)
}

// NewHeader is lightclient.NewHeader for CometBFT's header and commit of a finalized block.
func NewHeader(header *types.Header, commit *types.Commit, items [][]byte, nextValidators protocol.ValidatorSet) (*lightclient.Header, error) {
	encodedHeader, headerErr := header.ToProto().Marshal()
	encodedCommit, commitErr := commit.ToProto().Marshal()
	if err := errors.Join(headerErr, commitErr); err != nil {
		return nil, fmt.Errorf("block %d: %w", header.Height, err)
	}
	return lightclient.NewHeader(lightclient.FinalizedBlock{
		ConsensusHeader: encodedHeader,
		Commit:          encodedCommit,
		Items:           items,
		NextValidators:  nextValidators,
	})
}

// BuildConsensusCommit converts the commit of a header to CometBFT's type.
func BuildConsensusCommit(commit *lightclient.Commit) *types.Commit {
	converted := &types.Commit{
		Height: int64(commit.Height), Round: int32(commit.Round),
		BlockID: types.BlockID{
			Hash: commit.BlockID.Hash, PartSetHeader: types.PartSetHeader{Total: commit.BlockID.PartCount, Hash: commit.BlockID.PartsHash},
		},
	}
	for _, vote := range commit.Votes {
		signature := types.NewCommitSigAbsent()
		if vote != nil {
			signature = types.CommitSig{
				BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: vote.Validator[:], Timestamp: vote.Timestamp, Signature: vote.Signature[:],
			}
		}
		converted.Signatures = append(converted.Signatures, signature)
	}
	return converted
}
