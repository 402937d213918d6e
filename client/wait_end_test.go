package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
	require.NoError(t, err)
	require.Equal(t, client.StateNotIncluded, status.State)
}

func TestWaitForAnIDOfTheOtherLedgerEnds(t *testing.T) {
	n := startNetwork(t)
	reference := n.commitTransfer(7)
	n.publishFirstBlocks()

	err := n.osprey.sdk.QueryWait(n.ctx, client.Reference{ID: reference.ID})
	require.Equal(t, protocol.CodeWrongLedger, protocol.GetRejectionCode(err))
	require.NoError(t, n.osprey.sdk.QueryWait(n.ctx, client.Reference{}))
}

// Only a query of a quorum can end a wait with ErrHistoryPruned or lightclient.ErrUntrustedValidators.
func TestWaitAsksAQuorumIfEveryWatchFailsPermanently(t *testing.T) {
	for name, breakWatches := range map[string]func(*fakeGateways){
		"pruned blocks": func(g *fakeGateways) {
			for index := range g.behaviors {
				g.behaviors[index].watchErrorCode = connect.CodeOutOfRange.String()
			}
		},
		"wrong network file": func(g *fakeGateways) { g.config.Ledgers[0].Validators = g.config.Ledgers[1].Validators },
	} {
		t.Run(name, func(t *testing.T) {
			transfer := recordTransfer(t)
			synctest.Test(t, func(t *testing.T) {
				g := &fakeGateways{recordedTransfer: transfer, behaviors: make([]gatewayBehavior, 3)}
				breakWatches(g)
				source := g.openWallet(t)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				_, err := source.SubmitAndWait(ctx, g.signed, client.WaitOptions{})
				require.Error(t, err)
				require.Contains(t, g.listRequests(), "GetTransaction")
			})
		})
	}
}
