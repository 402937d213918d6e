package upstream

import (
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Reference names a transaction and the heights that can execute it.
type Reference struct {
	ID protocol.Hash
	// FirstValidHeight is 0 for the usual window before ValidUntilHeight, which is 0 if it is not known.
	FirstValidHeight uint64
	ValidUntilHeight uint64
}

// HasExpired reports whether it is known that no block above height can execute the transaction.
func (r Reference) HasExpired(height uint64) bool {
	return r.ValidUntilHeight != 0 && r.ValidUntilHeight <= height
}

// CollectNonInclusion returns valid attestations, of more than a third of the set that follows tip, that no
// block of the transaction's window executed it. It returns none if too few validators attest that.
func (s *Source) CollectNonInclusion(
	ctx context.Context, reference Reference, tip *lightclient.Header,
) ([]*trust.Attestation, error) {
	query := &proofrelayv1.GetTransactionRequest{
		Id:               reference.ID.String(),
		FirstValidHeight: reference.FirstValidHeight,
		ValidUntilHeight: reference.ValidUntilHeight,
	}
	if reference.FirstValidHeight == 0 {
		transaction := protocol.Transaction{ValidUntilHeight: reference.ValidUntilHeight}
		reference.FirstValidHeight = transaction.GetFirstValidHeight(s.Schedule().BlockInterval)
	}
	timing := endpoints.Timing{InitialCount: endpoints.CountOverOneThird(len(s.Endpoints()))}
	send := func(ctx context.Context, endpoint *client.Endpoint) ([]*trust.Attestation, error) {
		return s.requestAttestations(ctx, endpoint, query)
	}
	key := buildQueryKey("GetTransaction", query, tip.Height())
	return shareAnswer(ctx, s, key, func(ctx context.Context) (_ []*trust.Attestation, byteCount int, err error) {
		s.requestCounts.WithLabelValues(key.method).Inc()
		tally := trust.AttestationTally{Validators: s.GetValidators(tip), Required: protocol.NonInclusion{
			NetworkID: tip.Trailer.NetworkID, LedgerID: s.ID(), TransactionID: reference.ID,
			FirstHeight: reference.FirstValidHeight, LastHeight: reference.ValidUntilHeight,
		}}
		if tip.ChangesValidators() {
			tally.Validators = tip.NextValidators
		}
		for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), timing, send) {
			if tally.Add(response.Value); tally.IsComplete() {
				return tally.Counted, len(tally.Counted) * entryOverheadBytes, nil
			}
		}
		return nil, 0, nil
	})
}

func (s *Source) requestAttestations(
	ctx context.Context, endpoint *client.Endpoint, query *proofrelayv1.GetTransactionRequest,
) ([]*trust.Attestation, error) {
	if endpoint.IsGateway() {
		gateway := s.newGatewayClient(endpoint)
		answer, err := unwrapResponse(gateway.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{
			LedgerId: s.ID(), Id: query.GetId(),
			FirstValidHeight: query.GetFirstValidHeight(), ValidUntilHeight: query.GetValidUntilHeight(),
		})))
		return answer.GetStatus().GetStatements(), err
	}
	answer, err := unwrapResponse(endpoint.Service.GetTransaction(ctx, connect.NewRequest(query)))
	return trust.ListAttestations(answer), err
}
