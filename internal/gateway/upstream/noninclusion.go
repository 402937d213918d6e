package upstream

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// nonInclusionRetryInterval is how long all clients share a failure to collect attestations.
const nonInclusionRetryInterval = time.Second

// Reference names a transaction and the heights that can execute it.
type Reference struct {
	ID protocol.Hash
	// FirstValidHeight is 0 for the longest window before ValidUntilHeight, which is 0 if it is not known.
	FirstValidHeight uint64
	ValidUntilHeight uint64
}

// HasExpired reports whether it is known that no block above height can execute the transaction.
func (r Reference) HasExpired(height uint64) bool {
	return r.ValidUntilHeight != 0 && r.ValidUntilHeight <= height
}

// ExecutedError is a quorum's unproven claim that the block of Height executed a transaction.
type ExecutedError struct{ Height uint64 }

func (e *ExecutedError) Error() string {
	return fmt.Sprintf("the upstream endpoints report the transaction at height %d", e.Height)
}

// CollectNonInclusion returns valid attestations, of more than a third of the set that follows tip, that no
// block of the transaction's window executed it. It returns none if too few validators attest that, and fails with
// connect.CodeOutOfRange if too few ever can again. That error wraps an ExecutedError if they have the transaction.
func (s *Source) CollectNonInclusion(
	ctx context.Context, reference Reference, tip *lightclient.Header,
) ([]*trust.Attestation, error) {
	if reference.FirstValidHeight == 0 {
		// An ID does not show that its transaction lacks an account sequence.
		transaction := protocol.Transaction{ValidUntilHeight: reference.ValidUntilHeight, Sequence: new(protocol.AccountSequence)}
		reference.FirstValidHeight = transaction.GetFirstValidHeight(s.Schedule().BlockInterval)
	}
	query := &proofrelayv1.GetTransactionRequest{
		Id:               reference.ID.String(),
		FirstValidHeight: reference.FirstValidHeight,
		ValidUntilHeight: reference.ValidUntilHeight,
	}
	timing := endpoints.Timing{InitialCount: endpoints.CountOverOneThird(len(s.Endpoints()))}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (nonInclusionAnswer, error) {
		return s.requestAttestations(ctx, endpoint, query)
	}
	key := buildQueryKey("GetTransaction", query, tip.Height())
	answer, err := shareAnswer(ctx, s, key, func(ctx context.Context) (_ nonInclusionAnswer, byteCount int, err error) {
		s.requestCounts.WithLabelValues(key.method).Inc()
		tally := trust.AttestationTally{Validators: s.getNextValidators(tip), Required: protocol.NonInclusion{
			NetworkID: tip.Trailer.NetworkID, LedgerID: s.ID(), TransactionID: reference.ID,
			FirstHeight: reference.FirstValidHeight, LastHeight: reference.ValidUntilHeight,
		}}
		var pruned []*remote.Endpoint
		endpointsByHeight := make(map[uint64][]*remote.Endpoint)
		for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), timing, send) {
			if tally.Add(response.Value.attestations); tally.IsComplete() {
				return nonInclusionAnswer{attestations: tally.Counted}, len(tally.Counted) * entryOverheadBytes, nil
			}
			if response.Value.isPruned {
				pruned = append(pruned, response.Endpoint)
			}
			if height := response.Value.executedHeight; height != 0 {
				if endpointsByHeight[height] = append(endpointsByHeight[height], response.Endpoint); s.IsQuorum(endpointsByHeight[height]) {
					return nonInclusionAnswer{executedHeight: height}, 0, nil
				}
			}
		}
		// The next block, which would replace this answer, may be far away.
		time.AfterFunc(nonInclusionRetryInterval, func() { s.shared.deleteAnswer(key) })
		others := slices.DeleteFunc(s.pool.ListInOrder(nil), func(endpoint *remote.Endpoint) bool { return slices.Contains(pruned, endpoint) })
		return nonInclusionAnswer{isPruned: s.IsQuorum(pruned) && !s.IsQuorum(others)}, 0, nil
	})
	if answer.executedHeight != 0 {
		return nil, connect.NewError(connect.CodeOutOfRange,
			fmt.Errorf("the gateway lacks a block of ledger %s: %w", s.ID(), &ExecutedError{Height: answer.executedHeight}))
	}
	if answer.isPruned {
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf(
			"the validators of ledger %s lack blocks from first_valid_height %d on, so non-inclusion cannot be proven",
			s.ID(), reference.FirstValidHeight))
	}
	return answer.attestations, err
}

type nonInclusionAnswer struct {
	attestations []*trust.Attestation
	// isPruned means that the retained blocks start after the window does.
	isPruned bool
	// executedHeight is the block that is claimed to have executed the transaction, or 0.
	executedHeight uint64
}

func (s *Source) requestAttestations(
	ctx context.Context, endpoint *remote.Endpoint, query *proofrelayv1.GetTransactionRequest,
) (nonInclusionAnswer, error) {
	if endpoint.IsGateway() {
		gateway := s.newGatewayClient(endpoint)
		answer, err := unwrapResponse(gateway.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{
			LedgerId: s.ID(), Id: query.GetId(),
			FirstValidHeight: query.GetFirstValidHeight(), ValidUntilHeight: query.GetValidUntilHeight(),
		})))
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			return nonInclusionAnswer{isPruned: true}, nil
		}
		status := answer.GetStatus()
		return nonInclusionAnswer{attestations: status.GetStatements(), executedHeight: readProofHeight(status.GetProof())}, err
	}
	answer, err := unwrapResponse(endpoint.Service.GetTransaction(ctx, connect.NewRequest(query)))
	return nonInclusionAnswer{
		attestations:   trust.ListAttestations(answer),
		isPruned:       answer.GetBlock() == nil && answer.GetFirstHeight() > query.GetFirstValidHeight(),
		executedHeight: answer.GetBlock().GetHeight(),
	}, err
}

// readProofHeight returns the unverified height of a transfer proof's transaction, or 0 if encoded is empty or malformed.
func readProofHeight(encoded []byte) uint64 {
	proof, err := lightclient.DecodeTransferProof(encoded)
	if err != nil {
		return 0
	}
	header, err := lightclient.DecodeHeader(proof.Header)
	if err != nil {
		return 0
	}
	return header.Height()
}
