//go:build knownbugs

package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugTransferCreditedInAPrunedBlockHasNoState(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	signed, g := d.pinCreditedTransfer(t)
	response, err := g.GetTransferProof(newTestContext(t), connect.NewRequest(&proofrelayv1.GetTransferProofRequest{Id: signed.ID().String()}))
	require.NotEqual(t, connect.CodeUnavailable, connect.CodeOf(err), "BUG: a credited transfer has no state until its acknowledgement: %v", err)
	require.NoError(t, err)
	require.Equal(t, proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED, response.Msg.GetStatus().GetState())
}
