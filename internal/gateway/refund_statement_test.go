package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// startPrunedProxy forwards to the gateway at targetURL, but refuses the queries of Kestrel's blocks that isPruned selects.
func startPrunedProxy(t *testing.T, targetURL string, isPruned func(*proofrelayv1.GetBlockEventsRequest) bool) string {
	return startInterceptingProxy(t, targetURL, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != "/kestrel"+proofrelayv1connect.LedgerServiceGetBlockEventsProcedure {
			return false
		}
		var query proofrelayv1.GetBlockEventsRequest
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if proto.Unmarshal(body, &query) == nil && !isPruned(&query) {
			return false
		}
		_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeOutOfRange, errors.New("pruned")))
		return true
	})
}

func TestCopiedBatchExplainsARefundOfVersion3(t *testing.T) {
	d := startGatewayDevnet(t, protocol.Version3)
	ctx := newTestContext(t)
	waitUntil := func(condition func() bool) {
		t.Helper()
		require.NoError(t, poll.WaitUntil(ctx, 20*time.Millisecond, condition))
	}
	relayer := d.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(t, relayer.Stop())
	destinationTip, err := d.openWallet(t, d.gateway.url).Counterparty().WaitForBlock(ctx, 0)
	require.NoError(t, err)
	timeoutHeight := destinationTip.Height() + 3
	signed, receiver := d.signTransfer(t, client.TransferRequest{TimeoutHeight: timeoutHeight})
	saved, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	firstHeight := saved.Included.Height + 1
	isPruned := func(query *proofrelayv1.GetBlockEventsRequest) bool { return query.GetFirstHeight() < firstHeight }
	upstreamURL := startPrunedProxy(t, d.gateway.url, isPruned)
	late := startGateway(t, Options{Network: d.file, Upstreams: []string{upstreamURL}})
	waitUntil(func() bool {
		_, err := late.getKestrelService().GetSentBatch(ctx, connect.NewRequest(&proofrelayv1.GetSentBatchRequest{
			SourceHeight: saved.Included.Height, StreamId: saved.StreamID, BatchIndex: saved.BatchIndex,
		}))
		return err == nil
	})
	_, err = d.wallet.Counterparty().WaitForBlock(ctx, timeoutHeight)
	require.NoError(t, err)
	require.NoError(t, relayer.Start())
	refunded, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, refunded.State)

	requireRefundRow := func(g *testGateway) {
		g.waitForCoverage(ctx, t, hasKestrelHeights(firstHeight, refunded.Settled.Height))
		request := client.StatementRequest{FirstHeight: firstHeight, LastHeight: refunded.Settled.Height}
		var page *connect.Response[proofrelayv1.GetStatementResponse]
		waitUntil(func() bool {
			page, err = g.GetStatement(ctx, connect.NewRequest(&proofrelayv1.GetStatementRequest{
				Address: protocol.FormatAddress("kestrel", d.alice.Address()), FirstHeight: firstHeight, LastHeight: request.LastHeight,
			}))
			return connect.CodeOf(err) != connect.CodeUnavailable
		})
		require.NoError(t, err)
		require.Len(t, page.Msg.GetRows(), 1)

		g.waitForCoverage(ctx, t, (*proofrelayv1.LedgerCoverage).GetCurrent)
		statement, err := d.openWallet(t, g.url).GetStatement(ctx, d.alice.Address(), request)
		require.NoError(t, err)
		require.Equal(t, 1, statement.RowCount)
		for row, err := range statement.Rows(ctx) {
			require.NoError(t, err)
			require.Equal(t, []string{"refund", receiver, page.Msg.GetRows()[0].GetChange()}, []string{row.Kind, row.Counterparty, row.Change.String()})
		}
	}
	requireRefundRow(late)
	// The second gateway starts when the ledger's state no longer has the batch, and its upstream has indexed the refund.
	requireRefundRow(startGateway(t, Options{Network: d.file, Upstreams: []string{late.url}}))
}

func hasKestrelHeights(firstHeight, lastHeight uint64) func(*proofrelayv1.LedgerCoverage) bool {
	return func(ledger *proofrelayv1.LedgerCoverage) bool {
		return ledger.GetLedgerId() != "kestrel" || slices.ContainsFunc(ledger.GetRanges(), func(heights *proofrelayv1.HeightRange) bool {
			return heights.GetFirstHeight() <= firstHeight && lastHeight <= heights.GetLastHeight()
		})
	}
}

// queryStatementAcrossLostBatch returns the result of an unrelated account's statement across the refund of a batch that
// no upstream has.
func (d *gatewayDevnet) queryStatementAcrossLostBatch(t *testing.T) error {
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
	return err
}
