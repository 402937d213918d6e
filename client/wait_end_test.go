package client_test

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestWaitEndsIfOnlyGatewaysRetainTheWindow(t *testing.T) {
	n := startNetwork(t)
	reference := n.expireTransfer()
	n.publishFirstBlocks()
	n.config.Gateways = []string{"http://first.invalid", "http://second.invalid"}
	// Each gateway has the blocks of validator 0, but no validator that can attest.
	wrapTransport := func(transport http.RoundTripper) http.RoundTripper {
		return roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if !strings.HasSuffix(request.URL.Host, ".invalid") {
				return transport.RoundTrip(request)
			}
			if ledgerPath, isLedgerMethod := strings.CutPrefix(request.URL.Path, "/kestrel"); isLedgerMethod {
				request = request.Clone(request.Context())
				request.URL.Host = n.kestrel.validators[0].address
				request.URL.Path = ledgerPath
				return transport.RoundTrip(request)
			}
			code := connect.CodeUnimplemented
			if path.Base(request.URL.Path) == "GetTransferProof" {
				code = connect.CodeOutOfRange
			}
			recorder := httptest.NewRecorder()
			err := connect.NewErrorWriter().Write(recorder, request, connect.NewError(code, client.ErrHistoryPruned))
			return recorder.Result(), err
		})
	}
	n.config.Ledgers[0].Endpoints = nil
	sdk, err := client.New(n.config, client.WithTransportWrapper(wrapTransport))
	require.NoError(t, err)
	defer sdk.Close()

	status, err := sdk.Ledgers()[0].Wait(n.ctx, reference, client.WaitOptions{})
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	require.True(t, status.HistoryIncomplete)
}

func TestWaitForAnIDOfTheOtherLedgerEnds(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishFirstBlocks()

	err := n.osprey.sdk.QueryWait(n.ctx, client.Reference{ID: reference.ID})
	require.Equal(t, protocol.CodeWrongLedger, protocol.GetRejectionCode(err))
	require.NoError(t, n.osprey.sdk.QueryWait(n.ctx, client.Reference{}))
}
