package payout

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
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

func TestOnlyGatewayCannotCauseASecondPayment(t *testing.T) {
	network := startNetwork(t)
	config, err := client.LoadNetwork(network.NetworkPath())
	require.NoError(t, err)
	config.Ledgers[0].Endpoints = nil
	config.Ledgers[1].Endpoints = nil
	receiver := protocol.FormatAddress(network.Kestrel.ID(), protocol.Address{1})
	coin := protocol.Coin{Denom: "uusd", Amount: protocol.NewAmount(7)}
	withdrawals := []Withdrawal{{ID: "1", Receiver: receiver, Coin: coin}, {ID: "2", Receiver: receiver, Coin: coin}}
	options := Options{
		Ledger:      network.Kestrel,
		Key:         network.LoadAccount(t, "alice"),
		JournalPath: filepath.Join(t.TempDir(), "journal"),
		OnProgress:  func([]*Entry, error) {},
	}
	_, err = Run(t.Context(), withdrawals[:1], options)
	require.NoError(t, err)
	oldJournal, err := os.ReadFile(options.JournalPath)
	require.NoError(t, err)
	_, err = Run(t.Context(), withdrawals, options)
	require.NoError(t, err)
	tip, err := network.Kestrel.GetTip(t.Context())
	require.NoError(t, err)

	for name, test := range map[string]struct {
		firstHeight   uint64
		history       HistoryMode
		journal       []byte
		expectedError string
	}{
		"omitted rows":                 {1, HistoryCheck, nil, "already paid, but journal"},
		"false pruning, recovery":      {tip.Height() + 1, HistoryRecover, nil, "cannot be determined"},
		"false pruning, older journal": {tip.Height() + 1, HistoryCheck, oldJournal, "cannot be determined"},
	} {
		t.Run(name, func(t *testing.T) {
			opened, err := client.New(config, client.WithTransportWrapper(func(honest http.RoundTripper) http.RoundTripper {
				return omittingTransport{honest, test.firstHeight}
			}))
			require.NoError(t, err)
			defer opened.Close()
			options.Ledger = opened.Ledgers()[0]
			options.History = test.history
			require.NoError(t, os.WriteFile(options.JournalPath, test.journal, 0o600))
			_, err = Run(t.Context(), withdrawals, options)
			require.ErrorContains(t, err, test.expectedError)
		})
	}
	balances, err := network.Kestrel.GetBalances(t.Context(), protocol.Address{1})
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(14), balances.GetAmount("uusd"))
}
