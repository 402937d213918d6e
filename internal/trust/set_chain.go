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

// SetChanges returns the next page of one party's unverified list of a ledger's set changes, as encoded headers. The
// last page is empty. It is called only if a set is unknown, and only as often as needed. Nil lists nothing.
type SetChanges func(afterHeight uint64) ([][]byte, error)

// List yields the changes above afterHeight, in ascending order. An error ends it.
func (s SetChanges) List(afterHeight uint64) iter.Seq2[*lightclient.Header, error] {
	return func(yield func(*lightclient.Header, error) bool) {
		err := s.visitChanges(nil, protocol.LedgerIdentity{}, afterHeight, func(change *signedHeader) bool { return yield(change.header, nil) })
		if err != nil {
			yield(nil, err)
		}
	}
}

// visitChanges calls visit for each change above afterHeight, until that returns false. cache may be nil.
func (s SetChanges) visitChanges(cache *HeaderCache, identity protocol.LedgerIdentity, afterHeight uint64, visit func(*signedHeader) bool) error {
	for changeCount := 0; s != nil && changeCount < MaxSetChanges; {
		page, err := s(afterHeight)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, encoded := range page {
			change, err := cache.decodeHeader(identity, encoded)
			if err != nil {
				return err
			}
			if change.header.Height() <= afterHeight {
				return fmt.Errorf("set change at height %d follows height %d", change.header.Height(), afterHeight)
			}
			if !visit(change) {
				return nil
			}
			afterHeight = change.header.Height()
			changeCount++
		}
	}
	return nil
}

// VerifySignatures decodes a header and checks step 1. The caller must not modify the result.
func (t *Tracker) VerifySignatures(cache *HeaderCache, encoded []byte, changes SetChanges) (*lightclient.Header, error) {
	signed, err := cache.decodeHeader(t.identity, encoded)
	if err != nil {
		return nil, err
	}
	if err := t.checkNetworkID(signed.header); err != nil {
		return nil, err
	}
	signers := t.findSigners(signed)
	if signers == nil {
		if signers, err = t.followChanges(cache, signed.header.ValidatorsHash(), changes); err != nil {
			return nil, err
		}
	}
	if err := t.verifyHeader(signed, signers); err != nil {
		return nil, err
	}
	return signed.header, nil
}

// findSigners is FindSet for the signers of a header. It skips the check of an anchor's keys if the header's cache entry
// already has that set.
func (t *Tracker) findSigners(signed *signedHeader) protocol.ValidatorSet {
	if signers := signed.getSigners(); signers != nil {
		for _, trusted := range t.anchors {
			if slices.Equal(signers, trusted.Validators) {
				return trusted.Validators
			}
		}
	}
	return t.FindSet(signed.header.ValidatorsHash())
}

// FindSet returns nil if no known set has hash. Retired keys can sign changes too, so a known set is not yet a
// trusted one.
func (t *Tracker) FindSet(hash protocol.Hash) protocol.ValidatorSet {
	if set, found := t.laterSets.Get(hash); found {
		return set
	}
	for _, trusted := range t.anchors {
		if trusted.getHash() == hash && trusted.validateKeys() == nil {
			return trusted.Validators
		}
	}
	return nil
}

// ResolveSet is FindSet, but follows changes if the set is not known.
func (t *Tracker) ResolveSet(hash protocol.Hash, changes SetChanges) (protocol.ValidatorSet, error) {
	if set := t.FindSet(hash); set != nil {
		return set, nil
	}
	return t.followChanges(nil, hash, changes)
}

// followChanges learns changes until the set with hash is known. The set is usually a new one, so it starts where the
// previous call ended, then at the checkpoint, and only then at the first change. The start decides what is downloaded
// and not what is trusted: each change still needs two thirds of a known set.
func (t *Tracker) followChanges(cache *HeaderCache, hash protocol.Hash, changes SetChanges) (set protocol.ValidatorSet, err error) {
	var starts []chainPosition
	if end := t.chainEnd.Load(); end != nil {
		starts = append(starts, *end)
	}
	for _, trusted := range slices.Backward(t.anchors) {
		starts = append(starts, chainPosition{height: trusted.Height, chainHash: trusted.SetChainHash})
	}
	var chainErr error
	for _, start := range starts {
		chain := setChain{tracker: t, chainPosition: start}
		chainErr = nil
		err := changes.visitChanges(cache, t.identity, start.height, func(change *signedHeader) bool {
			if chainErr = chain.applyChange(change); chainErr == nil {
				set = t.FindSet(hash)
			}
			return chainErr == nil && set == nil
		})
		if set != nil {
			t.chainEnd.Store(&chain.chainPosition)
		}
		if set != nil || err != nil {
			return set, err
		}
	}
	return nil, cmp.Or(chainErr, t.newUnknownSetError(hash))
}

// LearnChange verifies change and records it, if a known set signed it. Otherwise it does nothing.
func (t *Tracker) LearnChange(change *lightclient.Header) error {
	return t.learnChange(&signedHeader{header: change})
}

func (t *Tracker) learnChange(signed *signedHeader) error {
	change := signed.header
	signers := t.findSigners(signed)
	knownHeight, _ := t.changeHeights.Get(getSignersState(change))
	if signers == nil || (knownHeight >= change.Height() && t.FindSet(change.NextValidatorsHash()) != nil) {
		return nil
	}
	return t.verifyHeader(signed, signers)
}

// VerifyKnownSigners is VerifySignatures for a decoded header whose set must already be known.
func (t *Tracker) VerifyKnownSigners(header *lightclient.Header) error {
	signers := t.FindSet(header.ValidatorsHash())
	if signers == nil {
		return t.newUnknownSetError(header.ValidatorsHash())
	}
	return t.verifyHeader(&signedHeader{header: header}, signers)
}

func (t *Tracker) verifyHeader(signed *signedHeader, signers protocol.ValidatorSet) error {
	if err := cmp.Or(t.checkNetworkID(signed.header), signed.verifyOnce(t.identity, signers)); err != nil {
		return err
	}
	t.recordChange(signed.header)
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
	for _, trusted := range t.anchors {
		if err := trusted.validateKeys(); err != nil {
			return fmt.Errorf("%w: validators of ledger %s: %s",
				lightclient.ErrUntrustedValidators, t.identity.LedgerID, err.Error())
		}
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
			err = chain.applyChange(&signedHeader{header: change})
		}
		if err != nil {
			return nil, nil, err
		}
	}
	err = cmp.Or(tracker.checkNetworkID(header), chain.checkComplete(header), tracker.VerifyKnownSigners(header))
	return header, tracker.FindSet(header.ValidatorsHash()), err
}

// chainPosition is a point in the list of a ledger's set changes. The zero value precedes the first change.
type chainPosition struct {
	height uint64
	// chainHash is the Trailer.SetChainHash of a header that follows the changes up to height.
	chainHash protocol.Hash
}

// setChain follows one party's list of a ledger's set changes.
type setChain struct {
	tracker *Tracker
	chainPosition
}

// applyChange accepts a change from before the pinned set. It cannot be verified by itself, but the SetChainHash
// of each later one covers it.
func (c *setChain) applyChange(change *signedHeader) error {
	c.chainPosition = chainPosition{height: change.header.Height(), chainHash: change.header.ExtendSetChain(c.chainHash)}
	if err := c.checkComplete(change.header); err != nil {
		return err
	}
	return c.tracker.learnChange(change)
}

// checkComplete fails unless the applied changes are exactly the version 2 changes up to header.
func (c *setChain) checkComplete(header *lightclient.Header) error {
	if header.Trailer.SetChainHash != c.chainHash {
		return fmt.Errorf("%w: the validator set changes do not match set_chain_hash at height %d",
			lightclient.ErrInvalidProof, header.Height())
	}
	return nil
}
