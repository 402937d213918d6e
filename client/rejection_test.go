package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// rejectingTransport answers each submission in memory, with the rejection of the request's host.
type rejectingTransport map[string]delayedRejection

type delayedRejection struct {
	rejection *proofrelayv1.Rejection
	delay     time.Duration
}

func (r rejectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	answer := r[request.URL.Host]
	select {
	case <-time.After(answer.delay):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	connect.NewUnaryHandler(request.URL.Path, func(
		context.Context, *connect.Request[proofrelayv1.SubmitTransactionsRequest],
	) (*connect.Response[proofrelayv1.SubmitTransactionsResponse], error) {
		return connect.NewResponse(&proofrelayv1.SubmitTransactionsResponse{Results: []*proofrelayv1.SubmitResult{{Rejection: answer.rejection}}}), nil
	}).ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// submitWithRejections returns the result of Submit if the validators answer with rejections, in that order on virtual time.
func submitWithRejections(t *testing.T, rejections ...*proofrelayv1.Rejection) (result error) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: len(rejections)})
	transport := make(rejectingTransport)
	urls := make(map[string][]string)
	for index, rejection := range rejections {
		for _, ledgerID := range []string{pair.Kestrel.ID, pair.Osprey.ID} {
			host := fmt.Sprintf("%s%d.invalid", ledgerID, index)
			transport[host] = delayedRejection{rejection: rejection, delay: time.Duration(index+1) * time.Millisecond}
			urls[ledgerID] = append(urls[ledgerID], "http://"+host)
		}
	}
	signed := pair.Kestrel.SignOperation(0, pair.Kestrel.BuildTransfer(1))
	synctest.Test(t, func(t *testing.T) {
		wallet, err := client.New(networkfile.Build(pair.Genesis, urls), client.WithHTTPClient(&http.Client{Transport: transport}))
		require.NoError(t, err)
		defer wallet.Close()
		wallet.Ledgers()[0].UseFileOrder()
		results, err := wallet.Ledgers()[0].Submit(t.Context(), signed)
		require.NoError(t, err)
		result = results[0]
	})
	return result
}

func newFundsRejection(field, value, reason string) *proofrelayv1.Rejection {
	return &proofrelayv1.Rejection{Code: string(protocol.CodeInsufficientFunds), Field: field, Value: value, Reason: reason}
}

func TestRejectionHasOnlyTheTextOfAQuorum(t *testing.T) {
	t.Parallel()
	rejectWith := func(reason string) *proofrelayv1.Rejection { return newFundsRejection("", "", reason) }
	require.EqualError(t, submitWithRejections(t, rejectWith("true"), rejectWith("stale"), rejectWith("forged"), rejectWith("true")), "true")

	rejection := submitWithRejections(t, rejectWith("forged 1"), rejectWith("forged 2"), rejectWith("forged 3"), rejectWith("forged 4"))
	require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(rejection))
	require.NotContains(t, rejection.Error(), "forged")

	distinctCodes := []*proofrelayv1.Rejection{rejectWith(""), {Code: "b"}, {Code: "c"}, {Code: "d"}}
	require.ErrorIs(t, submitWithRejections(t, distinctCodes...), client.ErrUnavailable)
}

func TestRejectionKeepsTheFieldAndValueOfAQuorum(t *testing.T) {
	t.Parallel()
	expected := &protocol.Rejection{
		Code: protocol.CodeInsufficientFunds, Field: "amount", Value: "5",
		Reason: "the endpoints agree on the code insufficient_funds, but not on its details",
	}
	forged, honest := newFundsRejection("forged", "5", "a"), newFundsRejection("amount", "5", "b")
	otherValue, otherField := newFundsRejection("amount", "6", "c"), newFundsRejection("fee", "5", "d")
	require.Equal(t, expected, submitWithRejections(t, forged, honest, newFundsRejection("amount", "5", "e"), otherValue))

	expected.Value = ""
	require.Equal(t, expected, submitWithRejections(t, forged, honest, otherValue, otherField))

	require.ErrorIs(t, submitWithRejections(t, forged, honest, otherField, newFundsRejection("", "5", "f")), client.ErrUnavailable)
}
