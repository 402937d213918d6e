package client_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// mockGateway serves each ledger from an API server of its own, whose key is not a validator's.
type mockGateway struct {
	kestrel, osprey *testValidator
	attestations    []*proofrelayv1.NonInclusionStatement
	// statement answers GetStatement, which fails if it is nil.
	statement *proofrelayv1.GetStatementResponse
	// firstIndexedHeight is the lowest first_height that GetStatement accepts, apart from 0.
	firstIndexedHeight uint64
	// transferProofErr, if set, is the failure of GetTransferProof.
	transferProofErr error
}

func (n *testNetwork) startMockGateway() *mockGateway {
	key := protocol.GeneratePrivateKey()
	gateway := &mockGateway{kestrel: startValidator(n.t, n.Kestrel, key), osprey: startValidator(n.t, n.Osprey, key)}
	n.config.Gateways = append(n.config.Gateways, "http://"+gateway.kestrel.address)
	return gateway
}

func (g *mockGateway) listServers() []*testValidator { return []*testValidator{g.kestrel, g.osprey} }

func (g *mockGateway) buildTips() *proofrelayv1.GetTipsResponse {
	response := new(proofrelayv1.GetTipsResponse)
	for _, server := range g.listServers() {
		block := server.ledger.GetBlock(server.tip.Latest().Height)
		parameters, proof, _ := block.State.Channels().ProveKey(protocol.BuildParametersKey())
		nextHash := block.Header.NextValidatorsHash()
		response.Tips = append(response.Tips, &proofrelayv1.LedgerTip{
			LedgerId: server.ledger.ID, Height: block.Header.Height(), ActivationHeight: 1, NextValidatorsHash: nextHash[:],
			Header: block.Header.Encode(), Parameters: parameters, ParametersProof: proof,
		})
	}
	return response
}

func (g *mockGateway) routeRequest(request *http.Request, transport http.RoundTripper) (*http.Response, error) {
	var message proto.Message
	switch path.Base(request.URL.Path) {
	case "GetTips":
		message = g.buildTips()
	case "GetCoverage":
		message = new(proofrelayv1.GetCoverageResponse)
	case "GetTransferProof":
		if connect.CodeOf(g.transferProofErr) != connect.CodeUnknown {
			recorder := httptest.NewRecorder()
			err := connect.NewErrorWriter().Write(recorder, request, g.transferProofErr)
			return recorder.Result(), err
		}
		if g.transferProofErr != nil {
			return nil, g.transferProofErr
		}
		message = &proofrelayv1.GetTransferProofResponse{Status: &proofrelayv1.WatchTransactionResponse{Statements: g.attestations}}
	case "GetStatement":
		if g.statement == nil {
			return nil, io.ErrUnexpectedEOF
		}
		var query proofrelayv1.GetStatementRequest
		body, _ := io.ReadAll(request.Body)
		if proto.Unmarshal(body, &query) == nil && query.GetFirstHeight() != 0 && query.GetFirstHeight() < g.firstIndexedHeight {
			recorder := httptest.NewRecorder()
			err := connect.NewErrorWriter().Write(recorder, request, connect.NewError(connect.CodeOutOfRange, nil))
			return recorder.Result(), err
		}
		message = g.statement
	default:
		request = request.Clone(request.Context())
		for _, server := range g.listServers() {
			if procedure, found := strings.CutPrefix(request.URL.Path, "/"+server.ledger.ID); found {
				request.URL.Host = server.address
				request.URL.Path = procedure
			}
		}
		return transport.RoundTrip(request)
	}
	encoded, err := proto.Marshal(message)
	return newResponse(request, io.NopCloser(bytes.NewReader(encoded))), err
}

// openGatewayClient is openClient for a network file that lists gateways.
func (n *testNetwork) openGatewayClient(gateways ...*mockGateway) {
	servers := n.listValidators()
	for _, gateway := range gateways {
		servers = append(servers, gateway.listServers()...)
	}
	opened, err := client.New(n.config, client.WithTransportWrapper(func(base http.RoundTripper) http.RoundTripper {
		transport := &tamperingTransport{base, servers}
		return roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if index := slices.IndexFunc(gateways, func(g *mockGateway) bool { return g.kestrel.address == request.URL.Host }); index >= 0 {
				return gateways[index].routeRequest(request, transport)
			}
			return transport.RoundTrip(request)
		})
	}))
	require.NoError(n.t, err)
	n.t.Cleanup(opened.Close)
	n.kestrel.sdk = opened.Ledgers()[0]
	n.osprey.sdk = opened.Ledgers()[1]
	n.kestrel.sdk.UseFileOrder()
	n.osprey.sdk.UseFileOrder()
}
