package gateway

import (
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestResubmittedTransferOfAPrunedBlockIsNotPending(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{Validity: 2 * testTimeout}}
	signed, _ := d.signTransfer(t, request)
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
	heights := map[string]uint64{"kestrel": status.Settled.Height}
	chained, direct := d.startExpiredGateway(t, heights, d.gateway.url), d.startExpiredGateway(t, heights)

	checkResubmission := func(g *testGateway) {
		rest := newRESTClient(t, g.url)
		assert.Equal(t, "undetermined", rest.submitTransaction(http.StatusAccepted, signed)["state"])
		assert.Equal(t, "unknown", rest.getObject(http.StatusOK, "/v1/transactions/%s", signed.ID())["state"])
		_, err = g.getKestrelService().SubmitTransactions(ctx,
			connect.NewRequest(&proofrelayv1.SubmitTransactionsRequest{Transactions: [][]byte{signed}}))
		require.NoError(t, err)
		assert.Equal(t, "unknown", rest.getObject(http.StatusOK, "/v1/transactions/%s", signed.ID())["state"])

		fresh, _ := d.signTransfer(t, request)
		assert.Contains(t, []string{"pending", "saved", "credited", "acknowledged"}, rest.submitTransaction(http.StatusAccepted, fresh)["state"])
	}
	checkResubmission(chained)
	checkResubmission(direct)
	require.NoError(t, d.ListProcesses(devnet.RoleValidator)[0].Stop())
	checkResubmission(direct)
}

func TestRESTRejectsOnlyUnexecutedTransactionsOfPrunedBlocks(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	signSequenced := func(sequence uint64) protocol.SignedTransaction {
		signed, _ := d.signTransfer(t, client.TransferRequest{PaymentRequest: client.PaymentRequest{Sequence: &sequence, Validity: time.Hour}})
		return signed
	}
	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{Validity: 10 * time.Second}}
	sequenced, replaced, premature := signSequenced(0), signSequenced(0), signSequenced(2)
	expired, _ := d.signTransfer(t, request)
	unsent, _ := d.signTransfer(t, request)
	var settledHeight uint64
	for _, signed := range []protocol.SignedTransaction{expired, sequenced} {
		status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{})
		require.NoError(t, err)
		require.Equal(t, client.StateAcknowledged, status.State)
		settledHeight = status.Settled.Height
	}
	decoded, err := protocol.DecodeTransaction(unsent)
	require.NoError(t, err)
	heights := map[string]uint64{"kestrel": max(settledHeight, decoded.ValidUntilHeight)}
	chained, direct := d.startExpiredGateway(t, heights, d.gateway.url), d.startExpiredGateway(t, heights)

	for _, g := range []*testGateway{chained, direct} {
		rest := newRESTClient(t, g.url)
		assert.Equal(t, "undetermined", rest.submitTransaction(http.StatusAccepted, expired)["state"])
		assert.Equal(t, "undetermined", rest.submitTransaction(http.StatusAccepted, sequenced)["state"])
		assert.Equal(t, "expired", rest.submitTransaction(http.StatusBadRequest, unsent)["code"])
		assert.Equal(t, "wrong_sequence", rest.submitTransaction(http.StatusBadRequest, replaced)["code"])
		assert.Equal(t, "wrong_sequence", rest.submitTransaction(http.StatusBadRequest, premature)["code"])
	}
}

func TestRESTRejectsAnExpiredTransactionOnlyIfItsWindowWasSearched(t *testing.T) {
	t.Parallel()
	payment := protocol.Payment{Denom: "uusd", Amount: protocol.NewAmount(1)}
	transaction := protocol.Transaction{LedgerID: "kestrel", ValidUntilHeight: 3, Operation: &protocol.Send{Payment: payment}}
	signed := transaction.Sign(protocol.GeneratePrivateKey())
	submitTransaction := func(firstHeight uint64, response *transactionResponse, expectedStatus int) map[string]any {
		network := startFakeNetwork(t, smallBlocks, 10)
		network.setHeights(firstHeight, 10)
		network.setTransactionResponses(t, response, response, response, response)
		g := startGateway(t, Options{Network: network.file})
		g.waitForCoverage(newTestContext(t), t, isCurrentWith(eventlog.HeightRange{First: firstHeight, Last: 10}))
		return newRESTClient(t, g.url).submitTransaction(expectedStatus, signed)
	}
	pruned, lagging := &transactionResponse{FirstHeight: 5, LastHeight: 10}, &transactionResponse{FirstHeight: 1, LastHeight: 2}
	assert.Equal(t, "expired", submitTransaction(1, pruned, http.StatusBadRequest)["code"])
	assert.Equal(t, "undetermined", submitTransaction(5, pruned, http.StatusAccepted)["state"])
	assert.Equal(t, "unavailable", submitTransaction(5, lagging, http.StatusServiceUnavailable)["code"])
}
