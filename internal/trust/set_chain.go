package trust

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// MaxSetChanges bounds the chain that a party with retired keys can make a verifier follow and store. It
// allows a change every day for 40 years.
const MaxSetChanges = 1 << 14

// ErrNetworkFileOutdated means that an identity without a network ID met a header that has one.
var ErrNetworkFileOutdated = errors.New("the network file has no network_id: run `proofrelay network upgrade`")

// SetChanges is one party's unverified list of a ledger's set changes, from the first one on. An error ends it. It
// is read only if a set is unknown, and only as far as needed.
type SetChanges = iter.Seq2[*lightclient.Header, error]

// VerifySignatures decodes a header and checks step 1. The caller must not modify the result.
func (t *Tracker) VerifySignatures(cache *HeaderCache, encoded []byte, changes SetChanges) (*lightclient.Header, error) {
	signed, err := cache.decodeHeader(t.identity, encoded)
	if err != nil {
		return nil, err
	}
	if err := t.checkNetworkID(signed.header); err != nil {
		return nil, err
	}
	signers := t.pinned
	if !slices.Equal(signed.getSigners(), t.pinned) {
		if signers, err = t.ResolveSet(signed.header.ValidatorsHash(), changes); err != nil {
			return nil, err
		}
	}
	if err := signed.verifyOnce(t.identity, signers); err != nil {
		return nil, err
	}
	t.recordChange(signed.header)
	return signed.header, nil
}

// FindSet returns nil if no known set has hash. Retired keys can sign changes too, so a known set is not yet a
// trusted one.
func (t *Tracker) FindSet(hash protocol.Hash) protocol.ValidatorSet {
	if pinnedHash, err := t.hashPinned(); err == nil && hash == pinnedHash {
		return t.pinned
	}
	set, _ := t.laterSets.Get(hash)
	return set
}

// ResolveSet is FindSet, but follows changes if the set is not known.
func (t *Tracker) ResolveSet(hash protocol.Hash, changes SetChanges) (protocol.ValidatorSet, error) {
	if set := t.FindSet(hash); set != nil {
		return set, nil
	}
	chain := setChain{tracker: t}
	for change, err := range changes {
		if err == nil {
			err = chain.applyChange(change)
		}
		if err != nil {
			return nil, err
		}
		if set := t.FindSet(hash); set != nil {
			return set, nil
		}
	}
	return nil, t.newUnknownSetError(hash)
}

// LearnChange verifies change and records it, if a known set signed it. Otherwise it does nothing.
func (t *Tracker) LearnChange(change *lightclient.Header) error {
	signers := t.FindSet(change.ValidatorsHash())
	knownHeight, _ := t.changeHeights.Get(getSignersState(change))
	if signers == nil || (knownHeight >= change.Height() && t.FindSet(change.NextValidatorsHash()) != nil) {
		return nil
	}
	return t.VerifyKnownSigners(change)
}

// VerifyKnownSigners is VerifySignatures for a decoded header whose set must already be known.
func (t *Tracker) VerifyKnownSigners(header *lightclient.Header) error {
	signers := t.FindSet(header.ValidatorsHash())
	if signers == nil {
		return t.newUnknownSetError(header.ValidatorsHash())
	}
	if err := cmp.Or(t.checkNetworkID(header), header.Verify(t.identity, signers)); err != nil {
		return err
	}
	t.recordChange(header)
	return nil
}

func (t *Tracker) recordChange(verified *lightclient.Header) {
	if verified.ChangesValidators() {
		// In this order, no header of the next set verifies while a claim of its predecessor still counts.
		t.recordChangeHeight(getSignersState(verified), verified.Height())
		t.laterSets.Add(verified.NextValidatorsHash(), verified.NextValidators)
	}
}

func getSignersState(header *lightclient.Header) SigningState {
	return SigningState{ValidatorsHash: header.ValidatorsHash(), ActivationHeight: header.Trailer.ActivationHeight}
}

func (t *Tracker) newUnknownSetError(hash protocol.Hash) error {
	if _, err := t.hashPinned(); err != nil {
		return fmt.Errorf("%w: validators of ledger %s: %s",
			lightclient.ErrUntrustedValidators, t.identity.LedgerID, err.Error())
	}
	return fmt.Errorf("%w: validators_hash %s of ledger %s does not follow from the validators in the network file",
		lightclient.ErrUntrustedValidators, hash, t.identity.LedgerID)
}

func (t *Tracker) checkNetworkID(header *lightclient.Header) error {
	if t.identity.NetworkID.IsZero() && header.Trailer.Version() != protocol.Version1 {
		return fmt.Errorf("ledger %s runs protocol version %d, but %w",
			t.identity.LedgerID, header.Trailer.Version(), ErrNetworkFileOutdated)
	}
	return nil
}

// VerifyOffline checks step 1 with those of the encoded changes that are not above the header, which must be all
// that the ledger had. It also returns the header's signers.
func VerifyOffline(
	identity protocol.LedgerIdentity, pinned protocol.ValidatorSet, changes [][]byte, encoded []byte,
) (*lightclient.Header, protocol.ValidatorSet, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, nil, err
	}
	tracker := NewTracker(identity, pinned, Roster{})
	chain := setChain{tracker: tracker}
	for _, encodedChange := range changes {
		change, err := lightclient.DecodeHeader(encodedChange)
		if err == nil && change.Height() <= header.Height() {
			err = chain.applyChange(change)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	err = cmp.Or(tracker.checkNetworkID(header), chain.checkComplete(header), tracker.VerifyKnownSigners(header))
	return header, tracker.FindSet(header.ValidatorsHash()), err
}

// setChain follows one party's list of a ledger's set changes, from the first one on.
type setChain struct {
	tracker *Tracker
	// chainHash is the Trailer.SetChainHash of a header that follows the changes so far.
	chainHash protocol.Hash
}

// applyChange accepts a change from before the pinned set. It cannot be verified by itself, but the SetChainHash
// of each later one covers it.
func (c *setChain) applyChange(change *lightclient.Header) error {
	c.chainHash = change.ExtendSetChain(c.chainHash)
	if err := c.checkComplete(change); err != nil {
		return err
	}
	return c.tracker.LearnChange(change)
}

// checkComplete fails unless the applied changes are exactly the version 2 changes up to header.
func (c *setChain) checkComplete(header *lightclient.Header) error {
	if header.Trailer.SetChainHash != c.chainHash {
		return fmt.Errorf("%w: the validator set changes do not match set_chain_hash at height %d",
			lightclient.ErrInvalidProof, header.Height())
	}
	return nil
}
