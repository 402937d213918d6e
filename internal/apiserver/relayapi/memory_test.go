package relayapi

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
)

// cachingBackend answers every request with the same message, as a gateway does.
type cachingBackend struct {
	proofrelayv1connect.UnimplementedRelayServiceHandler
	message []byte
}

func (b cachingBackend) GetRelayMessages(context.Context, *connect.Request[proofrelayv1.GetRelayMessagesRequest]) (*connect.Response[proofrelayv1.GetRelayMessagesResponse], error) {
	return connect.NewResponse(&proofrelayv1.GetRelayMessagesResponse{Messages: [][]byte{b.message}}), nil
}

func TestResponseThatExceedsTheBudgetIsRefusedBeforeItIsEncoded(t *testing.T) {
	limits := admission.DefaultLimits
	limits.ProgressTimeout = time.Hour
	limits.MinEvictionAge = time.Hour
	controller := admission.NewController(limits, nil)
	_, handler := NewHandler(cachingBackend{message: make([]byte, apilimits.RelayMessagesBytes)}, nil, nil)
	server := httptest.NewUnstartedServer(nil)
	// As JSON, each response is charged 36 MiB, and exceeds the client's flow-control window.
	server.Config = controller.NewServer(controller.WrapHandler(admission.Class{MemoryBytes: 100 << 20, MaxRequestBytes: maxQueryBytes}, handler))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	var statuses []int
	for range 4 {
		response, err := server.Client().Post(server.URL+proofrelayv1connect.RelayServiceGetRelayMessagesProcedure, "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		defer response.Body.Close()
		statuses = append(statuses, response.StatusCode)
	}
	require.Equal(t, []int{200, 200, 429, 429}, statuses)
}
