package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// limitInflow executes Osprey's first governance operation, which limits the inflow of uusd vouchers.
func (d *gatewayDevnet) limitInflow(t *testing.T, maxInflow uint64) {
	ctx := newTestContext(t)
	validUntilHeight, err := d.Osprey.GetProposalExpiry(ctx, time.Hour)
	require.NoError(t, err)
	governance := &protocol.Governance{
		NetworkID: d.file.NetworkID, Action: protocol.ActionUpdateDenom, ValidUntilHeight: validUntilHeight,
		Denom: protocol.DenomParameters{
			Name: "kestrel/uusd", FlowLimit: protocol.FlowLimit{WindowSeconds: 3600, MaxInflow: protocol.NewAmount(maxInflow)},
		},
	}
	for _, process := range d.ListValidators("osprey") {
		governance.Approvals = append(governance.Approvals, governance.SignApproval("osprey", devnettest.LoadKey(t, process.KeyPath())))
	}
	destination := d.wallet.Counterparty()
	signed, err := destination.SignOperation(ctx, d.alice, governance, 0)
	require.NoError(t, err)
	_, err = destination.SubmitAndWait(ctx, signed, client.WaitOptions{})
	require.NoError(t, err)
}

func TestDeclineIsProvenBeforeAndAfterTheRefund(t *testing.T) {
	d := startGatewayDevnet(t, protocol.LatestVersion)
	ctx := newTestContext(t)
	d.limitInflow(t, 1500)
	d.completeTransfer(ctx, t, d.wallet)
	rest := newRESTClient(t, d.file.Gateways[0])
	var remainingInflows []any
	for _, denom := range rest.getObject(http.StatusOK, "/v1/ledgers")["ledgers"].([]any)[1].(jsonObject)["denoms"].([]any) {
		remainingInflows = append(remainingInflows, denom.(jsonObject)["remaining_inflow"])
		if denom.(jsonObject)["name"] == "kestrel/uusd" {
			require.Equal(t, "USD", denom.(jsonObject)["symbol"], "limitInflow erases the stored symbol, but the home ledger's applies")
		}
	}
	require.Contains(t, remainingInflows, "499")

	signed, _ := d.signTransfer(t, client.TransferRequest{Timeout: 15 * time.Second})
	var firstDeclined *client.Status
	status, err := d.wallet.SubmitAndWait(ctx, signed, client.WaitOptions{OnProgress: func(status *client.Status) {
		if firstDeclined == nil && status.Decline != nil {
			firstDeclined = status
		}
	}})
	require.NoError(t, err)
	require.Equal(t, client.StateRefunded, status.State)
	require.NotNil(t, firstDeclined)
	require.Equal(t, client.StateSaved, firstDeclined.State)
	require.False(t, firstDeclined.Refundable)
	require.Equal(t, protocol.DeclineOverLimit, status.Decline.Cause)
	require.Equal(t, "over_limit", rest.getObject(http.StatusOK, "/v1/transactions/%s", status.ID)["declined"].(jsonObject)["cause"])

	withoutGateways := *d.file
	withoutGateways.Gateways = nil
	direct, err := client.New(&withoutGateways)
	require.NoError(t, err)
	defer direct.Close()
	for _, ledger := range []*client.Ledger{d.wallet, direct.Ledgers()[0]} {
		proof, err := ledger.GetProof(ctx, client.Reference{ID: status.ID})
		require.NoError(t, err)
		verified, err := proof.Verify(d.file)
		require.NoError(t, err)
		require.Equal(t, protocol.DeclineOverLimit, verified.Status.Decline.Cause)
		require.Equal(t, status.Decline.Height, verified.Status.Decline.Height)
	}
}
