package payout

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
)

// omittingTransport simulates a gateway whose statements have no rows.
type omittingTransport struct {
	http.RoundTripper
	// firstHeight is the lowest height that the gateway claims to have.
	firstHeight uint64
}

func (o omittingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var statementQuery proofrelayv1.GetStatementRequest
	var eventsQuery proofrelayv1.GetBlockEventsRequest
	var headerQuery proofrelayv1.GetHeaderRequest
	queries := map[string]proto.Message{"GetStatement": &statementQuery, "GetBlockEvents": &eventsQuery, "GetHeader": &headerQuery}
	if query := queries[path.Base(request.URL.Path)]; query != nil {
		body, err := io.ReadAll(request.Body)
		if err = errors.Join(err, request.Body.Close(), proto.Unmarshal(body, query)); err != nil {
			return nil, err
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	recorder := httptest.NewRecorder()
	height := max(statementQuery.GetFirstHeight(), eventsQuery.GetFirstHeight(), headerQuery.GetHeight())
	if height != 0 && height < o.firstHeight {
		err := connect.NewErrorWriter().Write(recorder, request, connect.NewError(connect.CodeOutOfRange, errors.New("pruned")))
		return recorder.Result(), err
	}
	if statementQuery.GetAddress() == "" {
		return o.RoundTripper.RoundTrip(request)
	}
	encoded, err := proto.Marshal(&proofrelayv1.GetStatementResponse{
		FirstHeight: o.firstHeight, LastHeight: statementQuery.GetLastHeight(),
	})
	recorder.Header().Set("Content-Type", request.Header.Get("Content-Type"))
	recorder.Body = bytes.NewBuffer(encoded)
	return recorder.Result(), err
}

// openKestrel returns the paying ledger of a client whose requests pass through wrapTransport.
func openKestrel(t *testing.T, config *client.Network, wrapTransport func(http.RoundTripper) http.RoundTripper) *client.Ledger {
	opened, err := client.New(config, client.WithTransportWrapper(wrapTransport))
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened.Ledgers()[0]
}

func TestGatewaysCannotCauseASecondPayment(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	p.runToState(StatePaid)
	olderStore, err := os.ReadFile(p.storePath)
	require.NoError(t, err)
	p.withdrawals = append(p.withdrawals, p.withdrawals[0])
	p.withdrawals[0].ID = "2"
	p.runToState(StatePaid)
	tip, err := network.Kestrel.GetTip(t.Context())
	require.NoError(t, err)
	p.waitForNextWindow()

	for name, test := range map[string]struct {
		gatewayCount  int
		firstHeight   uint64
		store         []byte
		expectedError error
	}{
		"one gateway omits rows":     {1, 1, nil, nil},
		"two gateways omit rows":     {2, 1, nil, nil},
		"false pruning, lost store":  {1, tip.Height() + 1, nil, client.ErrHistoryPruned},
		"false pruning, older store": {1, tip.Height() + 1, olderStore, client.ErrHistoryPruned},
	} {
		config, err := client.LoadNetwork(network.NetworkPath())
		require.NoError(t, err)
		config.Gateways = config.Gateways[:test.gatewayCount]
		config.Ledgers[0].Endpoints = nil
		config.Ledgers[1].Endpoints = nil
		p.Ledger = openKestrel(t, config, func(honest http.RoundTripper) http.RoundTripper {
			return omittingTransport{RoundTripper: honest, firstHeight: test.firstHeight}
		})
		require.NoError(t, os.WriteFile(p.storePath, test.store, 0o600))
		_, err = p.payWithdrawals()
		require.ErrorIs(t, err, test.expectedError, name)
		p.requirePaymentCount(2)
	}
}

func TestRunNeedsNoBlockOfAnEarlierRun(t *testing.T) {
	network := startNetwork(t)
	p := newPayoutTest(t, network, network.Kestrel)
	p.Window.Validity = shortValidity
	status, err := p.Ledger.GetStatus(t.Context(), client.Reference{ID: p.runToState(StatePaid).TransactionID})
	require.NoError(t, err)
	p.waitForNextWindow()
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	p.Ledger = openKestrel(t, config, func(honest http.RoundTripper) http.RoundTripper {
		return omittingTransport{RoundTripper: honest, firstHeight: status.Included.Height + 1}
	})
	p.withdrawals[0].ID = "2"
	p.runToState(StatePaid)
	p.requirePaymentCount(2)
}
