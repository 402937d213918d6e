package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestTransactionCountAboveTheLimitIsAnInvalidArgument(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{})
	query := &proofrelayv1.SubmitTransactionsRequest{Transactions: make([][]byte, protocol.MaxBundleTransactions+1)}
	_, err := g.getKestrelService().SubmitTransactions(newTestContext(t), connect.NewRequest(query))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.ErrorContains(t, err, "transactions")
}
