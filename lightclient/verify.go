package lightclient

import (
	"bytes"
	"errors"
	"fmt"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"

	"github.com/proofrelay/proofrelay/protocol"
)

// BuildConsensusValidators converts a valid set to CometBFT's type.
func BuildConsensusValidators(set protocol.ValidatorSet) *cmttypes.ValidatorSet {
	validators := make([]*cmttypes.Validator, len(set))
	for index, validator := range set {
		validators[index] = cmttypes.NewValidator(cmted25519.PubKey(validator.PublicKey[:]), int64(validator.Power))
	}
	return cmttypes.NewValidatorSet(validators)
}

// HashValidators returns the hash by which headers name a valid set.
func HashValidators(set protocol.ValidatorSet) protocol.Hash {
	return convertHash(BuildConsensusValidators(set).Hash())
}

// Verify checks that more than two thirds of trusted, a valid set, finalized h on the ledger
// ledgerID, that Trailer is the last item of that block, and that NextValidators is the next set.
func (h *Header) Verify(ledgerID string, trusted protocol.ValidatorSet) error {
	if err := h.verifyStructure(ledgerID); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	validators := BuildConsensusValidators(trusted)
	if trustedHash := convertHash(validators.Hash()); h.ValidatorsHash() != trustedHash {
		return fmt.Errorf("%w: validators_hash is %s at height %d, expected %s", ErrUntrustedValidators, h.ValidatorsHash(), h.Height(), trustedHash)
	}
	commit := h.Signed.Commit
	if err := cmttypes.VerifyCommitLightAllSignatures(ledgerID, validators, commit.BlockID, h.Signed.Height, commit); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	return nil
}

// verifyStructure checks that every part of h is bound to the block hash in its commit.
func (h *Header) verifyStructure(ledgerID string) error {
	if err := h.Signed.ValidateBasic(ledgerID); err != nil {
		return err
	}
	dataHash := hashItem(h.Trailer.Encode())
	for _, sibling := range h.TrailerPath {
		dataHash = protocol.HashChildren(sibling, dataHash)
	}
	if !bytes.Equal(dataHash[:], h.Signed.DataHash) {
		return errors.New("trailer is not the last item under data_hash")
	}
	if !h.ChangesValidators() {
		if len(h.NextValidators) > 0 {
			return errors.New("next_validators is present, but the set does not change")
		}
		return nil
	}
	if h.NextValidators.Validate() != nil || HashValidators(h.NextValidators) != h.NextValidatorsHash() {
		return errors.New("next_validators does not match next_validators_hash")
	}
	return nil
}

// VerifyEvidence checks that trusted finalized two different blocks at one height of ledgerID.
func VerifyEvidence(ledgerID string, trusted protocol.ValidatorSet, first, second *Header) error {
	if first.Height() != second.Height() || first.Hash() == second.Hash() {
		return fmt.Errorf("%w: block %s at height %d does not conflict with block %s at height %d",
			ErrInvalidEvidence, first.Hash(), first.Height(), second.Hash(), second.Height())
	}
	if err := first.Verify(ledgerID, trusted); err != nil {
		return err
	}
	return second.Verify(ledgerID, trusted)
}

// VerifyEvents checks that events are all the events of h's block, in order. It first sets the
// BodyHash of each event that has a body. h must be verified.
func (h *Header) VerifyEvents(events []protocol.EncodedEvent) error {
	for index := range events {
		if event := &events[index]; event.Body != nil {
			event.BodyHash = protocol.HashBytes(event.Body)
		}
	}
	if protocol.ComputeEventsRoot(events) != h.Trailer.EventsRoot {
		return fmt.Errorf("%w: %d events do not match events_root at height %d", ErrInvalidProof, len(events), h.Height())
	}
	return nil
}
