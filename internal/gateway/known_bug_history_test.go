//go:build knownbugs

package gateway

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements(t *testing.T) {
	d := startGatewayDevnet(t, protocol.Version3)
	ctx := newTestContext(t)
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	destinationTip, err := d.wallet.Counterparty().WaitForBlock(ctx, 0)
	require.NoError(t, err)
	timeoutHeight := destinationTip.Height() + 10
	signed, _ := d.signTransfer(t, client.TransferRequest{TimeoutHeight: timeoutHeight})
	saved, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	_, err = d.wallet.Counterparty().WaitForBlock(ctx, timeoutHeight)
	require.NoError(t, err)
	require.NoError(t, relayer.Start())
	refunded, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, refunded.State)

	// The only upstream has neither the saving block nor a copy of its batch.
	firstHeight := saved.Included.Height + 1
	prunedURL := startPrunedProxy(t, d.gateway.url, func(query *proofrelayv1.GetBlockEventsRequest) bool {
		return query.GetFirstHeight() < firstHeight
	})
	upstreamURL := startInterceptingProxy(t, prunedURL, func(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
		if isAnswered = request.URL.Path == "/kestrel"+proofrelayv1connect.LedgerServiceGetSentBatchProcedure; isAnswered {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeOutOfRange, client.ErrHistoryPruned))
		}
		return isAnswered
	})
	g := startGateway(t, Options{Network: d.file, Upstreams: []string{upstreamURL}})
	g.waitForCoverage(ctx, t, hasKestrelHeights(firstHeight, refunded.Settled.Height))
	query := &proofrelayv1.GetStatementRequest{
		Address: protocol.FormatAddress("kestrel", deriveAddress(1)), FirstHeight: firstHeight, LastHeight: refunded.Settled.Height,
	}
	require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, func() bool {
		_, err = g.GetStatement(ctx, connect.NewRequest(query))
		return connect.CodeOf(err) != connect.CodeUnavailable
	}))
	require.NotEqual(t, connect.CodeOutOfRange, connect.CodeOf(err), "BUG: an unrelated account has no statement of indexed blocks: %v", err)
	require.NoError(t, err)
}
