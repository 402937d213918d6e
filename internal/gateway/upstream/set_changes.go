package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// DownloadSetChanges returns every header up to tip that changes the validator set. A quorum must list the same
// blocks, because version 1 has no hash that would reveal an omitted change.
func (s *Source) DownloadSetChanges(ctx context.Context, tip *lightclient.Header) ([]*Header, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	send := func(ctx context.Context, endpoint *remote.Endpoint) ([]*Header, error) {
		return s.listSetChanges(ctx, endpoint, tip.Height())
	}
	endpointsByDigest := make(map[protocol.Hash][]*remote.Endpoint)
	signersByDigest := make(map[protocol.Hash]protocol.ValidatorSet)
	candidatesByDigest := make(map[protocol.Hash][][]*Header)
	var lastFailure error
	for response := range endpoints.AskAll(ctx, s.Endpoints(), send) {
		var digest, chainHash protocol.Hash
		for _, change := range response.Value {
			digest = protocol.HashChildren(digest, change.Consensus.ComputeHash())
			chainHash = change.ExtendSetChain(chainHash)
		}
		if response.Err != nil || chainHash != tip.Trailer.SetChainHash {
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
			if lastFailure = s.verifyCommits(changes); lastFailure == nil {
				return changes, nil
			}
		}
	}
	return nil, errors.Join(
		fmt.Errorf("too few endpoints agree on the validator set changes up to height %d", tip.Height()), lastFailure)
}

// verifyCommits checks each of changes against the set that precedes it, because a quorum confirms block hashes but no
// commit. It fails if neither the network file nor an endpoint has supplied the set that signed the first change.
func (s *Source) verifyCommits(changes []*Header) error {
	if len(changes) == 0 {
		return nil
	}
	signers := s.FindSigners(changes[:1], changes[0].ValidatorsHash())
	if signers == nil {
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

func (s *Source) listSetChanges(
	ctx context.Context,
	endpoint *remote.Endpoint,
	lastHeight uint64,
) (changes []*Header, err error) {
	if err := waitForEndpoint(ctx, endpoint, lastHeight); err != nil {
		return nil, err
	}
	for afterHeight := uint64(0); ; {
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
			if change.Height() <= afterHeight || len(changes) == trust.MaxSetChanges {
				return nil, fmt.Errorf(
					"set change %d has height %d, expected one above %d",
					len(changes),
					change.Height(),
					afterHeight,
				)
			}
			afterHeight = change.Height()
			header := &Header{Header: change, Encoded: encoded}
			if len(changes) == 0 {
				signers := protocol.NewReader(page.GetGenesisValidators()).ReadValidatorSet("genesis_validators")
				if signers.Validate() == nil && lightclient.HashValidators(signers) == change.ValidatorsHash() {
					header.signers = signers
				}
			}
			changes = append(changes, header)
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
