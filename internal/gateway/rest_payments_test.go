package gateway

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func (d *gatewayDevnet) testRESTPayments(t *testing.T, rest *restClient) {
	const identifier = "invoice/7 &?"
	ctx := newTestContext(t)
	path := "/v1/accounts/" + protocol.FormatAddress("kestrel", d.alice.Address()) + "/payment"
	unused := rest.getObject(http.StatusOK, "%s?id=%s", path, url.QueryEscape(identifier))
	require.Equal(t, "unused", unused["state"])
	require.GreaterOrEqual(t, len(unused["lookups"].([]any)), 2)
	rest.getObject(http.StatusBadRequest, "%s", path)
	rest.getObject(http.StatusBadRequest, "%s?id=", path)

	request := client.TransferRequest{PaymentRequest: client.PaymentRequest{ID: identifier}}
	different, _ := d.signTransfer(t, request)
	paid, receiver := d.signTransfer(t, request)
	request.Receiver, request.Denom, request.Amount = receiver, "uusd", protocol.NewAmount(1000)
	repeated, err := d.wallet.SignTransfer(ctx, d.alice, request)
	require.NoError(t, err)
	getReference := func(signed protocol.SignedTransaction) client.Reference {
		reference, err := client.NewReference(signed)
		require.NoError(t, err)
		return reference
	}
	readRepeated, readDifferent := rest.openEvents(ctx, getReference(repeated)), rest.openEvents(ctx, getReference(different))
	rest.submitTransaction(http.StatusAccepted, paid)

	// Every answer about a loser names the winner.
	winnerID := paid.ID().String()
	defer func() { // This is how payout and the custody service spell the ID.
		require.Equal(t, winnerID, rest.getObject(http.StatusOK, "%s?id=%s", path, url.QueryEscape("INVOICE/7 &?"))["id"])
	}()
	final := readFinalState(readRepeated)
	require.Equal(t, []any{winnerID, "acknowledged"}, []any{final["id"], final["state"]})
	require.Equal(t, winnerID, rest.submitTransaction(http.StatusAccepted, repeated)["id"])
	require.Equal(t, winnerID, rest.getObject(http.StatusOK, "/v1/transactions/%s", getReference(repeated))["id"])
	for _, conflict := range []jsonObject{
		readFinalState(readDifferent),
		rest.submitTransaction(http.StatusAccepted, different),
		rest.getObject(http.StatusOK, "/v1/transactions/%s", getReference(different)),
	} {
		require.Equal(t, "conflict", conflict["state"])
		require.Equal(t, winnerID, conflict["winner"].(jsonObject)["id"])
	}

	found := rest.getObject(http.StatusOK, "%s?payment_id=%s", path, protocol.DerivePaymentID(identifier))
	decodeField := func(name string) []byte {
		encoded, err := base64.StdEncoding.DecodeString(found[name].(string))
		require.NoError(t, err)
		return encoded
	}
	proven := verifyTransferProof(t, d.file, decodeField("proof"))
	event, err := protocol.NewReader(decodeField("payment_proof")).ReadEntryProof("payment_proof").Verify(proven.Header.Trailer.EntriesRoot)
	require.NoError(t, err)
	require.Equal(t, []protocol.RecordedPayment{{
		Sender: d.alice.Address(), PaymentID: protocol.DerivePaymentID(identifier), TransactionID: paid.ID(), Kind: protocol.OperationTransfer,
	}}, event.(*protocol.PaymentsRecorded).Payments)

	_, err = d.wallet.CancelPayment(ctx, d.alice.Signer(), client.CancelRequest{ID: "withdrawn", FeeDenom: "uusd"})
	require.NoError(t, err)
	require.Equal(t, "cancelled", rest.getObject(http.StatusOK, "%s?id=withdrawn", path)["state"])
}
