package rpc

import (
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/protocol"
)

// paymentReadBytes is the charge for looking up one payment ID, which may read pages of the index.
const paymentReadBytes = 256

// GetPayments attests which of a sender's payment IDs the finalized blocks have used.
func (s *ledgerService) GetPayments(ctx context.Context, request *connect.Request[proofrelayv1.GetPaymentsRequest]) (*connect.Response[proofrelayv1.GetPaymentsResponse], error) {
	sender, ids, err := apiserver.ParsePaymentQuery(request.Msg.GetSender(), request.Msg.GetPaymentIds())
	if err != nil {
		return nil, err
	}
	if _, err := s.WaitForHeight(ctx, request.Msg.GetMinHeight(), request.Msg.GetWaitMs()); err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	admission.ChargeReadBytes(ctx, paymentReadBytes*int64(len(ids)))
	state := s.Tip.Latest().State
	attestation := protocol.PaymentAttestation{
		NetworkID: state.Parameters().Identity().NetworkID, LedgerID: s.LedgerID, Sender: sender, Height: state.Height(),
		PaymentIDs: ids, IsUsed: make([]bool, len(ids)),
	}
	lookup := &proofrelayv1.PaymentLookup{Height: state.Height(), PublicKey: s.PrivateKey.PublicKey().String()}
	for index, id := range ids {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		height, isUsed := state.FindPayment(sender, id)
		attestation.IsUsed[index] = isUsed
		lookup.Uses = append(lookup.Uses, &proofrelayv1.PaymentUse{Used: isUsed, Height: height})
	}
	signature := s.PrivateKey.Sign(attestation.GetSignedBytes())
	lookup.Signature = signature[:]
	return connect.NewResponse(&proofrelayv1.GetPaymentsResponse{Lookups: []*proofrelayv1.PaymentLookup{lookup}}), nil
}
