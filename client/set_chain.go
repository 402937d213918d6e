package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxSetChanges bounds the chain that an endpoint with retired keys can make a client follow and store. It
// allows a change every day for 40 years.
const maxSetChanges = 1 << 14

// knownSets holds the validator sets that follow from the pinned one by signed changes. Retired keys can sign
// changes too, so a known set is not yet a trusted one. In return there is no order or end height that one
// endpoint's list of changes could corrupt for the others.
type knownSets struct {
	identity protocol.LedgerIdentity
	pinned   protocol.ValidatorSet
	// hashPinned also validates the keys. A client whose headers are all in a shared HeaderCache never calls it.
	hashPinned func() (protocol.Hash, error)
	later      *lru.Cache[protocol.Hash, protocol.ValidatorSet]
	// newestHash names the set that was learned last.
	newestHash atomic.Pointer[protocol.Hash]
}

func newKnownSets(identity protocol.LedgerIdentity, pinned protocol.ValidatorSet) *knownSets {
	later, _ := lru.New[protocol.Hash, protocol.ValidatorSet](2 * maxSetChanges) // The capacity is valid.
	hashPinned := func() (protocol.Hash, error) {
		return lightclient.HashValidators(pinned), pinned.ValidateKeys(identity.GenesisVersion)
	}
	return &knownSets{identity: identity, pinned: pinned, hashPinned: sync.OnceValues(hashPinned), later: later}
}

// findSet returns nil if no known set has hash.
func (s *knownSets) findSet(hash protocol.Hash) protocol.ValidatorSet {
	if pinnedHash, err := s.hashPinned(); err == nil && hash == pinnedHash {
		return s.pinned
	}
	set, _ := s.later.Get(hash)
	return set
}

// findSigners is findSet for the set that signed names.
func (s *knownSets) findSigners(signed *signedHeader) protocol.ValidatorSet {
	if slices.Equal(signed.getSigners(), s.pinned) {
		return s.pinned
	}
	return s.findSet(signed.header.ValidatorsHash())
}

// isNewest reports whether hash names the set that the client has learned last from a change.
func (s *knownSets) isNewest(hash protocol.Hash) bool {
	newestHash := s.newestHash.Load()
	return newestHash != nil && *newestHash == hash
}

func (s *knownSets) newUnknownSetError(hash protocol.Hash) error {
	if _, err := s.hashPinned(); err != nil {
		return fmt.Errorf("%w: validators of ledger %s: %s",
			lightclient.ErrUntrustedValidators, s.identity.LedgerID, err.Error())
	}
	return fmt.Errorf("%w: validators_hash %s of ledger %s does not follow from the validators in the network file",
		lightclient.ErrUntrustedValidators, hash, s.identity.LedgerID)
}

// checkNetworkID fails if the network file has no ID and header needs one.
func (s *knownSets) checkNetworkID(header *lightclient.Header) error {
	if s.identity.NetworkID.IsZero() && header.Trailer.Version() != protocol.Version1 {
		return fmt.Errorf("ledger %s runs protocol version %d, but %w",
			s.identity.LedgerID, header.Trailer.Version(), ErrNetworkFileOutdated)
	}
	return nil
}

// setChain follows one party's list of a ledger's set changes, from the first one on.
type setChain struct {
	sets *knownSets
	// chainHash is the Trailer.SetChainHash of a header that follows the changes so far.
	chainHash protocol.Hash
}

// applyChange learns the next set of change if a known set signed it. A change from before the pinned set
// cannot be verified by itself, but the SetChainHash of each later one covers it.
func (c *setChain) applyChange(change *lightclient.Header) error {
	c.chainHash = change.ExtendSetChain(c.chainHash)
	if err := c.checkComplete(change); err != nil {
		return err
	}
	signers := c.sets.findSet(change.ValidatorsHash())
	if signers == nil || c.sets.findSet(change.NextValidatorsHash()) != nil {
		return nil
	}
	if err := c.sets.checkNetworkID(change); err != nil {
		return err
	}
	if err := change.Verify(c.sets.identity, signers); err != nil {
		return err
	}
	c.sets.later.Add(change.NextValidatorsHash(), change.NextValidators)
	c.sets.newestHash.Store(new(change.NextValidatorsHash()))
	return nil
}

// checkComplete fails unless the applied changes are exactly the version 2 changes up to header.
func (c *setChain) checkComplete(header *lightclient.Header) error {
	if header.Trailer.SetChainHash != c.chainHash {
		return fmt.Errorf("%w: the validator set changes do not match set_chain_hash at height %d",
			lightclient.ErrInvalidProof, header.Height())
	}
	return nil
}

// downloadSet returns the set with hash. It follows the changes that endpoint lists if that set is not known.
func (s *knownSets) downloadSet(
	ctx context.Context, endpoint *Endpoint, hash protocol.Hash,
) (protocol.ValidatorSet, error) {
	if set := s.findSet(hash); set != nil {
		return set, nil
	}
	chain := setChain{sets: s}
	for change, err := range listSetChanges(ctx, endpoint) {
		if err == nil {
			err = chain.applyChange(change)
		}
		if err != nil {
			return nil, err
		}
		if set := s.findSet(hash); set != nil {
			return set, nil
		}
	}
	return nil, s.newUnknownSetError(hash)
}

// listSetChanges yields the unverified changes that endpoint lists, in ascending order. An error ends it.
func listSetChanges(ctx context.Context, endpoint *Endpoint) iter.Seq2[*lightclient.Header, error] {
	return func(yield func(*lightclient.Header, error) bool) {
		query := new(proofrelayv1.ListValidatorSetChangesRequest)
		for changeCount := 0; changeCount < maxSetChanges; {
			page, err := listSetChangesMethod.callAt(ctx, endpoint, query)
			if err == nil && len(page.GetHeaders()) > apilimits.MaxValidatorSetChangesPerPage {
				err = fmt.Errorf("a page has %d set changes, which exceeds the limit", len(page.GetHeaders()))
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(page.GetHeaders()) == 0 {
				return
			}
			for _, encoded := range page.GetHeaders() {
				change, err := lightclient.DecodeHeader(encoded)
				if err == nil && change.Height() <= query.GetAfterHeight() {
					err = fmt.Errorf("set change at height %d follows height %d",
						change.Height(), query.GetAfterHeight())
				}
				if !yield(change, err) || err != nil {
					return
				}
				query.AfterHeight = change.Height()
				changeCount++
			}
		}
	}
}
