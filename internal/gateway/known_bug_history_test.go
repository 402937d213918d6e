//go:build knownbugs

package gateway

import (
	"context"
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

func TestKnownBugGatewayWithALaterSetOmitsOlderBlocks(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	d.testSetChange(t)
	ctx := newTestContext(t)
	upstreams := []string{d.gateway.url}
	startGateway(t, Options{Network: d.file, Upstreams: upstreams}).waitForCoverage(ctx, t, hasAllHistory)

	laterFile, err := client.LoadNetwork(d.NetworkPath())
	require.NoError(t, err)
	for index := range laterFile.Ledgers[0].Validators {
		laterFile.Ledgers[0].Validators[index].Power++ // As in testSetChange.
	}
	g := startGateway(t, Options{Network: laterFile, Upstreams: upstreams})
	g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
	copyCtx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var coverage *proofrelayv1.LedgerCoverage
	err = poll.WaitUntil(copyCtx, 100*time.Millisecond, func() bool {
		response, err := g.GetCoverage(ctx, connect.NewRequest(new(proofrelayv1.GetCoverageRequest)))
		require.NoError(t, err)
		coverage = response.Msg.GetLedgers()[0]
		return hasAllHistory(coverage)
	})
	require.NoError(t, err, "BUG: the gateway did not copy the blocks before its network file's validator set: it has %v", coverage.GetRanges())
}

func TestKnownBugRefundOfAPrunedBatchBlocksOtherStatements(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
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
