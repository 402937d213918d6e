package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/protocol"
)

// gatewayNetwork is a devnet whose clients know only its four gateways.
type gatewayNetwork struct {
	*devnettest.Network
	config *client.Network
	key    protocol.PrivateKey
}

func startGatewayNetwork(t testing.TB, edits ...func(*devnet.Options)) *gatewayNetwork {
	addGateways := func(options *devnet.Options) { options.GatewayCount = 4 }
	n := &gatewayNetwork{Network: devnettest.Start(t, append(edits, addGateways)...)}
	n.key = n.LoadAccount(t, "alice")
	var err error
	n.config, err = client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil
	return n
}

func TestThroughGateways(t *testing.T) {
	t.Parallel()
	n := startGatewayNetwork(t)
	t.Run("a wallet makes at most 6 requests", n.testRequestCount)
	t.Run("a faulty gateway changes no result", n.testFaultyGateway)
	t.Run("a statement reconciles despite a lying gateway", n.testStatement)
	t.Run("a rejected transfer ends as not included", n.testNotIncluded)
	t.Run("a waiting wallet holds one connection", n.testConnectionCount)
}

// testWallet is a new client that asks gateway 0 first, and records its requests and connections.
type testWallet struct {
	*client.Client
	ctx      context.Context
	source   *client.Ledger
	receiver protocol.Address

	mutex       sync.Mutex
	methods     []string
	connections []net.Conn
}

// gatewayFault answers a request to gateway 0, possibly by forwarding it to honest.
type gatewayFault func(request *http.Request, honest http.RoundTripper) (*http.Response, error)

func (n *gatewayNetwork) openWallet(t *testing.T, injected gatewayFault) *testWallet {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	t.Cleanup(cancel)
	w := &testWallet{ctx: ctx, receiver: protocol.GeneratePrivateKey().Address()}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.connections = append(w.connections, connection)
		}
		return connection, err
	}
	wrap := func(honest http.RoundTripper) http.RoundTripper {
		return roundTripFunc(func(request *http.Request) (*http.Response, error) {
			w.mutex.Lock()
			w.methods = append(w.methods, path.Base(request.URL.Path))
			w.mutex.Unlock()
			if injected != nil && "http://"+request.URL.Host == n.config.Gateways[0] {
				return injected(request, honest)
			}
			return honest.RoundTrip(request)
		})
	}
	var err error
	w.Client, err = client.New(n.config, client.WithDialer(dial), client.WithTransportWrapper(wrap))
	require.NoError(t, err)
	t.Cleanup(w.Close)
	w.source = w.Ledgers()[0]
	w.source.UseFileOrder()
	w.source.Counterparty().UseFileOrder()
	return w
}

func (w *testWallet) listMethods() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.methods)
}

func (w *testWallet) countOpenConnections() (openCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, connection := range w.connections {
		if connection.(*net.TCPConn).SetNoDelay(true) == nil {
			openCount++
		}
	}
	return openCount
}

func (w *testWallet) signTransfer(t *testing.T, key protocol.PrivateKey, validity time.Duration) protocol.SignedTransaction {
	request := newTransferRequest()
	request.Receiver = protocol.FormatAddress("osprey", w.receiver)
	request.Validity = validity
	signed, err := w.source.SignTransfer(w.ctx, key, request)
	require.NoError(t, err)
	return signed
}

// payReceiver takes the documented steps of a wallet and checks their results.
func (w *testWallet) payReceiver(t *testing.T, key protocol.PrivateKey) *client.Status {
	signed := w.signTransfer(t, key, 0)
	w.source.UseFileOrder()
	status, err := w.source.SubmitAndWait(w.ctx, signed, client.WaitOptions{Until: client.StateCredited})
	require.NoError(t, err)
	require.Equal(t, w.receiver, status.Packet.Receiver)
	require.NotZero(t, status.Credited.Height)
	balances, err := w.source.Counterparty().GetBalances(w.ctx, w.receiver)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(7), balances.GetAmount("kestrel/uusd"))
	return status
}

func (n *gatewayNetwork) testRequestCount(t *testing.T) {
	// A late block or a stall of the test machine adds requests, so the cheapest of several wallets counts.
	var methods []string
	for attempt := 0; attempt < 30 && (methods == nil || len(methods) > 6); attempt++ {
		w := n.openWallet(t, nil)
		w.payReceiver(t, n.key)
		methods = w.listMethods()
	}
	require.LessOrEqual(t, len(methods), 6, methods)
	require.Contains(t, methods, "SubmitTransactions", "a second gateway must get the transfer before anything is overdue")
}

// replaceStream never submits the transaction, and repeats update forever. With nil it stays silent.
func replaceStream(update *proofrelayv1.WatchTransactionResponse) gatewayFault {
	return func(request *http.Request, honest http.RoundTripper) (*http.Response, error) {
		if path.Base(request.URL.Path) != "WatchTransaction" {
			return honest.RoundTrip(request)
		}
		encoded, err := proto.Marshal(update)
		envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
		reader, writer := io.Pipe()
		context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Canceled) })
		go func() {
			for update != nil && poll.Sleep(request.Context(), 100*time.Millisecond) == nil {
				_, _ = writer.Write(envelope)
			}
		}()
		return newResponse(request, reader), err
	}
}

// editGatewayResponses edits the successful responses of type R.
func editGatewayResponses[R proto.Message](edit func(response R)) gatewayFault {
	return func(request *http.Request, honest http.RoundTripper) (*http.Response, error) {
		var zero R
		method := path.Base(request.URL.Path)
		response, err := honest.RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusOK || string(proto.MessageName(zero).Name()) != method+"Response" {
			return response, err
		}
		message, err := decodeResponse(method, response.Body)
		if err != nil {
			return nil, err
		}
		edit(message.(R))
		encoded, err := proto.Marshal(message)
		response.Body = io.NopCloser(bytes.NewReader(encoded))
		return response, err
	}
}

// replayFirstResponse serves the first response of type R forever.
func replayFirstResponse[R proto.Message]() gatewayFault {
	var first R
	var once sync.Once
	return editGatewayResponses(func(response R) {
		once.Do(func() { first = proto.CloneOf(response) })
		proto.Reset(response)
		proto.Merge(response, first)
	})
}

func (n *gatewayNetwork) testFaultyGateway(t *testing.T) {
	serveOldTips := replayFirstResponse[*proofrelayv1.GetTipsResponse]()
	earlier := n.openWallet(t, serveOldTips)
	status := earlier.payReceiver(t, n.key)
	otherProof, err := earlier.source.GetProof(earlier.ctx, client.Reference{ID: status.ID})
	require.NoError(t, err)
	require.NotContains(t, earlier.listMethods(), "GetBlockEvents")
	require.True(t, verifyProofFile(t, n.config, otherProof.Encode()).Status.State.HasReached(client.StateCredited))

	type update = proofrelayv1.WatchTransactionResponse
	const credited = proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED
	for name, injected := range map[string]gatewayFault{
		"silence":             replaceStream(nil),
		"only heartbeats":     replaceStream(&update{}),
		"false rejection":     replaceStream(&update{State: proofrelayv1.TransactionState_TRANSACTION_STATE_REJECTED}),
		"false non-inclusion": replaceStream(&update{State: proofrelayv1.TransactionState_TRANSACTION_STATE_NOT_INCLUDED}),
		"unproven credit":     replaceStream(&update{State: credited}),
		"another's credit":    replaceStream(&update{State: credited, Proof: otherProof.Transfer.Encode()}),
		"old tips":            serveOldTips,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n.openWallet(t, injected).payReceiver(t, n.key)
		})
	}
}

func (n *gatewayNetwork) testStatement(t *testing.T) {
	w := n.openWallet(t, editGatewayResponses(func(response *proofrelayv1.GetStatementResponse) {
		response.Rows = response.Rows[:len(response.Rows)/2]
	}))
	key := n.LoadAccount(t, "bob")
	opening, err := w.source.GetBalances(w.ctx, key.Address())
	require.NoError(t, err)
	const transferCount = 601 // Their rows need two pages.
	var references []client.Reference
	var transactions []protocol.SignedTransaction
	for range transferCount {
		transactions = append(transactions, w.signTransfer(t, key, 0))
		references = append(references, client.Reference{ID: transactions[len(transactions)-1].ID()})
	}
	var statement *client.Statement
	for statement == nil || statement.RowCount < 2*transferCount {
		_, err = w.source.Submit(w.ctx, transactions...)
		require.NoError(t, err)
		require.NoError(t, poll.Sleep(w.ctx, w.source.Schedule().BlockInterval))
		w.source.UseFileOrder()
		statement, err = w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{Opening: &opening})
		require.NoError(t, err)
	}
	changes := make(map[protocol.Hash][]string)
	for row, err := range statement.Rows(w.ctx) {
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), row.Time, 2*testTimeout)
		changes[row.TransactionID] = append(changes[row.TransactionID], row.Kind+" "+row.Change.String())
	}
	fee, err := w.source.GetMinimumFee(w.ctx, "uusd")
	require.NoError(t, err)
	for _, reference := range references {
		require.ElementsMatch(t, []string{"withdrawal -7", "fee -" + fee.String()}, changes[reference.ID])
	}

	earlier, err := w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{LastHeight: opening.Height})
	require.NoError(t, err)
	require.ElementsMatch(t, opening.Coins, earlier.Closing)
	opening.Coins = opening.Coins[1:]
	_, err = w.source.GetStatement(w.ctx, key.Address(), client.StatementRequest{Opening: &opening})
	require.ErrorContains(t, err, "rows lead back to")
}

func (n *gatewayNetwork) testNotIncluded(t *testing.T) {
	w := n.openWallet(t, nil)
	signed := w.signTransfer(t, protocol.GeneratePrivateKey(), 2*time.Second)
	rejections, err := w.source.Submit(w.ctx, signed)
	require.NoError(t, err)
	require.NotEmpty(t, protocol.GetRejectionCode(rejections[0]))
	reference, err := client.NewReference(signed)
	require.NoError(t, err)
	status, err := w.source.Wait(w.ctx, reference, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, client.StateNotIncluded, status.State)
}

func (n *gatewayNetwork) testConnectionCount(t *testing.T) {
	require.NoError(t, n.ListProcesses(devnet.RoleRelayer)[0].Kill())
	w := n.openWallet(t, nil)
	signed := w.signTransfer(t, n.key, 0)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	cancelAtOneConnection := func() {
		_ = poll.WaitUntil(ctx, 10*time.Millisecond, func() bool { return w.countOpenConnections() == 1 })
		cancel()
	}
	_, err := w.source.SubmitAndWait(ctx, signed, client.WaitOptions{OnProgress: func(status *client.Status) {
		if status.State == client.StateSaved {
			go cancelAtOneConnection()
		}
	}})
	require.ErrorIs(t, err, context.Canceled)
	w.Close()
	require.NoError(t, poll.WaitUntil(w.ctx, 10*time.Millisecond, func() bool { return w.countOpenConnections() == 0 }))
}
