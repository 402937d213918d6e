package gateway

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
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
