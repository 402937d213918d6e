package lightclient

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/proofrelay/proofrelay/protocol"
)

// Verify checks that more than two thirds of trusted, a valid set, finalized h on the ledger and
// network of identity, that Trailer is the last item of that block, and that NextValidators is the next set.
func (h *Header) Verify(identity protocol.LedgerIdentity, trusted protocol.ValidatorSet) error {
	if err := h.VerifyContent(identity); err != nil {
		return err
	}
	if trustedHash := HashValidators(trusted); h.ValidatorsHash() != trustedHash {
		return fmt.Errorf("%w: validators_hash is %s at height %d, expected %s", ErrUntrustedValidators, h.ValidatorsHash(), h.Height(), trustedHash)
	}
	if err := h.Commit.verifyQuorum(identity.ChainID(), trusted); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	return nil
}

// VerifyContent is Verify without the signatures: it checks that h.Hash() binds every other part of h. The caller must
// know from another source, such as the block accumulator, that the ledger finalized that hash.
func (h *Header) VerifyContent(identity protocol.LedgerIdentity) error {
	if err := h.verifyNetwork(identity); err != nil {
		return err
	}
	if err := h.verifyStructure(identity.ChainID()); err != nil {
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
	case !isVersion1 && (h.Trailer.ActivationHeight == 0 || h.Trailer.ActivationHeight > h.Height()):
		return fmt.Errorf("%w: activation_height is %d, expected 1 to %d", ErrInvalidHeader, h.Trailer.ActivationHeight, h.Height())
	default:
		return nil
	}
}

// TrimSignatures returns a copy of h, which signers finalized, with only the signatures that a quorum needs.
func (h *Header) TrimSignatures(signers protocol.ValidatorSet) *Header {
	trimmed := *h
	trimmed.Commit.Votes = make([]*Vote, len(h.Commit.Votes))
	var power uint64
	for index, member := range sortMembers(signers) {
		if vote := h.Commit.Votes[index]; vote != nil && !signers.ExceedsTwoThirds(power) {
			trimmed.Commit.Votes[index] = vote
			power += member.Power
		}
	}
	return &trimmed
}

// ListVoters returns those of signers, which finalized h, whose votes h holds.
func (h *Header) ListVoters(signers protocol.ValidatorSet) (voters []protocol.PublicKey) {
	for index, member := range sortMembers(signers) {
		if h.Commit.Votes[index] != nil {
			voters = append(voters, member.PublicKey)
		}
	}
	return voters
}

// verifyStructure checks that every part of h is bound to the block hash in its commit.
func (h *Header) verifyStructure(chainID string) error {
	if err := h.validateFields(); err != nil {
		return err
	}
	if h.Consensus.ChainID != chainID {
		return fmt.Errorf("chain_id is %.64q, expected %q", h.Consensus.ChainID, chainID)
	}
	if hash := h.Consensus.ComputeHash(); h.Commit.Height != h.Height() || h.Hash() != hash {
		return fmt.Errorf("commit is for block %s at height %d, expected %s at %d", h.Hash(), h.Commit.Height, hash, h.Height())
	}
	dataHash := hashItem(h.Trailer.Encode())
	for _, sibling := range h.TrailerPath {
		dataHash = protocol.HashChildren(sibling, dataHash)
	}
	if !bytes.Equal(dataHash[:], h.Consensus.DataHash) {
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
