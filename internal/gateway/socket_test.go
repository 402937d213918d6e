package gateway

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/lightclient"
)

// testSocket is a wallet socket without the SDK.
type testSocket struct {
	net.Conn
	t      *testing.T
	reader io.Reader
}

func (s *testSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (g *testGateway) dialSocket(t *testing.T, query string, header http.Header) (*testSocket, error) {
	dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP(header), TLSConfig: g.tlsConfig}
	connection, buffered, _, err := dialer.Dial(newTestContext(t), "ws"+strings.TrimPrefix(g.url, "http")+"/v1/wallet"+query)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = connection.Close() })
	s := &testSocket{Conn: connection, t: t, reader: connection}
	if buffered != nil {
		s.reader = buffered
	}
	return s, connection.SetDeadline(time.Now().Add(testTimeout))
}

func (g *testGateway) openSocket(t *testing.T, query string) *testSocket {
	s, err := g.dialSocket(t, query, nil)
	require.NoError(t, err)
	return s
}

func (s *testSocket) sendRequest(request *proofrelayv1.WalletRequest) {
	encoded, err := proto.Marshal(request)
	require.NoError(s.t, err)
	require.NoError(s.t, wsutil.WriteClientBinary(s, encoded))
}

func (s *testSocket) sendWatch(requestID uint32, query *proofrelayv1.WatchTransactionRequest) {
	query.LedgerId = "kestrel"
	s.sendRequest(&proofrelayv1.WalletRequest{RequestId: requestID, Request: &proofrelayv1.WalletRequest_Watch{Watch: query}})
}

// watchTransfer watches a synthetic transfer under its index as the request ID, and returns the next response.
func (s *testSocket) watchTransfer(transferIndex uint32) *proofrelayv1.WalletResponse {
	s.sendWatch(transferIndex, &proofrelayv1.WatchTransactionRequest{Id: deriveTransferID(uint64(transferIndex)).String()})
	return s.readResponse()
}

func (s *testSocket) readResponse() *proofrelayv1.WalletResponse {
	s.t.Helper()
	encoded, err := wsutil.ReadServerBinary(s)
	require.NoError(s.t, err)
	response := new(proofrelayv1.WalletResponse)
	require.NoError(s.t, proto.Unmarshal(encoded, response))
	return response
}

// describeResponse returns the name of an update's state, or an error's code.
func describeResponse(response *proofrelayv1.WalletResponse) string {
	if failure := response.GetError(); failure != nil {
		return failure.GetCode()
	}
	return strings.TrimPrefix(response.GetUpdate().GetState().String(), "TRANSACTION_STATE_")
}

// startCurrentGateway returns a gateway that has blocks 1 to 3 of a new network of smallBlocks.
func startCurrentGateway(t *testing.T, options Options) (*testGateway, *fakeNetwork) {
	network := startFakeNetwork(t, smallBlocks, 3)
	options.Network = network.file
	g := startGateway(t, options)
	g.waitForCoverage(newTestContext(t), t, isCurrentWith(eventlog.HeightRange{First: 1, Last: 3}))
	return g, network
}

func TestOneSocketCarriesManyWatches(t *testing.T) {
	t.Parallel()
	g, network := startCurrentGateway(t, Options{})
	socket := g.openSocket(t, "?tips=claims")
	require.Len(t, socket.readResponse().GetTips().GetTips(), 2)
	const firstIndex, canceledIndex = 6, 25
	for transferIndex := uint32(firstIndex); transferIndex <= canceledIndex; transferIndex++ {
		require.Equal(t, "UNKNOWN", describeResponse(socket.watchTransfer(transferIndex)))
	}
	socket.sendRequest(&proofrelayv1.WalletRequest{RequestId: canceledIndex, Request: new(proofrelayv1.WalletRequest_Cancel)})
	socket.sendRequest(&proofrelayv1.WalletRequest{RequestId: 1, Request: &proofrelayv1.WalletRequest_GetTips{
		GetTips: &proofrelayv1.GetTipsRequest{OmitProofs: true},
	}})
	require.EqualValues(t, 3, socket.readResponse().GetTips().GetTips()[0].GetHeight())

	network.setHeights(1, 14)
	finished := map[uint32]bool{canceledIndex: true}
	for len(finished) <= canceledIndex-firstIndex {
		response := socket.readResponse()
		require.NotContains(t, finished, response.GetRequestId())
		proven := verifyTransferProof(t, network.file, response.GetUpdate().GetProof())
		require.EqualValues(t, response.GetRequestId(), proven.Packet.Sequence)
		require.Equal(t, proven.Outcome != lightclient.OutcomeAcknowledged, response.GetHasMore())
		if !response.GetHasMore() {
			finished[response.GetRequestId()] = true
		}
	}
}

func TestSocketSpeaksJSONAndSurvivesAnInvalidRequest(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{})
	socket := g.openSocket(t, "?encoding=json")
	exchangeText := func(request string) *proofrelayv1.WalletResponse {
		require.NoError(t, wsutil.WriteClientText(socket, []byte(request)))
		encoded, err := wsutil.ReadServerText(socket)
		require.NoError(t, err)
		response := new(proofrelayv1.WalletResponse)
		require.NoError(t, protojson.Unmarshal(encoded, response))
		require.EqualValues(t, 7, response.GetRequestId())
		return response
	}
	watch := `{"requestId": 7, "watch": {"ledgerId": "kestrel", "id": "` + deriveTransferID(99).String() + `"}}`
	require.Equal(t, "UNKNOWN", describeResponse(exchangeText(watch)))
	for request, expectedField := range map[string]string{
		watch:              "request_id",
		`{"requestId": 7}`: "request",
		`{"requestId": 7, "submit": {"ledgerId": "heron"}}`:   "ledger_id",
		`{"requestId": 7, "getBalances": {"address": "bob"}}`: "address",
	} {
		failure := exchangeText(request).GetError()
		require.Equal(t, "invalid_argument", failure.GetCode())
		require.Contains(t, failure.GetMessage(), expectedField)
	}
}

func TestSocketIsClosedWithTheReasonForABadMessage(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{})
	for expected, frame := range map[ws.StatusCode]ws.Frame{
		ws.StatusInvalidFramePayloadData: ws.MaskFrame(ws.NewBinaryFrame([]byte{0xff})),
		ws.StatusMessageTooBig:           {Header: ws.Header{Fin: true, OpCode: ws.OpBinary, Masked: true, Length: 1 << 30}},
	} {
		socket := g.openSocket(t, "")
		require.NoError(t, ws.WriteFrame(socket, frame))
		_, err := wsutil.ReadServerBinary(struct {
			io.Reader
			io.Writer
		}{socket, io.Discard})
		var closed wsutil.ClosedError
		require.ErrorAs(t, err, &closed)
		require.Equal(t, expected, closed.Code)
	}
}

func TestSocketOfAPageNeedsAnAllowedOrigin(t *testing.T) {
	t.Parallel()
	g, _ := startCurrentGateway(t, Options{CORSOrigins: []string{"https://wallet.example/"}})
	g.openSocket(t, "")
	_, err := g.dialSocket(t, "", http.Header{"Origin": {"https://wallet.example"}})
	require.NoError(t, err)
	_, err = g.dialSocket(t, "", http.Header{"Origin": {"https://other.example"}})
	require.ErrorIs(t, err, ws.StatusError(http.StatusForbidden))
}

func (d *gatewayDevnet) testSocket(t *testing.T) { d.completeSocketTransfer(t, d.gateway) }

// completeSocketTransfer submits only on a second socket, which it closes at once, as a wallet does with its backup.
func (d *gatewayDevnet) completeSocketTransfer(t *testing.T, g *testGateway) {
	socket := g.openSocket(t, "?tips=proofs")
	require.NotEmpty(t, socket.readResponse().GetTips().GetTips()[0].GetParametersProof())
	signed, receiver := d.signTransfer(t, client.TransferRequest{})
	socket.sendWatch(1, &proofrelayv1.WatchTransactionRequest{
		Id: signed.ID().String(), Until: proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED,
	})
	response := socket.readResponse()
	backup := g.openSocket(t, "")
	backup.sendRequest(&proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_Submit{
		Submit: &proofrelayv1.SubmitTransaction{LedgerId: "kestrel", Transaction: signed},
	}})
	require.NoError(t, backup.Close())
	for response.GetHasMore() {
		response = socket.readResponse()
	}
	require.Equal(t, signed.ID(), verifyTransferProof(t, d.file, response.GetUpdate().GetProof()).Transaction.ID)
	socket.sendRequest(&proofrelayv1.WalletRequest{RequestId: 1, Request: &proofrelayv1.WalletRequest_GetBalances{
		GetBalances: &proofrelayv1.GetBalancesRequest{Address: receiver, MinHeight: response.GetUpdate().GetDestinationHeight()},
	}})
	require.Equal(t, "1000", socket.readResponse().GetBalances().GetBalances()[0].GetAmount())
}

func TestPartialMessagesShareOneMemoryBudget(t *testing.T) {
	t.Parallel()
	const budgetCount, excessCount = (16 << 20) / maxRequestBytes, 8
	g, _ := startCurrentGateway(t, Options{})
	readErrors := make(chan error, budgetCount+excessCount)
	for range cap(readErrors) {
		socket := g.openSocket(t, "")
		require.NoError(t, ws.WriteHeader(socket, ws.Header{Fin: true, OpCode: ws.OpBinary, Masked: true, Length: maxRequestBytes}))
		go func() {
			_, _ = socket.Write(make([]byte, maxRequestBytes-1)) // The gateway may have closed the socket.
			_, err := io.ReadAll(socket)
			readErrors <- err
		}()
	}
	for range excessCount {
		require.NotErrorIs(t, <-readErrors, os.ErrDeadlineExceeded)
	}
	require.Equal(t, "UNKNOWN", describeResponse(g.openSocket(t, "").watchTransfer(99)), "a small message needs no budget")
}

func TestEmptyFragmentsCountTowardTheRequestRate(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	g, _ := startCurrentGateway(t, Options{Registry: registry})
	socket := g.openSocket(t, "")
	fragments := bytes.Repeat(ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(ws.OpContinuation, false, nil))), 1000)
	err := ws.WriteFrame(socket, ws.MaskFrame(ws.NewFrame(ws.OpBinary, false, nil)))
	// On few cores the intake rate paces the socket below the request rate, which then never closes it.
	limits := buildWalletLimits(Options{})
	isPacedBelowRequestRate := limits.AddressIntakeRate <= limits.AddressRequestRate+limits.ConnectionRequestRate
	for err == nil {
		if isPacedBelowRequestRate && countLimitHits(t, registry, "intake_rate") > 0 {
			return
		}
		_, err = socket.Write(fragments)
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func countLimitHits(t *testing.T, registry *prometheus.Registry, limitName string) (hitCount float64) {
	t.Helper()
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			for _, label := range metric.GetLabel() {
				if label.GetName() == "limit" && label.GetValue() == limitName {
					hitCount += metric.GetCounter().GetValue()
				}
			}
		}
	}
	return hitCount
}
