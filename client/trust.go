package client

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// trustSyncTimeout bounds syncTrust, which delays the first verification.
const trustSyncTimeout = 3 * time.Second

// trustStore holds the validator sets that follow from the pinned one by verified changes.
type trustStore struct {
	identity protocol.LedgerIdentity

	mutex sync.RWMutex
	sets  map[protocol.Hash]trustedSet
	// currentHash names the newest known set, which signs the heights above changeHeight.
	currentHash  protocol.Hash
	changeHeight uint64
	// verifiedHeight is the height of the highest verified header.
	verifiedHeight uint64
}

type trustedSet struct {
	validators protocol.ValidatorSet
	// lastHeight is the last height that the set may sign.
	lastHeight uint64
}

func newTrustStore(identity protocol.LedgerIdentity, pinned protocol.ValidatorSet) *trustStore {
	hash := lightclient.HashValidators(pinned)
	return &trustStore{identity: identity, currentHash: hash, sets: map[protocol.Hash]trustedSet{hash: {pinned, math.MaxUint64}}}
}

// findSigners returns the trusted set that may sign header, or nil, and the height of the newest
// known change.
func (s *trustStore) findSigners(header *lightclient.Header) (signers protocol.ValidatorSet, changeHeight uint64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if set := s.sets[header.ValidatorsHash()]; header.Height() <= set.lastHeight {
		signers = set.validators
	}
	return signers, s.changeHeight
}

// applyChange advances to the next set if header ends the current one. It ignores other changes,
// which are older than the pinned set or already applied.
func (s *trustStore) applyChange(header *lightclient.Header) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if header.Height() <= s.changeHeight || header.ValidatorsHash() != s.currentHash || !header.ChangesValidators() {
		return nil
	}
	current := s.sets[s.currentHash].validators
	if err := header.Verify(s.identity, current); err != nil {
		return err
	}
	s.sets[s.currentHash] = trustedSet{current, header.Height()}
	s.currentHash, s.changeHeight = header.NextValidatorsHash(), header.Height()
	s.sets[s.currentHash] = trustedSet{header.NextValidators, math.MaxUint64}
	return nil
}

func (s *trustStore) recordVerifiedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verifiedHeight = max(s.verifiedHeight, height)
}

func (s *trustStore) getVerifiedHeight() uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.verifiedHeight
}

// adoptSets replaces the known sets by those of source, which must no longer be in use.
func (s *trustStore) adoptSets(source *trustStore) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sets, s.currentHash, s.changeHeight = source.sets, source.currentHash, source.changeHeight
}

// syncTrust adopts, in the background, the verified sequence of set changes that most validators
// serve. Otherwise a new client would trust the pinned set at any height, and one endpoint with the
// keys of that set, however long retired, could forge blocks. If no validator answers, VerifyHeader
// still follows the changes that a header needs.
func (l *Ledger) syncTrust() <-chan struct{} {
	ctx, cancel := context.WithTimeout(context.Background(), trustSyncTimeout)
	type latestSet struct {
		hash         protocol.Hash
		changeHeight uint64
	}
	votes, maxVotes := make(map[latestSet]int), 0
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer cancel()
		_ = queryQuorum(ctx, l, l.downloadTrustStore, func(candidate *trustStore) quorumAction {
			latest := latestSet{candidate.currentHash, candidate.changeHeight}
			if votes[latest]++; votes[latest] > maxVotes {
				maxVotes = votes[latest]
				l.trust.adoptSets(candidate)
			}
			if l.exceedsOneThird(maxVotes) {
				return stopWaiting
			}
			return awaitAll
		})
	}()
	return finished
}

// downloadTrustStore returns a new store with all the set changes that endpoint serves.
func (l *Ledger) downloadTrustStore(ctx context.Context, endpoint *Endpoint) (*trustStore, error) {
	store := newTrustStore(l.identity, l.config.Validators)
	for afterHeight := uint64(0); ; {
		lastHeight, err := store.downloadChanges(ctx, endpoint, afterHeight)
		if err != nil || lastHeight <= afterHeight {
			return store, err
		}
		afterHeight = lastHeight
	}
}

// VerifyHeader decodes and verifies a header of this ledger. If its validator set is not yet known,
// the set changes that lead to it are downloaded from endpoint, which supplied the header.
func (l *Ledger) VerifyHeader(ctx context.Context, endpoint *Endpoint, encoded []byte) (*lightclient.Header, error) {
	header, err := lightclient.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	select {
	case <-l.startTrustSync():
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	signers, afterHeight := l.trust.findSigners(header)
	for signers == nil {
		lastHeight, err := l.trust.downloadChanges(ctx, endpoint, afterHeight)
		if err != nil {
			return nil, err
		}
		if lastHeight <= afterHeight {
			return nil, fmt.Errorf("%w: validators_hash %s at height %d of ledger %s does not follow from the validators in the network file",
				lightclient.ErrUntrustedValidators, header.ValidatorsHash(), header.Height(), l.ID())
		}
		afterHeight = lastHeight
		signers, _ = l.trust.findSigners(header)
	}
	if err := header.Verify(l.Identity(), signers); err != nil {
		return nil, err
	}
	l.trust.recordVerifiedHeight(header.Height())
	return header, nil
}

// downloadChanges applies one page of set changes and returns the height of the last one.
func (s *trustStore) downloadChanges(ctx context.Context, endpoint *Endpoint, afterHeight uint64) (lastHeight uint64, err error) {
	page, err := endpoint.Service.ListValidatorSetChanges(ctx, connect.NewRequest(&proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: afterHeight}))
	if err != nil {
		return 0, err
	}
	for _, encoded := range page.Msg.GetHeaders() {
		change, err := lightclient.DecodeHeader(encoded)
		if err == nil {
			err = s.applyChange(change)
		}
		if err != nil {
			return 0, err
		}
		lastHeight = change.Height()
	}
	return lastHeight, nil
}

// GetValidators returns the set that signed header, which this Ledger must have verified.
func (l *Ledger) GetValidators(header *lightclient.Header) protocol.ValidatorSet {
	signers, _ := l.trust.findSigners(header)
	return signers
}
