package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/mempool"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// fakeMempool checks transactions against the tip and keeps none.
type fakeMempool struct {
	tip     *chain.Tip
	refusal error
}

func (m *fakeMempool) Submit(clientAddress netip.Addr, transactions [][]byte) (results []mempool.Result, err error) {
	if !clientAddress.IsLoopback() {
		return nil, fmt.Errorf("clientAddress is %s, expected a loopback address", clientAddress)
	}
	state := m.tip.Latest().State
	for _, encoded := range transactions {
		transaction, err := state.Parameters().PrepareTransaction(encoded)
		if err == nil {
			err = state.CheckTransaction(&transaction)
		}
		results = append(results, mempool.Result{ID: transaction.ID, Rejection: err})
	}
	return results, m.refusal
}

func (*fakeMempool) GetStatus(protocol.Hash) mempool.Status { return mempool.Status{} }
func (*fakeMempool) EstimateFeeClass() protocol.FeeClass    { return 0 }
func (*fakeMempool) CountTransactions() int                 { return 0 }

// testNode serves the blocks of one test ledger.
type testNode struct {
	Options
	t       testing.TB
	ledger  *ledgertest.Ledger
	address string
	// service is a gRPC client that uses HTTP/2 without TLS.
	service proofrelayv1connect.LedgerServiceClient
	stop    context.CancelFunc
}

func startNode(t testing.TB, ledger *ledgertest.Ledger, configure ...func(*Options)) *testNode {
	t.Helper()
	storage, err := store.Open(store.Options{Directory: "data", FS: vfs.NewMem(), BlockInterval: time.Second})
	require.NoError(t, err)
	tip := chain.NewTip()
	tip.Publish(&chain.PublishedBlock{State: ledger.GetBlock(0).State})
	tip.SetReady(true)
	_, relayHandler := proofrelayv1connect.NewRelayServiceHandler(proofrelayv1connect.UnimplementedRelayServiceHandler{})
	node := &testNode{t: t, ledger: ledger, Options: Options{
		LedgerID:        ledger.ID,
		PrivateKey:      ledger.GetValidatorKey(ledger.State().Validators()[0].PublicKey),
		Tip:             tip,
		Store:           storage,
		Mempool:         &fakeMempool{tip: tip},
		NewRelayHandler: func(proofrelayv1connect.LedgerServiceHandler) http.Handler { return relayHandler },
	}}
	for _, apply := range configure {
		apply(&node.Options)
	}
	node.startServer()
	return node
}

func (n *testNode) startServer() {
	server, err := NewServer(n.Options)
	require.NoError(n.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- server.Serve(ctx, listener) }()
	n.t.Cleanup(func() {
		cancel()
		require.NoError(n.t, <-stopped)
		require.NoError(n.t, n.Store.Close())
	})
	n.address = listener.Addr().String()
	n.stop = cancel
	n.service = proofrelayv1connect.NewLedgerServiceClient(newCleartextHTTP2Client(n.t), "http://"+n.address, connect.WithGRPC())
}

func newCleartextHTTP2Client(t testing.TB) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// publishBlocks stores and publishes the blocks that the ledger has committed since the last call.
func (n *testNode) publishBlocks() {
	for height := n.Store.LatestHeight() + 1; height <= n.ledger.Height(); height++ {
		n.publishBlock(height)
	}
}

func (n *testNode) publishBlock(height uint64) {
	block := n.ledger.GetBlock(height)
	header := block.Header.Encode()
	require.NoError(n.t, n.Store.AppendBlock(&store.LoggedBlock{
		Height: height, Items: block.Items, SignedHeader: header, ChangesValidatorSet: block.Header.ChangesValidators(),
	}))
	require.NoError(n.t, n.Store.AppendEvents(height, block.Events))
	n.Tip.Publish(&chain.PublishedBlock{Height: height, SignedHeader: header, State: block.State})
}

// skipHistory makes the node's history start after height, as a snapshot does.
func (n *testNode) skipHistory(height uint64) {
	require.NoError(n.t, n.Store.ImportSnapshot(&store.LoggedBlock{Height: height}, nil, func(io.Writer) error { return nil }))
}

// postJSON makes a request as curl does, over HTTP/1.1.
func (n *testNode) postJSON(procedure, body string) (status int, responseBody string) {
	response, err := http.Post("http://"+n.address+procedure, "application/json", strings.NewReader(body))
	require.NoError(n.t, err)
	defer response.Body.Close()
	require.False(n.t, response.Uncompressed, "responses must not be compressed")
	encoded, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	return response.StatusCode, string(encoded)
}

func (n *testNode) verifyHeader(encoded []byte) *lightclient.Header {
	header, err := lightclient.DecodeHeader(encoded)
	require.NoError(n.t, err)
	require.NoError(n.t, header.Verify(n.ledger.Parameters.Identity(), n.ledger.GetBlock(0).State.Validators()))
	return header
}

// verifyEvents checks the proof in block, and returns the kinds of the events that have a body.
func (n *testNode) verifyEvents(block *proofrelayv1.BlockEvents) (kinds []protocol.EventKind) {
	events := make([]protocol.EncodedEvent, len(block.GetEvents()))
	for index, event := range block.GetEvents() {
		events[index] = protocol.EncodedEvent{Kind: protocol.EventKind(event.GetKind()), Body: event.GetBody()}
		copy(events[index].BodyHash[:], event.GetBodyHash())
		if len(event.GetBody()) > 0 {
			kinds = append(kinds, events[index].Kind)
		}
	}
	require.NoError(n.t, n.verifyHeader(block.GetHeader()).VerifyEvents(events))
	return kinds
}

type unaryMethod[Request, Response any] = func(context.Context, *connect.Request[Request]) (*connect.Response[Response], error)

// callMethod makes a request that must succeed.
func callMethod[Request, Response any](t *testing.T, method unaryMethod[Request, Response], request *Request) *Response {
	t.Helper()
	response, err := method(t.Context(), connect.NewRequest(request))
	require.NoError(t, err)
	return response.Msg
}

// requireFailure makes a request that must fail with code, and with message in its text.
func requireFailure[Request, Response any](t *testing.T, method unaryMethod[Request, Response], request *Request, code connect.Code, message string) {
	t.Helper()
	_, err := method(t.Context(), connect.NewRequest(request))
	require.ErrorContains(t, err, message)
	require.Equal(t, code, connect.CodeOf(err))
}
