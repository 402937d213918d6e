package client_test

import (
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestRequestsAreSplitIfEveryProxyRefusesTheirSize(t *testing.T) {
	n := startNetwork(t)
	paid := n.commitPayments()
	opened, err := client.New(n.config, client.WithTransportWrapper(func(honest http.RoundTripper) http.RoundTripper {
		return roundTripFunc(func(request *http.Request) (*http.Response, error) { return limitRequestSize(16<<10)(request, honest) })
	}))
	require.NoError(t, err)
	defer opened.Close()
	ledger := opened.Ledgers()[0]

	transactions := make([]protocol.SignedTransaction, 300)
	for index := range transactions {
		transactions[index] = n.signTransfer(1)
	}
	rejections, err := ledger.Submit(n.ctx, transactions...)
	require.NoError(t, err)
	require.Equal(t, make([]error, len(transactions)), rejections)
	hasAllInOrder := func(v *testValidator) bool { return reflect.DeepEqual(transactions, listPooled(v)) }
	require.True(t, slices.ContainsFunc(n.kestrel.validators, hasAllInOrder))

	ids := make([]protocol.PaymentID, 2000)
	for index := range ids {
		ids[index] = protocol.PaymentID{1, byte(index), byte(index >> 8)}
	}
	ids[1999] = searchedIDs[0]
	statuses, err := ledger.FindPayments(n.ctx, senderKey.Address(), ids)
	require.NoError(t, err)
	require.Equal(t, client.StateUnknown, statuses[1998].State)
	require.Equal(t, paid.ID(), statuses[1999].ID)
}
