package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

// gatewayNetwork is a devnet whose clients know only its four gateways.
type gatewayNetwork struct {
	*devnettest.Network
	config *client.Network
	key    protocol.PrivateKey
}

func startGatewayNetwork(t testing.TB, edits ...func(*devnet.Options)) *gatewayNetwork {
	addGateways := func(options *devnet.Options) {
		options.GatewayCount = 4
		options.OmitGatewayKeys = true
	}
	n := &gatewayNetwork{Network: devnettest.Start(t, append(edits, addGateways)...)}
	n.key = n.LoadAccount(t, "alice")
	var err error
	n.config, err = client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil
	return n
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

// gatewayFault answers a request to gateway 0, possibly by forwarding it to honest. That gateway then appears to
// be behind a proxy without WebSockets.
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
			switch {
			case injected == nil || "http://"+request.URL.Host != n.config.Gateways[0]:
				return honest.RoundTrip(request)
			case request.Header.Get("Upgrade") != "":
				return &http.Response{StatusCode: http.StatusBadRequest, Body: http.NoBody}, nil
			default:
				return injected(request, honest)
			}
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

func (w *testWallet) signTransfer(
	t *testing.T, key protocol.PrivateKey, validity time.Duration,
) protocol.SignedTransaction {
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

// refuseFirstRequests answers the first request of each URL path as a gateway that is not current does.
func refuseFirstRequests() gatewayFault {
	var refusedPaths sync.Map
	return func(request *http.Request, honest http.RoundTripper) (*http.Response, error) {
		if _, wasRefused := refusedPaths.LoadOrStore(request.URL.Path, true); wasRefused {
			return honest.RoundTrip(request)
		}
		_ = request.Body.Close()
		recorder := httptest.NewRecorder()
		failure := connect.NewError(connect.CodeUnavailable, errors.New("the gateway is catching up"))
		err := connect.NewErrorWriter().Write(recorder, request, failure)
		return recorder.Result(), err
	}
}
