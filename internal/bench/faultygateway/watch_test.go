package faultygateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
)

const (
	stateSaved    = proofrelayv1.TransactionState_TRANSACTION_STATE_SAVED
	stateCredited = proofrelayv1.TransactionState_TRANSACTION_STATE_CREDITED
)

// honestGateway answers a challenge with a receipt whose path names the call, and credits every watched transfer.
type honestGateway struct {
	proofrelayv1connect.UnimplementedGatewayServiceHandler
}

func (honestGateway) GetTips(context.Context, *connect.Request[proofrelayv1.GetTipsRequest]) (*connect.Response[proofrelayv1.GetTipsResponse], error) {
	return connect.NewResponse(&proofrelayv1.GetTipsResponse{Receipt: &proofrelayv1.SubmissionReceipt{Path: []byte("tips")}}), nil
}

func (honestGateway) WatchTransaction(_ context.Context, request *connect.Request[watchRequest], stream *connect.ServerStream[watchUpdate]) error {
	updates := []*watchUpdate{
		{Receipt: &proofrelayv1.SubmissionReceipt{Path: []byte("watch")}},
		{State: stateSaved, Proof: []byte("saved")},
		{Evidence: &proofrelayv1.WaitEvidence{Header: []byte("first")}},
		{Evidence: &proofrelayv1.WaitEvidence{Header: []byte("second")}},
		{State: stateCredited, Proof: []byte("credited")},
	}
	if len(request.Msg.GetChallenge()) == 0 {
		updates = updates[1:]
	}
	for _, update := range updates {
		if err := stream.Send(update); err != nil {
			return err
		}
	}
	return nil
}

func TestBehaviorsAlterReceiptsEvidenceAndResults(t *testing.T) {
	_, handler := proofrelayv1connect.NewGatewayServiceHandler(honestGateway{})
	upstream := httptest.NewUnstartedServer(handler)
	upstream.Config.Protocols = new(http.Protocols)
	upstream.Config.Protocols.SetUnencryptedHTTP2(true)
	upstream.Start()
	defer upstream.Close()

	for behavior, expected := range map[string][]string{
		behaviorWithhold: {"watch", "saved", "first", "second", "", "second"},
		behaviorStale:    {"watch", "", "first", "first", "", "first"},
		behaviorDrop:     {"tips"},
	} {
		faulty, err := NewProxy(behavior, upstream.Listener.Addr().String(), func() {})
		require.NoError(t, err)
		server := httptest.NewServer(faulty)
		ctx, cancel := context.WithCancel(t.Context())
		request := connect.NewRequest(&watchRequest{Until: stateCredited, Challenge: []byte("challenge")})
		stream, err := proofrelayv1connect.NewGatewayServiceClient(server.Client(), server.URL).WatchTransaction(ctx, request)
		require.NoError(t, err)
		var actual []string
		for len(actual) < len(expected) && stream.Receive() {
			update := stream.Msg()
			actual = append(actual, string(update.GetReceipt().GetPath())+string(update.GetProof())+string(update.GetEvidence().GetHeader()))
		}
		cancel()
		server.Close()
		require.Equal(t, expected, actual, behavior)
	}
}
