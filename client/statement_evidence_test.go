package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// copiedBatchTransport answers GetSentBatch with sent, as a gateway that has copied it does.
type copiedBatchTransport struct {
	http.RoundTripper
	sent *protocol.BatchSent
}

func (c copiedBatchTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, proofrelayv1connect.LedgerServiceGetSentBatchProcedure) {
		return c.RoundTripper.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	connect.NewUnaryHandler(request.URL.Path, func(
		context.Context, *connect.Request[proofrelayv1.GetSentBatchRequest],
	) (*connect.Response[proofrelayv1.GetSentBatchResponse], error) {
		return connect.NewResponse(&proofrelayv1.GetSentBatchResponse{EventBody: protocol.EncodeEvent(c.sent).Body}), nil
	}).ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// startNetworkWithPrunedRefund refunds a transfer of Kestrel's block 1, which no validator has.
func startNetworkWithPrunedRefund(t *testing.T, version protocol.Version) *testNetwork {
	t.Parallel()
	n := startNetworkWith(t, ledgertest.Options{Version: version})
	expiring := n.Kestrel.BuildTransfer(8)
	expiring.TimeoutHeight = 1
	n.Kestrel.CommitTransactions(n.Kestrel.SignOperation(0, expiring))
	n.Kestrel.CommitEmptyBlocks(1)
	pruneHistory(n.kestrel.validators, 2)
	n.Osprey.CommitEmptyBlocks(2)
	n.RelayUntilIdle()
	n.publishFirstBlocks()
	return n
}

func TestStatementProvesARefundOfVersion4WithoutItsBatch(t *testing.T) {
	n := startNetworkWithPrunedRefund(t, protocol.Version4)
	addresses := []protocol.Address{senderKey.Address(), ledgertest.RelayerAddress}
	statement, err := n.kestrel.sdk.GetCombinedStatement(n.ctx, addresses, client.StatementRequest{FirstHeight: 3})
	require.NoError(t, err)
	var rows [][]string
	for row, err := range statement.Rows(n.ctx) {
		require.NoError(t, err)
		rows = append(rows, []string{row.Kind, row.Change.String(), row.Counterparty})
	}
	require.Equal(t, [][]string{{"refund", "9", ""}, {"settlement_fee_income", "1", ""}}, rows)
	require.False(t, statement.HasUnprovenBatch())
}

func TestStatementReportsARefundThatOnlyAQuorumConfirms(t *testing.T) {
	n := startNetworkWithPrunedRefund(t, protocol.Version3)
	var whole *protocol.BatchSent
	for _, encoded := range n.Kestrel.GetBlock(1).Events {
		if encoded.Kind == protocol.EventBatchSent {
			event, err := protocol.DecodeEvent(encoded.Kind, encoded.Body)
			require.NoError(t, err)
			whole = event.(*protocol.BatchSent)
		}
	}
	// Like the copy of a partly settled batch, this one does not match its PacketsRoot.
	packets, err := whole.Batch.DecodePackets(whole.Packets)
	require.NoError(t, err)
	packets[0].Memo = "unproven"
	unproven := *whole
	unproven.Packets = protocol.AppendPacket(nil, &packets[0])

	for sent, isUnproven := range map[*protocol.BatchSent]bool{whole: false, &unproven: true} {
		wallet, err := client.New(n.config, client.WithTransportWrapper(func(transport http.RoundTripper) http.RoundTripper {
			return copiedBatchTransport{RoundTripper: transport, sent: sent}
		}))
		require.NoError(t, err)
		t.Cleanup(wallet.Close)
		statement, err := wallet.Ledgers()[0].GetCombinedStatement(n.ctx, []protocol.Address{senderKey.Address()}, client.StatementRequest{FirstHeight: 3})
		require.NoError(t, err)
		require.Equal(t, 1, statement.RowCount)
		require.Equal(t, isUnproven, statement.HasUnprovenBatch())
	}
}
