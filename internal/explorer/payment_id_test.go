package explorer

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestPaymentIsFoundBySenderAndID(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t, useExplorerCommand)
	ctx, key := n.newContext(), n.LoadAccount(t, "alice")
	getDocument := func(path string) transactionResponse {
		return fetchJSON[transactionResponse](t, n.url+"/api/"+path, http.StatusOK)
	}
	paymentPath := "addresses/" + n.sender + "/payment?id="
	require.Contains(t, getDocument(paymentPath+"paid").Detail, "unused up to kestrel height")

	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{ID: "paid", Receiver: n.receiver, Denom: "uusd", Amount: protocol.NewAmount(5)}}
	paid, err := n.Kestrel.Pay(ctx, key.Signer(), request, client.WaitOptions{Until: client.StateSaved})
	require.NoError(t, err)
	cancel, err := n.Kestrel.CancelPayment(ctx, key.Signer(), client.CancelRequest{ID: "withdrawn", FeeDenom: "uusd"})
	require.NoError(t, err)
	require.Equal(t, n.sender, n.waitForDetail(cancel.ID.String(), "^a cancel used the payment ID").Cancel.Sender)
	require.Equal(t, client.StateCancelled, getDocument(paymentPath+"withdrawn").State)
	require.Equal(t, paid.ID, getDocument(paymentPath+"paid").ID)
	require.Equal(t, paid.ID, getDocument(paymentPath+"paid%20").ID)
	require.Equal(t, paid.ID, getDocument(paymentPath+protocol.DerivePaymentID("paid").String()).ID)

	// This is how release 0.4.0 has left a row of payout after a late cancel.
	_, err = n.Kestrel.CancelPayment(ctx, key.Signer(), client.CancelRequest{ID: "PAID", FeeDenom: "uusd", ExactID: true})
	require.NoError(t, err)
	require.Equal(t, paid.ID, getDocument(paymentPath+"PAID").ID)
	require.Equal(t, client.StateUnknown, getDocument(paymentPath+"WITHDRAWN").State)

	getLoser := func() transactionResponse {
		signed, err := n.Kestrel.SignTransfer(ctx, key, request)
		require.NoError(t, err)
		reference, err := client.NewReference(signed)
		require.NoError(t, err)
		return getDocument("transactions/" + reference.String())
	}
	require.Equal(t, paid.ID, getLoser().ID)
	require.Contains(t, getLoser().Detail, "never executed")
	request.Memo = "different"
	conflict := getLoser()
	require.Equal(t, client.StateConflict, conflict.State)
	require.Equal(t, paid.ID, conflict.Winner.ID)
}
