package txquery

import (
	"context"
	"fmt"
	"slices"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/sdk/txstatus"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// VerifiedTransfer is a transfer proof with its content.
type VerifiedTransfer struct {
	*lightclient.ProvenTransfer
	Proof *lightclient.TransferProof
}

// JoinProofs returns the encoded transfer proof of update, with its decline proof if it has one.
func JoinProofs(update *proofrelayv1.WatchTransactionResponse) []byte {
	return append(slices.Clip(update.GetProof()), update.GetDeclineProof()...)
}

// VerifyTransferProof verifies a proof of transaction id that gateway supplied.
func VerifyTransferProof(
	ctx context.Context, l *chain.Ledger, gateway *remote.Endpoint, id protocol.Hash, encoded []byte,
) (VerifiedTransfer, error) {
	proof, err := lightclient.DecodeTransferProof(encoded)
	if err != nil {
		return VerifiedTransfer{}, err
	}
	proven, err := proof.Verify(lightclient.HeaderVerifiers{
		Source: func(encoded []byte) (*lightclient.Header, error) { return l.VerifyPastHeader(ctx, gateway, encoded) },
		Destination: func(encoded []byte) (*lightclient.Header, error) {
			return l.Counterparty().VerifyPastHeader(ctx, gateway.Sibling, encoded)
		},
	})
	if err == nil && proven.Transaction.ID != id {
		err = fmt.Errorf("%w: it is of transaction %s, expected %s",
			lightclient.ErrInvalidProof, proven.Transaction.ID, id)
	}
	return VerifiedTransfer{ProvenTransfer: proven, Proof: proof}, err
}

// NewProvenStatus converts the content of a transfer proof.
func NewProvenStatus(l *chain.Ledger, proven *lightclient.ProvenTransfer) *txstatus.Status {
	status := txstatus.NewIncludedStatus(proven.Transaction, txstatus.NewMilestone(proven.Header))
	switch status.Kind {
	case protocol.OperationTransfer:
		txstatus.SetPacket(status, proven.Batch, proven.Packet)
	case protocol.OperationSend:
		status.Packet = proven.Packet
		status.Fee = proven.Packet.Fee
	}
	if proven.Decline != nil {
		setDecline(l.Counterparty(), status, proven.Decline)
	}
	if proven.Outcome == lightclient.OutcomeIncluded {
		return status
	}
	milestone := txstatus.NewMilestone(proven.OutcomeHeader)
	milestone.FeeReceiver = proven.FeeReceiver
	switch proven.Outcome {
	case lightclient.OutcomeCredited:
		status.State = txstatus.StateCredited
		status.Credited = milestone
	case lightclient.OutcomeAcknowledged:
		status.State = txstatus.StateAcknowledged
		status.Settled = milestone
	default:
		txstatus.SetState(status, txstatus.StateRefunded)
		status.Settled = milestone
	}
	return status
}
