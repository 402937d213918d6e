package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// setChangesPerStep is the number of changes that a quorum must list within one requestTimeout.
const setChangesPerStep = apilimits.MaxValidatorSetChangesPerPage

// DownloadSetChanges returns every header up to tip that changes the validator set. known is a prefix of that list, and
// may be empty. The download continues after known, or after what an earlier call has confirmed, even one that failed.
func (s *Source) DownloadSetChanges(ctx context.Context, tip *lightclient.Header, known []*Header) ([]*Header, error) {
	if err := s.setChangeSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.setChangeSlot.Release(1)
	if len(known) > len(s.setChanges) {
		s.setChanges = known
	}
	changes := s.setChanges[:sort.Search(len(s.setChanges), func(index int) bool { return s.setChanges[index].Height() > tip.Height() })]
	for {
		added, err := s.confirmSetChanges(ctx, tip, changes)
		if err != nil {
			return nil, err
		}
		if changes = append(slices.Clip(changes), added...); len(changes) > len(s.setChanges) {
			s.setChanges = changes
		}
		if len(added) < setChangesPerStep {
			return changes, nil
		}
	}
}

// confirmSetChanges returns up to setChangesPerStep changes that follow known and are not above tip. A quorum must list
// the same blocks, because version 1 has no hash that would reveal an omitted change.
func (s *Source) confirmSetChanges(ctx context.Context, tip *lightclient.Header, known []*Header) ([]*Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var knownHeight uint64
	var knownChainHash protocol.Hash
	for _, change := range known {
		knownHeight, knownChainHash = change.Height(), change.ExtendSetChain(knownChainHash)
	}
	send := func(ctx context.Context, endpoint *remote.Endpoint) ([]*Header, error) {
		return s.listSetChanges(ctx, endpoint, knownHeight, tip.Height())
	}
	endpointsByDigest := make(map[protocol.Hash][]*remote.Endpoint)
	signersByDigest := make(map[protocol.Hash]protocol.ValidatorSet)
	candidatesByDigest := make(map[protocol.Hash][][]*Header)
	var lastFailure error
	for response := range endpoints.AskAll(ctx, s.Endpoints(), send) {
		var digest protocol.Hash
		chainHash, expectedChainHash := knownChainHash, tip.Trailer.SetChainHash
		for _, change := range response.Value {
			digest = protocol.HashChildren(digest, change.Consensus.ComputeHash())
			chainHash = change.ExtendSetChain(chainHash)
		}
		if len(response.Value) == setChangesPerStep {
			expectedChainHash = response.Value[setChangesPerStep-1].Trailer.SetChainHash
		}
		if response.Err != nil || chainHash != expectedChainHash || len(known)+len(response.Value) > trust.MaxSetChanges {
			lastFailure = cmp.Or(response.Err, lastFailure)
			continue
		}
		endpointsByDigest[digest] = append(endpointsByDigest[digest], response.Endpoint)
		candidatesByDigest[digest] = append(candidatesByDigest[digest], response.Value)
		// Any member of the quorum may omit the set.
		if len(response.Value) > 0 && signersByDigest[digest] == nil {
			signersByDigest[digest] = response.Value[0].signers
		}
		if !s.IsQuorum(endpointsByDigest[digest]) {
			continue
		}
		for _, changes := range candidatesByDigest[digest] {
			if len(changes) > 0 {
				changes[0].signers = signersByDigest[digest]
			}
			if lastFailure = s.verifyCommits(known, changes); lastFailure == nil {
				return changes, nil
			}
		}
	}
	return nil, errors.Join(
		fmt.Errorf("too few endpoints agree on the validator set changes after height %d, up to height %d", knownHeight, tip.Height()), lastFailure)
}

// verifyCommits checks each of changes, which follow known, against the set that precedes it, because a quorum confirms
// block hashes but no commit. It fails if neither the network file nor an endpoint has supplied the set that signed the
// ledger's first change.
func (s *Source) verifyCommits(known, changes []*Header) error {
	if len(changes) == 0 {
		return nil
	}
	var signers protocol.ValidatorSet
	if len(known) > 0 {
		signers = known[len(known)-1].NextValidators
	} else if signers = s.FindSigners(changes[:1], changes[0].ValidatorsHash()); signers == nil {
		return fmt.Errorf("no endpoint supplies validator set %s, which signed the set change of height %d",
			changes[0].ValidatorsHash(), changes[0].Height())
	}
	for _, change := range changes {
		if err := change.Verify(s.Identity(), signers); err != nil {
			return fmt.Errorf("set change of height %d: %w", change.Height(), err)
		}
		signers = change.NextValidators
	}
	return nil
}

// listSetChanges returns the first setChangesPerStep changes that endpoint lists above afterHeight, up to lastHeight.
func (s *Source) listSetChanges(
	ctx context.Context,
	endpoint *remote.Endpoint,
	afterHeight, lastHeight uint64,
) (changes []*Header, err error) {
	if err := waitForEndpoint(ctx, endpoint, lastHeight); err != nil {
		return nil, err
	}
	for {
		query := &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: afterHeight}
		page, err := unwrapResponse(endpoint.Service.ListValidatorSetChanges(ctx, connect.NewRequest(query)))
		if err != nil || len(page.GetHeaders()) == 0 {
			return changes, err
		}
		for _, encoded := range page.GetHeaders() {
			change, err := s.verifySetChange(ctx, endpoint, encoded)
			if err != nil || change.Height() > lastHeight {
				return changes, err
			}
			if change.Height() <= afterHeight {
				return nil, fmt.Errorf("set change has height %d, expected one above %d", change.Height(), afterHeight)
			}
			header := &Header{Header: change, Encoded: encoded}
			if afterHeight == 0 {
				signers := protocol.NewReader(page.GetGenesisValidators()).ReadValidatorSet("genesis_validators")
				if signers.Validate() == nil && lightclient.HashValidators(signers) == change.ValidatorsHash() {
					header.signers = signers
				}
			}
			afterHeight = change.Height()
			if changes = append(changes, header); len(changes) == setChangesPerStep {
				return changes, nil
			}
		}
	}
}

// FindSigners returns the set with hash that signed or follows one of changes, or nil. It is not necessarily trusted.
func (s *Source) FindSigners(changes []*Header, hash protocol.Hash) protocol.ValidatorSet {
	for _, change := range changes {
		if change.ValidatorsHash() == hash && change.signers != nil {
			return change.signers
		}
		if change.ValidatorsHash() == hash {
			if signers := s.GetValidators(change.Header); signers != nil {
				return signers
			}
		}
		if change.NextValidatorsHash() == hash {
			return change.NextValidators
		}
	}
	return nil
}

// verifySetChange checks only signatures. The quorum that lists a change confirms its hash, and may have pruned its
// block. A change from before the set in the network file, whose signers are unknown, is only decoded.
func (s *Source) verifySetChange(
	ctx context.Context,
	endpoint *remote.Endpoint,
	encoded []byte,
) (*lightclient.Header, error) {
	change, err := s.VerifyHeaderSignatures(ctx, endpoint, encoded)
	if errors.Is(err, lightclient.ErrUntrustedValidators) {
		return lightclient.DecodeHeader(encoded)
	}
	return change, err
}
