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

// Verify checks that more than two thirds of trusted, a valid set, finalized h on the ledger and
// network of identity, that Trailer is the last item of that block, and that NextValidators is the next set.
func (h *Header) Verify(identity protocol.LedgerIdentity, trusted protocol.ValidatorSet) error {
	if err := h.verifyNetwork(identity); err != nil {
		return err
	}
	chainID := identity.ChainID()
	if err := h.verifyStructure(chainID); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	validators := BuildConsensusValidators(trusted)
	if trustedHash := convertHash(validators.Hash()); h.ValidatorsHash() != trustedHash {
		return fmt.Errorf("%w: validators_hash is %s at height %d, expected %s", ErrUntrustedValidators, h.ValidatorsHash(), h.Height(), trustedHash)
	}
	commit := h.Signed.Commit
	if err := cmttypes.VerifyCommitLightAllSignatures(chainID, validators, commit.BlockID, h.Signed.Height, commit); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	return nil
}

// verifyNetwork checks the trailer's network. A version 1 header names none, so it passes on every network
// that started at version 1: the caller must refuse one at or above a Trailer.ActivationHeight that it has
// verified.
func (h *Header) verifyNetwork(identity protocol.LedgerIdentity) error {
	isVersion1 := h.Trailer.Version() == protocol.Version1
	switch {
	case isVersion1 && identity.GenesisVersion >= protocol.Version2:
		return fmt.Errorf("%w: header %d has protocol version 1, but network %s started at version %d",
			ErrWrongNetwork, h.Height(), identity.NetworkID, identity.GenesisVersion)
	case !isVersion1 && h.Trailer.NetworkID != identity.NetworkID:
		return fmt.Errorf("%w: network_id is %s, expected %s", ErrWrongNetwork, h.Trailer.NetworkID, identity.NetworkID)
	default:
		return nil
	}
}

// TrimSignatures returns a copy of h, which signers finalized, with only the signatures that a quorum needs.
func (h *Header) TrimSignatures(signers protocol.ValidatorSet) *Header {
	trimmed := *h
	trimmed.Signed.Commit = removeNilVotes(h.Signed.Commit)
	var power uint64
	for index, validator := range BuildConsensusValidators(signers).Validators {
		signature := &trimmed.Signed.Commit.Signatures[index]
		if signers.ExceedsTwoThirds(power) {
			*signature = cmttypes.NewCommitSigAbsent()
		} else if signature.BlockIDFlag == cmttypes.BlockIDFlagCommit {
			power += uint64(validator.VotingPower)
		}
	}
	return &trimmed
}

// verifyStructure checks that every part of h is bound to the block hash in its commit.
func (h *Header) verifyStructure(chainID string) error {
	if err := h.Signed.ValidateBasic(chainID); err != nil {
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

// VerifyEvidence checks that trusted finalized two different blocks at one height of the ledger identity.
func VerifyEvidence(identity protocol.LedgerIdentity, trusted protocol.ValidatorSet, first, second *Header) error {
	if first.Height() != second.Height() || first.Hash() == second.Hash() {
		return fmt.Errorf("%w: block %s at height %d does not conflict with block %s at height %d",
			ErrInvalidEvidence, first.Hash(), first.Height(), second.Hash(), second.Height())
	}
	if err := first.Verify(identity, trusted); err != nil {
		return err
	}
	return second.Verify(identity, trusted)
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
