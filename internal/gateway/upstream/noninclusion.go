package upstream

import (
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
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

// Statements are validators' signed statements of non-inclusion.
type Statements = []*proofrelayv1.NonInclusionStatement

// CollectNonInclusion returns valid statements, of more than a third of the set that signed tip, that no
// block of the transaction's window executed it. It returns none if too few validators state that.
func (s *Source) CollectNonInclusion(ctx context.Context, reference Reference, tip *lightclient.Header) (Statements, error) {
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
	send := func(ctx context.Context, endpoint *client.Endpoint) (Statements, error) {
		return s.requestStatements(ctx, endpoint, query)
	}
	question := buildQuestionKey("GetTransaction", query, tip.Height())
	return shareAnswer(ctx, s, question, func(ctx context.Context) (collected Statements, byteCount int, err error) {
		s.requestCounts.WithLabelValues(question.method).Inc()
		validators := s.GetValidators(tip)
		hasSigned := make(map[protocol.PublicKey]bool)
		var signedPower uint64
		for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), timing, send) {
			for _, statement := range response.Value[:min(len(response.Value), len(validators))] {
				signer, isValid := s.verifyStatement(reference, statement)
				if power := validators.GetPower(signer); isValid && power > 0 && !hasSigned[signer] {
					hasSigned[signer] = true
					signedPower += power
					collected = append(collected, statement)
				}
			}
			if validators.ExceedsOneThird(signedPower) {
				return collected, len(collected) * entryOverheadBytes, nil
			}
		}
		return nil, 0, nil
	})
}

func (s *Source) requestStatements(
	ctx context.Context, endpoint *client.Endpoint, query *proofrelayv1.GetTransactionRequest,
) (Statements, error) {
	if endpoint.IsGateway() {
		gateway := s.newGatewayClient(endpoint)
		answer, err := unwrapResponse(gateway.GetTransferProof(ctx, connect.NewRequest(&proofrelayv1.GetTransferProofRequest{
			LedgerId: s.ID(), Id: query.GetId(),
			FirstValidHeight: query.GetFirstValidHeight(), ValidUntilHeight: query.GetValidUntilHeight(),
		})))
		return answer.GetStatus().GetStatements(), err
	}
	answer, err := unwrapResponse(endpoint.Service.GetTransaction(ctx, connect.NewRequest(query)))
	return Statements{
		{FirstHeight: answer.GetFirstHeight(), LastHeight: answer.GetLastHeight(), Signature: answer.GetNonInclusion()},
	}, err
}

func (s *Source) verifyStatement(
	reference Reference,
	message *proofrelayv1.NonInclusionStatement,
) (protocol.PublicKey, bool) {
	statement := protocol.NonInclusion{
		LedgerID: s.ID(), TransactionID: reference.ID,
		FirstHeight: message.GetFirstHeight(), LastHeight: message.GetLastHeight(),
	}
	if protocol.Version(message.GetSignature().GetProtocolVersion()) > protocol.Version1 {
		statement.NetworkID = s.Identity().NetworkID
	}
	signer, err := protocol.ParsePublicKey("public_key", message.GetSignature().GetPublicKey())
	signature := message.GetSignature().GetSignature()
	coversWindow := statement.FirstHeight <= reference.FirstValidHeight && statement.LastHeight >= reference.ValidUntilHeight
	if err != nil || len(signature) != protocol.SignatureSize || !coversWindow {
		return signer, false
	}
	return signer, signer.Verify(statement.GetSignedBytes(), protocol.Signature(signature))
}
